package io.lumen.feed;

import io.lumen.client.ChangePage;
import io.lumen.client.RecoveredException;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * A consumer's position in the feed: for intervals of positions, the commit of each home's disk up
 * to which its changes are covered. A missing disk has commit 0.
 *
 * <p>Invariant: lowering a commit causes only repeats. So intervals merge by their minimum, and a
 * page may come from any quorum.
 */
final class FeedCursor {
  private static final int FORMAT = 1;
  private static final int MAX_DECODED_BYTES = 1 << 20;

  /**
   * A busy feed keeps this many intervals. One would make each round repeat what had changed while
   * the last one was running. Each costs a round at least one listing, and so up to two round
   * trips.
   */
  private static final int BUSY_INTERVAL_COUNT = 8;

  private final FeedFilter filter;
  private final long clusterId;

  /** By the start of the interval, which ends at the next one. */
  private final TreeMap<Long, Map<Long, Long>> commitsByStart = new TreeMap<>();

  private int epoch;
  private long position;

  private FeedCursor(FeedFilter filter, long clusterId) {
    this.filter = filter;
    this.clusterId = clusterId;
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} is a cursor of this feed. */
  static FeedCursor parse(String text, FeedFilter filter, Ring ring) {
    var cursor = new FeedCursor(filter, ring.getClusterId());
    if (text.equals(ChangePage.FIRST_CURSOR)) {
      cursor.epoch = ring.getEpoch();
      cursor.position = filter.partitions().getStartPosition();
      cursor.commitsByStart.put(cursor.position, Map.of());
      return cursor;
    }
    byte[] bytes;
    try (var input =
        new InflaterInputStream(new ByteArrayInputStream(Base64.getUrlDecoder().decode(text)))) {
      bytes = input.readNBytes(MAX_DECODED_BYTES);
    } catch (IOException | IllegalArgumentException e) {
      throw createFormatFailure(e);
    }
    try {
      cursor.decode(new ByteSource(bytes));
    } catch (ProtocolException e) {
      throw createFormatFailure(e);
    }
    return cursor;
  }

  private static IllegalArgumentException createFormatFailure(Exception cause) {
    return new IllegalArgumentException(
        "the cursor must be 0, or that of an earlier page, unchanged", cause);
  }

  private void decode(ByteSource source) {
    if (source.getUnsignedByte() != FORMAT) {
      throw new ProtocolException("Unknown cursor format");
    } else if (source.getLong() != clusterId) {
      throw new IllegalArgumentException("the cursor belongs to another cluster");
    }
    var partitions = new PartitionRange(source.getUnsignedShort(), source.getUnsignedShort());
    if (!Arrays.equals(source.getBytes(), filter.pattern())
        || !partitions.equals(filter.partitions())) {
      throw new IllegalArgumentException(
          "the cursor belongs to another pattern or other partitions; its partitions are %d to %d"
              .formatted(partitions.first(), partitions.last()));
    }
    epoch = source.getInt();
    position = source.getLong();
    while (source.hasRemaining()) {
      Map<Long, Long> commitsByDisk = new TreeMap<>();
      commitsByStart.put(source.getLong(), commitsByDisk);
      for (int remaining = source.getUnsignedByte(); remaining > 0; remaining--) {
        commitsByDisk.put(source.getLong(), source.getLong());
      }
    }
    long start = partitions.getStartPosition();
    if (commitsByStart.isEmpty()
        || commitsByStart.firstKey() != start
        || position < start
        || position >= partitions.getEndPosition()) {
      throw new ProtocolException("Invalid cursor: position=" + position);
    }
  }

