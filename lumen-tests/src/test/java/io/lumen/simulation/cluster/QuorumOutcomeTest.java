package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SUPERSEDED and STALE_GENERATION report only versions that a quorum holds. */
class QuorumOutcomeTest extends RawRecordFixture {
  private static final byte[] RESET_KEY = (Meters.UNTRACKED_KEY_PREFIX + 1).getBytes(UTF_8);
  private static final byte[] DELETED_KEY = (Meters.UNTRACKED_KEY_PREFIX + 2).getBytes(UTF_8);
  private static final byte[] VALUE = {0};

  /** Leaves higher versions on node 0 only, as writes that have timed out do. */
  private void storeOnOneHome(boolean isForwarded) {
    startCluster(3);
    client = isForwarded ? cluster.addForwardingClient() : cluster.addDirectClient();
    saveRecords(new RecordList().add(RESET_KEY, 1, VALUE).add(DELETED_KEY, 1, VALUE));
    storeRecords(getNode(0), new RecordList().addReset(RESET_KEY, 40).add(DELETED_KEY, 9, VALUE));
  }

  private List<Outcome> writeLowerVersions() {
    return writeRecords(new RecordList().add(RESET_KEY, 2, VALUE).addDeletion(DELETED_KEY, 0, 5));
  }

  private List<KeyVersion> readVersionsWithoutFirstHome(boolean isForwarded) {
    storeOnOneHome(isForwarded);
    getNode(2).kill();
    assertThat(writeLowerVersions()).containsExactly(Outcome.STALE_GENERATION, Outcome.SUPERSEDED);

    return List.of(
        inspectRecord(getNode(1), RESET_KEY).getVersion(0),
        inspectRecord(getNode(1), DELETED_KEY).getVersion(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theVersionOfOneHomeIsWrittenBackBeforeItIsReported(boolean isForwarded) {
    assertThat(readVersionsWithoutFirstHome(isForwarded))
        .map(KeyVersion::toString)
        .containsExactly("40:none", "0:9");
  }

  @Test
  void theOtherHomeLacksTheVersionWithoutThatRule() {
    assertThat(Mutation.OUTCOME_OF_ONE_HOME.applyDuring(() -> readVersionsWithoutFirstHome(false)))
        .map(KeyVersion::toString)
        .containsExactly("0:2", "0:5:deleted");
  }

  @Test
  void aPausedThirdHomeIsAwaitedOnlyUntilItCountsAsStalled() {
    storeOnOneHome(false);
    getNode(2).getProcess().pause();
    long startNanos = cluster.getSimulation().getNanos();

    assertThat(writeLowerVersions()).containsExactly(Outcome.STALE_GENERATION, Outcome.SUPERSEDED);
    assertThat(cluster.getSimulation().getNanos() - startNanos)
        .isLessThan(MILLISECONDS.toNanos(500));
  }

  /** Its commits take 900 ms, but it keeps answering other requests. */
  @Test
  void aLaggingThirdHomeIsNotAwaited() {
    storeOnOneHome(false);
    getNode(2).getDisk().setFsyncLatency(MILLISECONDS.toNanos(900), MILLISECONDS.toNanos(901));
    byte[] otherKey = (Meters.UNTRACKED_KEY_PREFIX + 3).getBytes(UTF_8);
    for (int millis = 0; millis < 3000; millis += 20) {
      client
          .thread()
          .schedule(
              MILLISECONDS.toNanos(millis),
              () -> {
                var _ = client.router().locate(otherKey);
              });
    }
    long startNanos = cluster.getSimulation().getNanos();

    assertThat(writeLowerVersions()).containsExactly(Outcome.STALE_GENERATION, Outcome.SUPERSEDED);
    assertThat(cluster.getSimulation().getNanos() - startNanos)
        .isLessThan(MILLISECONDS.toNanos(500));
  }

  @Test
  void theThirdVoteDecidesWithoutARead() {
    storeOnOneHome(false);
    getNode(2).setDiskBandwidth(1 << 20);
    cluster
        .getNodes()
        .forEach(node -> holdClientFrames(node, frame -> frame.type() == FrameType.READ_RECORDS));

    assertThat(writeLowerVersions()).containsOnly(Outcome.SAVED);
  }

  /** The first write's cover finds the reset in the memory of one home. */
  @Test
  void overlappingWritesAreStaleOnlyIfAQuorumHasTheGeneration() {
    storeOnOneHome(false);
    getNode(2).kill();

    assertThat(writeRecords(new RecordList().add(RESET_KEY, 2, VALUE).add(RESET_KEY, 3, VALUE)))
        .containsOnly(Outcome.STALE_GENERATION);
    assertThat(inspectRecord(getNode(1), RESET_KEY).getGeneration(0)).isEqualTo(40);
  }
}
