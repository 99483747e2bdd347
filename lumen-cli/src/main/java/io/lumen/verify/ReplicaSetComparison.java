package io.lumen.verify;

import static java.util.Objects.requireNonNull;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.verify.Verification.Difference;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * Compares the homes of one replica set while writes continue.
 *
 * <p>It compares digests page by page, then those of the parts that differ, and lists the keys of
 * the rest. A key whose versions differ is only a suspect, because its write may be in flight. It
 * is cleared once every home holds at least the newest version that was listed; later writes do not
 * raise that bar, so a hot key is cleared too. A suspect that outlasts the settle time is a
 * difference.
 *
 * <p>The homes hash all their records with a {@link KeyedHash}, because a writer can construct
 * records that cancel in the stored digests, and values with equal hashes.
 */
final class ReplicaSetComparison {
  private static final int LIST_PAGE_RECORDS = 2000;

  /** A write in flight has usually arrived by the second comparison, which costs an eighth. */
  private static final int MAX_DIGEST_DEPTH = 2;

  private static final int MAX_SUSPECTS = 10_000;
  private static final Duration RECHECK_INTERVAL = Duration.ofMillis(50);

  private record Interval(long from, long to) {
    Interval getChild(int index) {
      return new Interval(
          Positions.getChildStart(from, to, index), Positions.getChildStart(from, to, index + 1));
    }
  }

  /** A version entry. The times in the entries of equal versions may differ. */
  private record Version(ByteBuffer entry) {
    /** Either of two values for one sequence may win. */
    static final Comparator<Version> ORDER =
        (left, right) -> Records.compareIgnoringValues(left.entry, 0, right.entry, 0);

    static Version decode(ByteBuffer entries, int offset) {
      var sink = new ByteSink(Records.getSize(entries, offset));
      Records.appendVersion(sink, entries, offset);
      return new Version(sink.toBuffer());
    }

    boolean isEquivalentTo(Version other) {
      return Records.compareVersions(entry, 0, other.entry, 0) == 0;
    }
  }

  private final HomeQueries queries;
  private final List<Member> homes;
  private final Duration settleTime;
  private final KeyedHash keyedHash;

  /** The newest version that was listed for each suspect key. */
  private final Map<ByteBuffer, Version> suspects = new LinkedHashMap<>();

  private final List<Difference> differences = new ArrayList<>();
  private boolean isComplete = true;

  ReplicaSetComparison(
      HomeQueries queries, ReplicaSet replicaSet, Duration settleTime, KeyedHash keyedHash) {
    this.keyedHash = keyedHash;
    this.queries = queries;
    this.settleTime = settleTime;
    // A new home of a ring change in progress is still copying.
    homes = replicaSet.homes().subList(0, Ring.RACK_COUNT);
  }

  List<Difference> getDifferences() {
    return differences;
  }

  boolean isComplete() {
    return isComplete;
  }

  /** {@code ranges} belong to the replica set. */
  void compareHomes(List<PartitionRange> ranges) throws InterruptedException {
    for (PartitionRange range : ranges) {
      compareKeyedDigests(new Interval(range.getStartPosition(), range.getEndPosition()), 0);
    }
    resolveSuspects();
  }

  private void compareKeyedDigests(Interval range, int depth) throws InterruptedException {
    for (long from = range.from(); from < range.to() && isComplete; ) {
      ByteBuffer body = new ByteSink().putLong(from).putLong(range.to()).toBuffer();
      List<ByteSource> replies =
          askHomes(FrameType.GET_DIGESTS, body).values().stream().map(ByteSource::new).toList();
      long[] ends = replies.stream().mapToLong(ByteSource::getLong).distinct().sorted().toArray();
      var page = new Interval(from, ends.length == 0 ? range.to() : ends[0]);
      Positions.checkInterval(from, page.to());
      List<Interval> parts =
          ends.length > 1
              ? List.of(page)
              : readDifferingIndexes(replies).stream().map(page::getChild).toList();
      if (depth == MAX_DIGEST_DEPTH || parts.size() == Positions.FANOUT) {
        compareKeys(parts);
      } else {
        for (Interval part : parts) {
          compareKeyedDigests(part, depth + 1);
        }
      }
      from = page.to();
    }
  }

  /** Sends the keyed form of the request. */
  private Map<Member, ByteBuffer> askHomes(FrameType type, ByteBuffer body) {
    return queries.askHomes(
        homes, type.getKeyedType(), keyedHash.encode(new ByteSink()).put(body).toBuffer());
  }

  /** Reads the digests of one interval's children from each reply. */
  private static List<Integer> readDifferingIndexes(List<ByteSource> replies) {
    List<Integer> indexes = new ArrayList<>();
    for (int childIndex = 0; childIndex < Positions.FANOUT; childIndex++) {
      if (replies.stream().mapToLong(ByteSource::getLong).distinct().toArray().length > 1) {
        indexes.add(childIndex);
      }
    }
    return indexes;
  }

