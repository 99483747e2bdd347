package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** check-stop on three homes that are beyond their memory limit, so that repair adds nothing. */
class FullHomeStopCheckTest extends RawRecordFixture {
  private static final int KEY_COUNT = 600;
  private static final int VALUE_BYTES = 2_000;
  private static final long MEMORY_LIMIT_BYTES = 1 << 20;
  private static final String SAFE = "\"safe\":true";

  @BeforeEach
  void fillHomes() {
    startCluster(3);
    fillAndLimitHomes();
  }

  private void fillAndLimitHomes() {
    for (int first = 0; first < KEY_COUNT; first += 50) {
      saveRecords(createSizedRecords(first, 50, 1, VALUE_BYTES));
    }
    cluster.getNodes().forEach(node -> restartNode(node, MEMORY_LIMIT_BYTES));
  }

  /** The three homes have equal totals in every partition of the hash tag. */
  @Test
  void stopFailsNoOverwriteOfAKeyThatAFullHomeLacked() {
    var overwrites = new RecordList();
    for (int index = 0; index < 3; index++) {
      byte[] key = (Meters.UNTRACKED_KEY_PREFIX + "{tag}" + index).getBytes(UTF_8);
      storeOnOtherHomes(index, new RecordList().add(key, 1, new byte[VALUE_BYTES]));
      overwrites.add(key, 2, new byte[VALUE_BYTES]);
    }

    stopAfterCheck(getNode(0));

    assertThat(writeRecords(overwrites)).containsOnly(Outcome.SAVED);
  }

  /** The check outlasts one request, and a new one would start its pulls again. */
  @Test
  void pendingCheckContinuesItsPulls() {
    storeOnOtherHomes(2, createSizedRecords(KEY_COUNT, 5, 1, VALUE_BYTES));
    var holds = new FrameHolds(cluster);
    var rules = holds.hold(getNode(2), getNode(1), FrameType.FETCH_RECORDS);
    String pending = checkStop(getNode(1));
    assertThat(pending).contains("node-2", "still fetching").doesNotContain(SAFE);
    holds.release(rules);
    runForSeconds(1);
    holds.hold(getNode(2), getNode(1), FrameType.GET_DIGESTS);

    String checkId = pending.replaceAll(".*\"pending_check_id\":\"(\\w+)\".*", "$1");
    assertThat(sendCheck(getNode(1).getName() + '\0' + checkId)).contains(SAFE);
    assertThat(checkStop(getNode(1))).doesNotContain(SAFE);
  }

  /** Each of two full homes lacks keys of another replica set. */
  @Test
  void homesOfTwoReplicaSetsCanStopInTurn() {
    startCluster(4);
    for (int first = 0; first < KEY_COUNT; first += 50) {
      saveRecords(createSizedRecords(first, 50, 1, VALUE_BYTES));
    }
    List.of(1, 2).forEach(index -> restartNode(getNode(index), MEMORY_LIMIT_BYTES));
    assertThat(checkStop(getNode(1))).contains(SAFE);

    for (int index = KEY_COUNT; index < KEY_COUNT + 20; index++) {
      RecordList record = createSizedRecords(index, 1, 1, VALUE_BYTES);
      List<SimulatedNode> homes = listHomes(record.getKey(0));
      SimulatedNode omitted = getNode(homes.contains(getNode(0)) ? 1 : 2);
      homes.stream().filter(it -> !it.equals(omitted)).forEach(it -> storeRecords(it, record));
    }

    assertThat(checkStop(getNode(2))).contains(SAFE);
    stopAfterCheck(getNode(1));
    assertThat(writeRecords(createSizedRecords(KEY_COUNT, 20, 2, VALUE_BYTES)))
        .containsOnly(Outcome.SAVED);
  }

  @Test
  void stopFailsNoOverwriteOfAValueThatAFullHomeHadSmaller() {
    storeOnOtherHomes(2, createSizedRecords(0, 5, 2, 2 * VALUE_BYTES));

    stopAfterCheck(getNode(1));

    assertThat(writeRecords(createSizedRecords(0, 5, 3, 2 * VALUE_BYTES)))
        .containsOnly(Outcome.SAVED);
  }

