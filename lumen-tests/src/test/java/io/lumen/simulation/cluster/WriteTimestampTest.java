package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.routing.Router;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer that replays records across a reset, and gives each its timestamp. */
class WriteTimestampTest {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + "meter").getBytes(UTF_8);

  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
  private Gateway gateway = cluster.addDirectClient();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayDoesNotUndoAResetAndALaggingWriterLosesNothing(boolean isForwarded) {
    gateway = isForwarded ? cluster.addForwardingClient() : gateway;
    assertThat(writeRecord(createRecord(9000, 1000))).isEqualTo(Outcome.SAVED);
    assertThat(readKey().getReceiveTime(0)).as("the receive time").isGreaterThan(1);
    long resetMillis = resetKeyAndAdvanceClock();

    RecordList oldRecord = createRecord(9000, resetMillis - 1);
    assertThat(writeRecord(oldRecord)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(oldRecord.isBeforeReset(0)).isTrue();
    assertThat(readKey().getSequence(0)).isEqualTo(Records.ABSENT);

    for (int sequence = 0; sequence < 3; sequence++) {
      assertThat(writeRecord(createRecord(sequence, resetMillis + sequence / 2)))
          .isEqualTo(Outcome.SAVED);
    }
    assertThat(writeRecord(oldRecord)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(readKey().getSequence(0)).isEqualTo(2);
  }

  @Test
  void replayOfTheNewMeterIsJudgedByItsSequence() {
    long resetMillis = resetKeyAndAdvanceClock();
    RecordList firstRecord = createRecord(1, resetMillis);
    writeRecord(firstRecord);
    writeRecord(createRecord(2, resetMillis + 2000));

    assertThat(writeRecord(firstRecord)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(firstRecord.isBeforeReset(0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"put", "delete", "deleteCurrent", "deleteInGeneration", "restore"})
  void laterVersionOfAnotherWriterKeepsTheResetTime(String operation) {
    long resetMillis = resetKeyAndAdvanceClock();
    writeRecord(createRecord(1, resetMillis));
    RecordList reading = new RecordList().add(KEY, 2, new byte[1]);
    Outcome outcome =
        switch (operation) {
          case "put" -> writeRecord(reading);
          case "delete" -> writeRecord(new RecordList().addDeletion(KEY, 1));
          case "deleteCurrent" -> callRouter(router -> router.getLifeCycle().deleteCurrent(KEY));
          case "deleteInGeneration" ->
              callRouter(
                  router ->
                      router.getLifeCycle().deleteInGeneration(KEY, new KeyVersion(1, 1, true)));
          default -> {
            Records.setGeneration(reading.getBuffer(), 0, 1);
            Records.setRestoredReceiveTime(reading.getBuffer(), 0, readKey().getReceiveTime(0));
            yield callRouter(router -> router.getLifeCycle().restoreVersions(reading))[0];
          }
        };
    assertThat(outcome).isEqualTo(Outcome.SAVED);

    assertThat(writeRecord(createRecord(9000, resetMillis - 1))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(writeRecord(createRecord(3, resetMillis + 1))).isEqualTo(Outcome.SAVED);
    assertThat(readKey().getSequence(0)).isEqualTo(3);
  }

  @Test
  void equalSequenceIsAConflictOnlyIfTheRecordFollowsTheReset() {
    long resetMillis = resetKeyAndAdvanceClock();
    writeRecord(createRecord(3, resetMillis + 2000));
    RecordList records = new RecordList().add(KEY, 3, new byte[2]);

    records.setTimestamp(0, resetMillis - 1);
    assertThat(writeRecord(records)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(records.isBeforeReset(0)).isTrue();

    records.setTimestamp(0, resetMillis);
    assertThat(writeRecord(records)).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void resetTimeSurvivesRepairAndAPowerCut() {
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.getLast().kill();
    long resetMillis = resetKeyAndAdvanceClock();
    writeRecord(createRecord(1, resetMillis));
    writeRecord(createRecord(2, resetMillis));
    nodes.getLast().start();
    cluster.waitUntilStable();
    cluster.getSimulation().runFor(SECONDS.toNanos(60));
    nodes.forEach(SimulatedNode::powerOff);
    nodes.forEach(SimulatedNode::start);
    cluster.waitUntilStable();

    ByteBuffer key = new RecordList().addKey(KEY).getBuffer();
    assertThat(nodes)
        .extracting(
            node -> Records.getResetMillis(node.getContext().seals.copyStoredRecord(key), 0))
        .containsOnly(resetMillis);
  }

  /** Returns the reset time, which is 5 s in the past. */
  private long resetKeyAndAdvanceClock() {
    long startMillis = cluster.getSimulation().getUnixMillis();
    resetKey();
    long resetMillis = readKey().getResetMillis(0);
    assertThat(resetMillis).isBetween(startMillis, cluster.getSimulation().getUnixMillis());
    cluster.getSimulation().runFor(SECONDS.toNanos(5));
    return resetMillis;
  }

  private static RecordList createRecord(long sequence, long unixMillis) {
    var records = new RecordList().add(KEY, sequence, new byte[1]);
    records.setTimestamp(0, unixMillis);
    return records;
  }

  private Outcome writeRecord(RecordList records) {
    return callRouter(router -> router.write(records))[0];
  }

  private void resetKey() {
    Outcome outcome = callRouter(router -> router.getLifeCycle().resetKey(KEY));
    assertThat(outcome).isEqualTo(Outcome.SAVED);
  }

  private RecordList readKey() {
    return callRouter(router -> router.read(new RecordList().addKey(KEY)));
  }

  private <T> T callRouter(Function<Router, CompletableFuture<T>> request) {
    return cluster.join(
        CompletableFuture.completedFuture(gateway.router())
            .thenComposeAsync(request, gateway.thread()::execute));
  }
}