  private void compareKeys(List<Interval> parts) throws InterruptedException {
    if (!parts.isEmpty()) {
      compareKeys(new Interval(parts.getFirst().from(), parts.getLast().to()));
    }
  }

  /** Lists an interval page by page, and adds the keys whose versions differ to the suspects. */
  private void compareKeys(Interval interval) throws InterruptedException {
    for (long from = interval.from(); from < interval.to() && isComplete; ) {
      ByteBuffer body =
          new ByteSink().putLong(from).putLong(interval.to()).putInt(LIST_PAGE_RECORDS).toBuffer();
      Collection<ByteBuffer> replies = askHomes(FrameType.LIST_VERSIONS, body).values();
      long pageEnd = replies.stream().mapToLong(it -> it.getLong(0)).min().orElse(interval.to());
      Positions.checkInterval(from, pageEnd);
      Map<ByteBuffer, List<Version>> versionsByKey = new LinkedHashMap<>();
      for (ByteBuffer reply : replies) {
        decodeVersions(reply, Long.BYTES, pageEnd)
            .forEach(
                (key, version) ->
                    versionsByKey.computeIfAbsent(key, unused -> new ArrayList<>()).add(version));
      }
      versionsByKey.forEach(
          (key, versions) -> {
            if (versions.stream().filter(versions.getFirst()::isEquivalentTo).count()
                < replies.size()) {
              suspects.put(key, Collections.max(versions, Version.ORDER));
            }
          });
      if (suspects.size() >= MAX_SUSPECTS) {
        resolveSuspects();
        isComplete = differences.isEmpty();
      }
      from = pageEnd;
    }
  }

  /** Rechecks the suspects until all are cleared or the settle time ends; the rest differ. */
  private void resolveSuspects() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + settleTime.toNanos();
    List<Difference> remaining = inspectSuspects();
    while (!remaining.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(RECHECK_INTERVAL);
      remaining = inspectSuspects();
    }
    differences.addAll(remaining);
    suspects.clear();
  }

  /** Clears the suspects on which every home has caught up, and returns the others. */
  @SuppressWarnings("ByteBufferBackingArray") // Each key wraps an array of its own.
  private List<Difference> inspectSuspects() {
    List<Difference> remaining = new ArrayList<>();
    for (List<ByteBuffer> keys : splitList(suspects.keySet(), RecordBatch.MAX_RECORDS)) {
      var encodedKeys = new RecordList();
      keys.forEach(key -> encodedKeys.addKey(key.array()));
      ByteBuffer body = encodedKeys.getBuffer().slice(0, encodedKeys.getByteCount());
      Map<Member, Map<ByteBuffer, Version>> versionsByHome = new LinkedHashMap<>();
      askHomes(FrameType.INSPECT, body)
          .forEach(
              (home, reply) -> versionsByHome.put(home, decodeVersions(reply, 0, Positions.END)));
      for (ByteBuffer key : keys) {
        Map<Member, KeyVersion> versions = new LinkedHashMap<>();
        Version newest = requireNonNull(suspects.get(key));
        Set<Long> newestValueHashes = new HashSet<>();
        boolean isBehind = false;
        for (Map.Entry<Member, Map<ByteBuffer, Version>> entry : versionsByHome.entrySet()) {
          Version version = entry.getValue().get(key);
          versions.put(
              entry.getKey(),
              version == null
                  ? KeyVersion.NEVER_WRITTEN
                  : KeyVersion.fromRecord(version.entry(), 0));
          isBehind |= version == null || Version.ORDER.compare(version, newest) < 0;
          if (version != null && Version.ORDER.compare(version, newest) == 0) {
            newestValueHashes.add(Records.getValueHash(version.entry(), 0));
          }
        }
        if (isBehind || newestValueHashes.size() > 1) {
          remaining.add(new Difference(key.array(), Partitions.compute(key.array()), versions));
        } else {
          suspects.remove(key);
        }
      }
    }
    return remaining;
  }

  /** Decodes the version entries from {@code start} on whose position is below {@code end}. */
  private static Map<ByteBuffer, Version> decodeVersions(ByteBuffer entries, int start, long end) {
    Map<ByteBuffer, Version> versions = new LinkedHashMap<>();
    for (int offset = start; offset < entries.limit(); ) {
      int size = Records.checkRecord(entries, offset, entries.limit(), Records.ABSENT);
      int partition = Records.computePartition(entries, offset);
      if (Positions.compute(partition, Records.hashKey(entries, offset)) < end) {
        versions.put(
            ByteBuffer.wrap(Records.copyKey(entries, offset)), Version.decode(entries, offset));
      }
      offset += size;
    }
    return versions;
  }

  private static <T> List<List<T>> splitList(Collection<T> elements, int batchSize) {
    return elements.stream().gather(Gatherers.windowFixed(batchSize)).toList();
  }
}