  String format() {
    var sink = new ByteSink().putByte(FORMAT).putLong(clusterId);
    sink.putShort(filter.partitions().first()).putShort(filter.partitions().last());
    sink.putBytes(filter.pattern()).putInt(epoch).putLong(position);
    commitsByStart.forEach(
        (start, commitsByDisk) -> {
          sink.putLong(start).putByte(commitsByDisk.size());
          commitsByDisk.forEach((diskId, commit) -> sink.putLong(diskId).putLong(commit));
        });
    var compressed = new ByteArrayOutputStream();
    try (var output = new DeflaterOutputStream(compressed)) {
      output.write(sink.toArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(compressed.toByteArray());
  }

  int getEpoch() {
    return epoch;
  }

  long getPosition() {
    return position;
  }

  /** Returns the end of the interval at the position. */
  long getIntervalEnd() {
    Long next = commitsByStart.higherKey(position);
    return next == null ? filter.partitions().getEndPosition() : next;
  }

  Map<Long, Long> getCommitsByDisk() {
    return commitsByStart.floorEntry(position).getValue();
  }

  /**
   * Moves to {@code end}, and returns whether that has ended the round.
   *
   * @param commitsByDisk what now covers the positions before {@code end}
   * @param isBusy whether the listing was limited by its size
   */
  boolean advance(long end, Map<Long, Long> commitsByDisk, boolean isBusy) {
    PartitionRange partitions = filter.partitions();
    Map.Entry<Long, Map<Long, Long>> previous = commitsByStart.lowerEntry(position);
    replaceCommits(position, end, commitsByDisk);
    long minBusyWidth =
        (partitions.getEndPosition() - partitions.getStartPosition()) / BUSY_INTERVAL_COUNT;
    if (previous != null
        && (!isBusy || position - previous.getKey() < minBusyWidth)
        && haveSameHomes(previous.getValue(), commitsByDisk)) {
      Map<Long, Long> minCommits = new TreeMap<>(commitsByDisk);
      minCommits.replaceAll(
          (diskId, commit) -> Math.min(commit, previous.getValue().getOrDefault(diskId, 0L)));
      commitsByStart.remove(position);
      commitsByStart.put(previous.getKey(), minCommits);
    }
    boolean isRoundEnded = end == partitions.getEndPosition();
    position = isRoundEnded ? partitions.getStartPosition() : end;
    return isRoundEnded;
  }

  private static boolean haveSameHomes(Map<Long, Long> left, Map<Long, Long> right) {
    return left.keySet().equals(right.keySet());
  }

  private void replaceCommits(long from, long to, Map<Long, Long> commitsByDisk) {
    if (to < filter.partitions().getEndPosition()) {
      commitsByStart.put(to, commitsByStart.floorEntry(to).getValue());
    }
    commitsByStart.subMap(from, to).clear();
    commitsByStart.put(from, commitsByDisk);
  }

  /**
   * Takes the epoch of {@code ring}, which is no older than the cursor.
   *
   * @throws RecoveredException if a recovery lies between the two
   */
  void moveToRing(Ring ring) {
    List<PartitionRange> recoveredRanges = new ArrayList<>();
    for (PartitionRange range : findRecoveredRanges(ring)) {
      int first = Math.max(range.first(), filter.partitions().first());
      int last = Math.min(range.last(), filter.partitions().last());
      if (first <= last) {
        recoveredRanges.add(new PartitionRange(first, last));
        replaceCommits(Positions.getStart(first), Positions.getStart(last + 1), Map.of());
      }
    }
    epoch = ring.getEpoch();
    if (!recoveredRanges.isEmpty()) {
      position = filter.partitions().getStartPosition();
      throw new RecoveredException(format(), recoveredRanges);
    }
  }

  /** The ring keeps only each range's last change, so this includes other changes since then. */
  private List<PartitionRange> findRecoveredRanges(Ring ring) {
    if (!ring.descendsFromEpoch(epoch)) {
      return List.of(PartitionRange.ALL);
    }
    return isRecovered(ring) ? ring.findChangedRanges(epoch) : List.of();
  }

  private boolean isRecovered(Ring ring) {
    return ring.hasRecoveredSince(epoch);
  }
}
