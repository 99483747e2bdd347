package io.lumen.simulation.cluster;

import static io.lumen.simulation.cluster.CutoffScript.KEY;
import static io.lumen.simulation.cluster.CutoffScript.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.storage.RecordStore;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small records displace 16 commit buffers of large ones into an open cut-off. */
class DisplacedRecordsTest {
  private static final int KEY_COUNT = 256;
  private static final String LARGE_VALUE = "x".repeat(4096);

  private final CutoffScript script = new CutoffScript();
  private final Map<String, String> expected = new TreeMap<>();
  private final RecordList smallRecords = new RecordList();

  @BeforeEach
  void openCutoff() {
    script.createCutoff();
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = KEY + "-" + index;
      script.write(script.client, script.createRecord(key, 1, 0, LARGE_VALUE));
      expected.put(key, LARGE_VALUE);
      // The first and the last record are superseded, so that each part has its own outcomes.
      smallRecords.add(toBytes(key), index % (KEY_COUNT - 1) == 0 ? 0 : 2, toBytes("y"));
    }
    script.runPastTime();
    script.runFor(1000);
  }

  @Test
  void writeTakesSeveralCommits() {
    CompletableFuture<Outcome[]> outcomes = startWrite();
    runWithBoundedCommits(outcomes::isDone);

    assertThat(outcomes.join())
        .startsWith(Outcome.SUPERSEDED)
        .endsWith(Outcome.SUPERSEDED)
        .filteredOn(Outcome.SAVED::equals)
        .hasSize(KEY_COUNT - 2);
    script.closeCutoff();
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @Test
  void catchUpTakesSeveralCommits() {
    script.c.powerOff();
    script.write(script.client, smallRecords);
    long recordBytes = getStore(script.a).getRecordBytes();
    script.c.start();

    runWithBoundedCommits(
        () -> script.c.isRunning() && getStore(script.c).getRecordBytes() == recordBytes);

    script.cluster.waitUntilStable();
    script.closeCutoff();
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  /** {@code OVERLOADED} would say that nothing was applied. */
  @Test
  void writeThatStopsAfterSomePartsHasAnUnknownOutcome() {
    long recordBytes = getStore(script.a).getRecordBytes();
    script.cluster.getNodes().forEach(node -> node.getDisk().setHung(true));
    CompletableFuture<Outcome[]> outcomes = startWrite();
    runWithBoundedCommits(outcomes::isDone);

    assertThat(getStore(script.a).getRecordBytes()).isBetween(recordBytes / 2, recordBytes - 1);
    assertThat(outcomes.join()).containsOnly(Outcome.TIMEOUT);
    script.cluster.getNodes().forEach(node -> node.getDisk().setHung(false));
    script.cluster.waitUntilStable();
    assertThat(script.write(script.client, smallRecords))
        .containsOnly(Outcome.SAVED, Outcome.SUPERSEDED);
    script.closeCutoff();
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  private CompletableFuture<Outcome[]> startWrite() {
    return script.submit(script.client, router -> router.write(smallRecords));
  }

  private void runWithBoundedCommits(BooleanSupplier condition) {
    Map<RecordStore, Long> writtenBytesByStore = new HashMap<>();
    script.runUntil(
        () -> {
          for (SimulatedNode node : script.cluster.getRunningNodes()) {
            RecordStore store = getStore(node);
            long writtenBytes = store.getWrittenBytes();
            assertThat(writtenBytes - writtenBytesByStore.getOrDefault(store, writtenBytes))
                .as("the size of a commit")
                .isLessThan(2L * store.getCommitBufferBytes());
            writtenBytesByStore.put(store, writtenBytes);
          }
          return condition.getAsBoolean();
        });
  }

  private static RecordStore getStore(SimulatedNode node) {
    return node.getContext().store;
  }
}
