package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.Link;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Fence;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keys and values that a writer has chosen to have equal hashes. */
class EqualHashTest extends RawRecordFixture {
  /**
   * Bytes 16 to 23 of XXH3's default secret. In an input of 32 bytes, XXH3 multiplies its bytes 16
   * to 23, XOR these, by a function of its bytes 24 to 31, which then do not affect the hash.
   */
  private static final long SECRET_WORD = 0xDED46DE9839097DBL;

  /** Returns 32-byte strings with one hash, one hash tag, and the prefix of untracked keys. */
  static List<byte[]> createCollisions(int groupIndex, int count) {
    byte[] prefix = "#{group-%07d}".formatted(groupIndex).getBytes(UTF_8);
    List<byte[]> keys =
        IntStream.range(0, count)
            .mapToObj(
                it -> ByteBuffer.allocate(32).put(prefix).putLong(SECRET_WORD).putLong(it).array())
            .toList();
    assertThat(
            keys.stream()
                .map(it -> Records.hashKey(new RecordList().addKey(it).getBuffer(), 0))
                .distinct())
        .hasSize(1);
    return keys;
  }

  static RecordList createEqualRecords(List<byte[]> keys, int valueLength) {
    var records = new RecordList();
    keys.forEach(key -> records.add(key, 7, new byte[valueLength]));
    return records;
  }

  @Test
  void replacedDiskCopiesVersionsThatCancelInTheDigests() {
    startCluster(3);
    RecordList records = createEqualRecords(createCollisions(0, 2), 200);
    saveRecords(records);

    eraseAndRestart(getNode(0));
    waitUntilJoint();
    cluster.waitUntilStable();

    assertNodeHolds(getNode(0), records);
  }

  @Test
  void repairBringsVersionsThatCancelInTheDigests() {
    startCluster(3);
    List<byte[]> otherKeys =
        IntStream.range(0, 3000).mapToObj(it -> ("#" + it).getBytes(UTF_8)).toList();
    saveRecords(createEqualRecords(otherKeys, 8));
    getNode(2).kill();
    RecordList records = createEqualRecords(createCollisions(0, 2), 200);
    saveRecords(records);
    runForSeconds(6);
    getNode(2).start();
    cluster.waitUntilStable();
    runForSeconds(60);
    assertThat(getNode(2).getContext().store.getRecordCount()).isEqualTo(otherKeys.size());
    long sentCount = countRepairRecords();

    runForSeconds(540);

    assertHomesHold(records);
    assertThat(countRepairRecords() - sentCount).isEqualTo(records.size());
  }

  /** The third home misses every copy, as behind a broken link from the writer. */
  @Test
  void repairBringsCancellingVersionsThatNeverStopChanging() {
    startCluster(3);
    List<byte[]> keys = createCollisions(0, 2);
    RecordStore laggingStore = getNode(2).getContext().store;
    long appliedBytes = 0;

    for (int second = 1; second <= 900; second++) {
      RecordList records = createRecords(keys, second, "value");
      storeRecords(getNode(0), records);
      storeRecords(getNode(1), records);
      runForSeconds(1);
      if (second % 300 == 0) {
        assertThat(laggingStore.getAppliedBytes())
            .as("second=%d", second)
            .isGreaterThan(appliedBytes);
        appliedBytes = laggingStore.getAppliedBytes();
      }
    }

    assertThat(laggingStore.getRecordCount()).isEqualTo(keys.size());
  }

  /** The values of the one position take several fetch replies, which the first homes discard. */
  @Test
  void repairKeepsTheEarlierOfTwoValuesWithAnEqualHash() {
    startCluster(3);
    RecordList expected =
        storeValuesWithEqualHashes(createCollisions(1, Limits.MAX_KEYS_PER_POSITION));

    runForSeconds(600);

    assertHomesHold(expected);
    long sentCount = countRepairRecords();
    runForSeconds(600);
    assertThat(countRepairRecords()).isEqualTo(sentCount);
  }

  @ParameterizedTest
  @EnumSource(names = {"GET_DIGESTS", "LIST_VERSIONS", "INSPECT"})
  void onlyKeyedRequestsDistinguishValuesWithAnEqualHash(FrameType type) {
    startCluster(3);
    byte[] key = "#key".getBytes(UTF_8);
    List<byte[]> values = createCollisions(0, 2);
    for (int index = 0; index < 3; index++) {
      var records = new RecordList().add(key, 7, values.get(index / 2));
      Records.setRestoredReceiveTime(records.getBuffer(), 0, 1);
      storeRecords(getNode(index), records);
    }
    long from = Positions.getStart(Partitions.compute(key));
    var body = new ByteSink();
    switch (type) {
      case INSPECT -> Records.appendCopy(body, new RecordList().addKey(key).getBuffer(), 0);
      case LIST_VERSIONS -> body.putLong(from).putLong(from + Positions.getStart(1)).putInt(10);
      default -> body.putLong(from).putLong(from + Positions.getStart(1));
    }
    ByteSink keyedBody =
        KeyedHash.create(new SplittableRandom(1)).encode(new ByteSink()).put(body.toBuffer());

    List<ByteBuffer> plainReplies = askAllNodes(type, body);
    List<ByteBuffer> keyedReplies = askAllNodes(type.getKeyedType(), keyedBody);

    assertThat(plainReplies).containsOnly(plainReplies.getFirst());
    assertThat(keyedReplies.getFirst())
        .isEqualTo(keyedReplies.get(1))
        .isNotEqualTo(keyedReplies.get(2));
  }

