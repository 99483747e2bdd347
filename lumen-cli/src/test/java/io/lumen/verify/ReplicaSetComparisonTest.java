package io.lumen.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Fence;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.protocol.VersionEncoder;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the comparison against homes in memory, which no repair makes equal. */
class ReplicaSetComparisonTest {
  private static final List<Member> MEMBERS =
      List.of(new Member("a", "r0", 1), new Member("b", "r1", 2), new Member("c", "r2", 3));

  private final List<FakeHome> homes = List.of(new FakeHome(), new FakeHome(), new FakeHome());
  private final List<FrameType> requestTypes = new ArrayList<>();
  private final HomeQueries queries = new HomeQueries(this::answerRequest);
  private Consumer<FrameType> beforeRequest = type -> {};
  private final KeyedHash keyedHash = KeyedHash.create(new SplittableRandom(1));

  private static final class FakeHome {
    final NavigableMap<Long, ByteBuffer> recordsByPosition = new TreeMap<>();
    Status status = Status.OK;

    void put(String key, long sequence, String value) {
      put(key, 0, sequence, value);
    }

    void put(String key, long generation, long sequence, String value) {
      ByteBuffer record =
          new RecordList(1, 64)
              .add(key.getBytes(UTF_8), generation, sequence, value.getBytes(UTF_8))
              .getBuffer();
      recordsByPosition.put(computePosition(record, 0), record);
    }

    static long computePosition(ByteBuffer buffer, int offset) {
      return Positions.compute(
          Records.computePartition(buffer, offset), Records.hashKey(buffer, offset));
    }

    void appendKeyedDigests(ByteSink reply, KeyedHash hash, long from, long to) {
      long end = findEnd(from, to, 1000);
      reply.putLong(end);
      for (int child = 0; child < Positions.FANOUT; child++) {
        long start = Positions.getChildStart(from, end, child);
        reply.putLong(
            recordsByPosition
                .subMap(start, Positions.getChildStart(from, end, child + 1))
                .values()
                .stream()
                .mapToLong(record -> hash.hashRecord(record, 0))
                .sum());
      }
    }

    long findEnd(long from, long to, int recordCount) {
      return recordsByPosition.subMap(from, to).keySet().stream()
          .skip(recordCount)
          .findFirst()
          .orElse(to);
    }

    ByteBuffer answer(FrameType type, ByteBuffer body) {
      var request = new ByteSource(body);
      VersionEncoder encoder = VersionEncoder.decode(type, request);
      var reply = new ByteSink();
      switch (type) {
        case GET_KEYED_DIGESTS ->
            appendKeyedDigests(reply, (KeyedHash) encoder, request.getLong(), request.getLong());
        case LIST_KEYED_VERSIONS -> {
          long from = request.getLong();
          long to = request.getLong();
          long end = findEnd(from, to, request.getInt());
          reply.putLong(end);
          recordsByPosition
              .subMap(from, end)
              .forEach((position, record) -> encoder.appendVersion(reply, record, 0));
        }
        case INSPECT_KEYED -> {
          RecordBatch keys = new RecordBatch().wrapVersions(request.getRemainder());
          for (int index = 0; index < keys.getCount(); index++) {
            int offset = keys.getOffset(index);
            ByteBuffer record = recordsByPosition.get(computePosition(keys.getBuffer(), offset));
            if (record == null) {
              Records.appendAbsent(reply, keys.getBuffer(), offset);
            } else {
              encoder.appendVersion(reply, record, 0);
            }
          }
        }
        default -> throw new AssertionError("A comparison only reads, but sent " + type);
      }
      return reply.toBuffer();
    }
  }

  private CompletableFuture<Frame> answerRequest(Member member, FrameType type, ByteBuffer body) {
    requestTypes.add(type);
    beforeRequest.accept(type);
    FakeHome home = homes.get(MEMBERS.indexOf(member));
    return CompletableFuture.completedFuture(
        new Frame(FrameType.REPLY, home.status, 0, 1, 0, 0, home.answer(type, body)));
  }

  private void fillHomes(List<FakeHome> filledHomes, String prefix, int keyCount) {
    filledHomes.forEach(
        home -> IntStream.range(0, keyCount).forEach(index -> home.put(prefix + index, 5, "v")));
  }

  private ReplicaSetComparison compareHomes(Duration settleTime) throws InterruptedException {
    List<PartitionRange> ranges =
        List.of(new PartitionRange(0, 0), new PartitionRange(1, Partitions.COUNT - 1));
    var replicaSet = new ReplicaSet(0, MEMBERS, ReplicaSet.OLD_HOME_MASK, new Fence(1, 1), ranges);
    var comparison = new ReplicaSetComparison(queries, replicaSet, settleTime, keyedHash);
    comparison.compareHomes(ranges);
    return comparison;
  }

  private static List<String> describeDifferences(ReplicaSetComparison comparison) {
    return comparison.getDifferences().stream()
        .map(difference -> new String(difference.key(), UTF_8) + difference.versions().values())
        .toList();
  }

  /** A write in flight makes the comparison list the keys beside it. */
  @Test
  void ignoresTheArrivalOfAReadingWithAWritersTime() throws InterruptedException {
    Instant time = Instant.ofEpochSecond(1_800_000_000);
    for (int homeIndex = 0; homeIndex < homes.size(); homeIndex++) {
      for (int index = 0; index < 500; index++) {
        byte[] key = ("timed-" + index).getBytes(UTF_8);
        ByteBuffer record = new RecordList().add(key, 0, 1, time, key).getBuffer();
        Records.stampArrival(record, 0, (int) time.getEpochSecond() + homeIndex);
        homes.get(homeIndex).recordsByPosition.put(FakeHome.computePosition(record, 0), record);
      }
    }
    fillHomes(homes.subList(0, 2), "meter-", 500);

    assertThat(describeDifferences(compareHomes(Duration.ZERO)))
        .hasSize(500)
        .allMatch(difference -> difference.startsWith("meter-"));
  }

