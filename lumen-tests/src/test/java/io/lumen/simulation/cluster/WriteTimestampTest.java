package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.routing.Router;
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
    assertThat(writeRecord(createRecord(9000, 1))).isEqualTo(Outcome.SAVED);
    long oldSeconds = readKey().getReceiveTime(0);
    assertThat(oldSeconds).as("the receive time of a key without a reset").isGreaterThan(1);
    cluster.getSimulation().runFor(SECONDS.toNanos(5));
    resetKey();
    long resetSeconds = readKey().getReceiveTime(0);
    cluster.getSimulation().runFor(SECONDS.toNanos(5));

    RecordList oldRecord = createRecord(9000, oldSeconds);
    assertThat(writeRecord(oldRecord)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(oldRecord.isBeforeReset(0)).isTrue();
    assertThat(readKey().getSequence(0)).isEqualTo(Records.ABSENT);

    for (int sequence = 0; sequence < 3; sequence++) {
      assertThat(writeRecord(createRecord(sequence, resetSeconds + sequence / 2)))
          .isEqualTo(Outcome.SAVED);
    }
    assertThat(writeRecord(oldRecord)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(readKey().getSequence(0)).isEqualTo(2);
  }

  @Test
  void replayOfTheNewMeterIsJudgedByItsSequence() {
    resetKey();
    long resetSeconds = readKey().getReceiveTime(0);
    cluster.getSimulation().runFor(SECONDS.toNanos(5));
    RecordList firstRecord = createRecord(1, resetSeconds);
    writeRecord(firstRecord);
    writeRecord(createRecord(2, resetSeconds + 2));

    assertThat(writeRecord(firstRecord)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(firstRecord.isBeforeReset(0)).isFalse();
  }

  private static RecordList createRecord(long sequence, long unixSeconds) {
    var records = new RecordList().add(KEY, sequence, new byte[1]);
    records.setTimestamp(0, SECONDS.toMillis(unixSeconds));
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