  @Test
  void homeThatAloneRefusesLargerValuesMustRestartFirst() {
    cluster.getNodes().forEach(node -> restartNode(node, 64 << 20));
    for (int index = 0; index < 150; index++) {
      saveRecords(createSizedRecords(KEY_COUNT + index, 1, 1, 60_000));
    }
    restartNode(getNode(2), MEMORY_LIMIT_BYTES);
    // At 60/64 of its limit, a table refuses new keys and takes larger values.
    restartNode(getNode(1), getNode(1).getContext().store.getMemoryBytes() * 64 / 60);
    assertThat(getNode(1).getContext().store.refusesNewKeys()).isTrue();
    assertThat(writeRecords(createSizedRecords(0, 1, 2, VALUE_BYTES))).containsOnly(Outcome.SAVED);

    assertThat(checkStop(getNode(1))).contains("node-2", "higher --memory-limit");
    assertThat(checkStop(getNode(2))).contains(SAFE);
  }

  @Test
  void stallOfTheStoppingNodeDoesNotHideAFullHome() {
    List.of(0, 1).forEach(index -> restartNode(getNode(index), 64 << 20));

    getNode(1).getProcess().pause();

    assertThat(checkStop(getNode(1))).contains("node-2").doesNotContain(SAFE);
  }

  @Test
  void recordThatOnlyOneHomeHoldsBlocksNoStop() {
    storeRecords(getNode(0), createSizedRecords(KEY_COUNT, 5, 1, VALUE_BYTES));

    assertThat(cluster.getNodes()).map(this::checkStop).allMatch(it -> it.contains(SAFE));
  }

  @Test
  void overwritesInFlightBlockNoStop() {
    for (int round = 0; round < 100; round++) {
      // Each overwrite is smaller than the last, so it changes the record bytes and is admitted.
      var write = startWrite(createSizedRecords(0, 50, 2 + round, VALUE_BYTES - round));
      assertThat(checkStop(getNode(round % 3))).as("round %d", round).contains(SAFE);
      assertThat(cluster.join(write)).containsOnly(Outcome.SAVED);
    }
  }

  @Test
  void deficitThatEndsDuringTheCheckBlocksNoStop() {
    RecordList records = createSizedRecords(0, 5, 2, VALUE_BYTES - 1);
    storeRecords(getNode(2), records);
    client
        .thread()
        .schedule(
            MILLISECONDS.toNanos(200),
            () -> {
              var _ = startWrite(records);
            });

    assertThat(checkStop(getNode(1))).contains(SAFE);
  }

  private void storeOnOtherHomes(int omittedIndex, RecordList records) {
    storeRecords(getNode((omittedIndex + 1) % 3), records);
    storeRecords(getNode((omittedIndex + 2) % 3), records);
  }

  private void restartNode(SimulatedNode node, long memoryLimitBytes) {
    node.restartWithMemoryLimit(memoryLimitBytes);
    assertWithinSeconds(30, node::isVoting);
    runForSeconds(15);
  }

  private void stopAfterCheck(SimulatedNode node) {
    assertThat(checkStop(node)).contains(SAFE);
    node.kill();
    runForSeconds(3);
  }

  private String checkStop(SimulatedNode stopped) {
    return sendCheck(stopped.getName());
  }

  private String sendCheck(String request) {
    return sendRequest(
            createClientLink(), getNode(0), FrameType.CHECK_STOP, Frame.encodeText(request))
        .decodeText();
  }

  private static RecordList createSizedRecords(
      int firstIndex, int count, long sequence, int valueBytes) {
    List<byte[]> keys =
        IntStream.range(firstIndex, firstIndex + count)
            .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
            .toList();
    var records = new RecordList();
    keys.forEach(key -> records.add(key, sequence, new byte[valueBytes]));
    return records;
  }
}
