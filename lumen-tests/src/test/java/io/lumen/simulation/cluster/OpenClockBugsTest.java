package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Expected failures of two homes that cannot tell whose clock is wrong, because it changed while
 * both restarted beside a dead home. Each passes while its bug exists. In the control, only one
 * restarts.
 */
class OpenClockBugsTest extends RawRecordFixture {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + "timed").getBytes(UTF_8);

  /** Returns the correct time. */
  private Instant setClockBack(Duration lag, boolean isControl) {
    startCluster(3);
    getNode(2).kill();
    getNode(0).kill();
    if (!isControl) {
      getNode(1).kill();
      getNode(1).start();
    }
    getNode(0).start();
    getNode(0).setClockOffsetMillis(-lag.toMillis());
    runForSeconds(25);
    return Instant.ofEpochMilli(cluster.getSimulation().getUnixMillis());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowHomeBackdatesADeletion(boolean isControl) {
    Instant time = setClockBack(Duration.ofSeconds(45), isControl);

    saveRecords(new RecordList().addDeletion(KEY, 1));

    long lagSeconds = time.getEpochSecond() - inspectRecord(getNode(0), KEY).getReceiveTime(0);
    assertThat(lagSeconds > 30).isEqualTo(!isControl);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clockThatIsOverADayBehindFailsWritesWithATime(boolean isControl) {
    Instant time = setClockBack(Duration.ofDays(2), isControl);

    Outcome outcome = writeRecords(new RecordList().add(KEY, 0, 1, time, new byte[1])).getFirst();

    assertThat(outcome == Outcome.SAVED).isEqualTo(isControl);
  }
}