  private List<ByteBuffer> askAllNodes(FrameType type, ByteSink body) {
    List<ByteBuffer> replies = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes()) {
      Link link = createClientLink();
      sendRequest(link, node, FrameType.GET_ROLE, Frame.EMPTY_BODY);
      var future = new CompletableFuture<Frame>();
      Fence fence = getRing().getReplicaSet(0).fence();
      client
          .thread()
          .execute(
              () ->
                  link.send(
                      type, fence, body.toBuffer(), (_, reply) -> future.complete(reply.copy())));
      Frame reply = cluster.join(future);
      assertThat(reply.status()).isEqualTo(Status.OK);
      replies.add(reply.body());
    }
    return replies;
  }

  /** Stores one value on two homes, and later another on the third. Returns the first records. */
  private RecordList storeValuesWithEqualHashes(List<byte[]> keys) {
    var first = new RecordList();
    var second = new RecordList();
    for (int index = 0; index < keys.size(); index++) {
      first.add(keys.get(index), 7, new byte[400]);
      second.add(keys.get(index), 7, new byte[400]);
      second.getBuffer().put(second.getByteCount() - 1, (byte) 1);
    }
    storeRecords(getNode(0), first);
    storeRecords(getNode(1), first);
    runForSeconds(2);
    storeRecords(getNode(2), second);
    assertNodeHolds(getNode(2), second);
    return first;
  }

  @Test
  void catchUpFetchesOnePositionThatExceedsTheFrameLimit() {
    startCluster(3);
    restartNodesWith(StorageConfig.SMALL);
    getNode(2).kill();
    List<byte[]> keys = createCollisions(0, 71);
    keys.forEach(key -> saveRecords(createEqualRecords(List.of(key), Limits.MAX_VALUE_BYTES)));

    getNode(2).start();
    cluster.waitUntilStable();

    assertNodeHolds(getNode(2), createEqualRecords(keys, Limits.MAX_VALUE_BYTES));
  }

  @Test
  void fullPositionRefusesOnlyItsOwnNewKeys() {
    startCluster(3);
    List<byte[]> keys = createCollisions(0, Limits.MAX_KEYS_PER_POSITION + 5);

    List<Outcome> outcomes = writeRecords(createRecords(keys, 1, "first"));

    List<byte[]> savedKeys = keys.subList(0, Limits.MAX_KEYS_PER_POSITION);
    assertThat(outcomes.subList(0, savedKeys.size())).containsOnly(Outcome.SAVED);
    assertThat(outcomes.subList(savedKeys.size(), keys.size()))
        .isEqualTo(Collections.nCopies(5, Outcome.OVERLOADED));
    saveRecords(createRecords(savedKeys, 2, "second"));
    saveRecords(createRecords(List.of("#{group-0000000}".getBytes(UTF_8)), 1, "first"));
  }

  @Test
  void secondValueWithAnEqualHashIsAConflict() {
    startCluster(3);
    List<byte[]> values = createCollisions(0, 2);
    byte[] key = "#key".getBytes(UTF_8);
    saveRecords(new RecordList().add(key, 7, values.getFirst()));

    assertThat(writeRecords(new RecordList().add(key, 7, values.getLast())))
        .containsExactly(Outcome.CONFLICT);
  }

  @Test
  void readWritesBackOneOfTwoValuesWithAnEqualHash() {
    startCluster(3);
    List<byte[]> values = createCollisions(0, 2);
    byte[] key = "#key".getBytes(UTF_8);
    getNode(2).kill();
    RecordList expected = new RecordList().add(key, 7, values.getFirst());
    storeRecords(getNode(0), expected);
    runForSeconds(2);
    storeRecords(getNode(1), new RecordList().add(key, 7, values.getLast()));

    assertReadsFailWithConflict(List.of(key));
    getNode(2).start();
    cluster.waitUntilStable();
    byte[] winner = readRecords(List.of(key)).getValue(0);

    assertThat(values).contains(winner);
    runForSeconds(1);
    assertHomesHold(new RecordList().add(key, 7, winner));
  }
}