  @Test
  void listsNoKeysForAWriteThatArrivesBeforeTheSecondComparison() throws InterruptedException {
    fillHomes(homes, "meter-", 500);
    homes.getFirst().put("meter-7", 6, "w");
    beforeRequest =
        _ -> {
          // Each of the two ranges begins with one request to each home.
          if (requestTypes.size() > 2 * homes.size()) {
            homes.forEach(home -> home.put("meter-7", 6, "w"));
          }
        };

    assertThat(compareHomes(Duration.ZERO).getDifferences()).isEmpty();
    assertThat(requestTypes).containsOnly(FrameType.GET_KEYED_DIGESTS).hasSize(3 * homes.size());
  }

  @Test
  void listsNoKeysOfEqualHomes() throws InterruptedException {
    fillHomes(homes, "meter-", 5000);

    assertThat(compareHomes(Duration.ZERO).getDifferences()).isEmpty();
    assertThat(requestTypes).containsOnly(FrameType.GET_KEYED_DIGESTS);
  }

  @Test
  void findsMissingStaleAndConflictingVersions() throws InterruptedException {
    fillHomes(homes, "meter-", 5000);
    homes.get(0).put("extra", 0, "v");
    homes.get(1).put("meter-7", 4, "v");
    homes.get(2).put("meter-8", 5, "other");

    assertThat(describeDifferences(compareHomes(Duration.ZERO)))
        .containsExactlyInAnyOrder(
            "extra[0:0, 0:none, 0:none]", "meter-7[0:5, 0:4, 0:5]", "meter-8[0:5, 0:5, 0:5]");
  }

  @Test
  void findsValuesWithEqualHashes() throws InterruptedException {
    fillHomes(homes, "meter-", 5000);
    homes.get(0).put("extra", 0, "v");
    homes.get(1).put("meter-7", 4, "v");
    ByteBuffer record = homes.get(2).recordsByPosition.lastEntry().getValue();
    record.put(Records.getSize(record, 0) - 1, (byte) 'w');
    String key = new String(Records.copyKey(record, 0), UTF_8);

    assertThat(describeDifferences(compareHomes(Duration.ZERO)))
        .containsExactlyInAnyOrder(
            "extra[0:0, 0:none, 0:none]", "meter-7[0:5, 0:4, 0:5]", key + "[0:5, 0:5, 0:5]");
  }

  @Test
  void findsVersionsThatDifferOnlyInALargeGeneration() throws InterruptedException {
    for (FakeHome home : homes) {
      IntStream.range(0, 5000).forEach(it -> home.put("meter-" + it, 1_700_000_000_000L, 5, "v"));
    }
    homes.get(1).put("meter-7", 1_700_000_000_001L, 5, "v");

    assertThat(describeDifferences(compareHomes(Duration.ZERO)))
        .containsExactly("meter-7[1700000000000:5, 1700000000001:5, 1700000000000:5]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "second"})
  void clearsAConflictWhicheverValueWins(String winner) throws InterruptedException {
    homes.forEach(home -> home.put("meter", 5, "first"));
    homes.get(2).put("meter", 5, "second");
    beforeRequest =
        type -> {
          if (type == FrameType.INSPECT_KEYED) {
            homes.forEach(home -> home.put("meter", 5, winner));
          }
        };

    assertThat(compareHomes(Duration.ZERO).getDifferences()).isEmpty();
    assertThat(requestTypes).contains(FrameType.INSPECT_KEYED);
  }

  @Test
  void comparesPagesThatEndAtDifferentKeys() throws InterruptedException {
    fillHomes(homes, "{tag}", 9000);
    fillHomes(homes.subList(0, 2), "{tag}new-", 500);

    assertThat(describeDifferences(compareHomes(Duration.ZERO)))
        .hasSize(500)
        .allMatch(text -> text.matches("\\{tag}new-\\d+\\[0:5, 0:5, 0:none]"));
  }

  @Test
  void clearsKeyThatAlwaysHasWriteInFlight() throws InterruptedException {
    beforeRequest =
        type -> {
          int sequence = 10 + requestTypes.size();
          homes.get(0).put("hot", sequence, "v");
          homes.get(1).put("hot", sequence, "v");
          homes.get(2).put("hot", sequence - 10, "v");
        };

    assertThat(compareHomes(Duration.ofMinutes(1)).getDifferences()).isEmpty();
    assertThat(requestTypes).contains(FrameType.INSPECT_KEYED);
  }

  @Test
  void stopsEarlyWhenHomeIsEmpty() throws InterruptedException {
    fillHomes(homes.subList(0, 2), "meter-", 30_000);

    ReplicaSetComparison comparison = compareHomes(Duration.ZERO);

    assertThat(comparison.isComplete()).isFalse();
    assertThat(comparison.getDifferences()).hasSizeBetween(10_000, 12_000);
  }

  @Test
  void comparesRemainingHomesWhenOneRefuses() throws InterruptedException {
    homes.get(0).status = Status.NOT_VOTING;
    homes.get(1).put("meter-1", 1, "v");

    assertThat(describeDifferences(compareHomes(Duration.ZERO)))
        .containsExactly("meter-1[0:1, 0:none]");
    assertThat(queries.getFailures()).containsOnlyKeys(MEMBERS.getFirst());
  }
}
