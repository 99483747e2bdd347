package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A producer sends 120 MB/s to one replica set, and small writes to another. It blocks while the
 * router has no memory left, as with the Java client.
 */
class BlockedProducerTest extends RawRecordFixture {
  private static final String BUSY_KEY_PREFIX = Meters.UNTRACKED_KEY_PREFIX + "{busy}";
  private static final byte[] BUSY_KEY = BUSY_KEY_PREFIX.getBytes(UTF_8);

  private final List<CompletableFuture<Outcome[]>> largeWrites = new ArrayList<>();
  private final List<CompletableFuture<Outcome[]>> smallWrites = new ArrayList<>();
  private long sequence;
  private int keyCount = Integer.MAX_VALUE;

  @BeforeEach
  void startTwoReplicaSets() {
    startCluster(1, 6, ClusterSettings.FOR_LOAD);
  }

  /** The first delay, until the first expiry, is OpenBugsTest.slowReplicaSetBlocksProducer. */
  @ParameterizedTest(name = "keyCount={0}")
  @ValueSource(ints = {1, 200, Integer.MAX_VALUE})
  void slowReplicaSetBlocksTheProducerOnlyOnce(int busyKeyCount) {
    keyCount = busyKeyCount;
    runProducer(300);
    listHomes(BUSY_KEY).forEach(home -> home.setDiskBandwidth(1 << 20));
    assertThat(runProducer(750)).as("first delay in nanoseconds").isLessThan(SECONDS.toNanos(4));

    assertThat(runProducer(6000)).as("longest later delay in nanoseconds").isZero();
    assertAcknowledged(smallWrites);
  }

  /** For its first 2 s, a lasting slowdown looks the same, so that cannot be refused earlier. */
  @Test
  void slowdownOfTwoSecondsBlocksTheProducerAndRefusesNothing() {
    runProducer(300);
    List<SimulatedNode> homes = listHomes(BUSY_KEY);
    homes.forEach(home -> home.setDiskBandwidth(1 << 20));
    cluster
        .getSimulation()
        .schedule(SECONDS.toNanos(2), () -> homes.forEach(SimulatedNode::removeResourceLimits));

    assertThat(runProducer(750)).as("delay in nanoseconds").isGreaterThan(SECONDS.toNanos(1));

    assertAcknowledged(largeWrites);
  }

  @Test
  void replicaSetThatStoresItsBacklogInTimeIsRefusedNothing() {
    listHomes(BUSY_KEY).forEach(home -> home.setDiskBandwidth(40 << 20));

    runProducer(1000);

    assertAcknowledged(largeWrites);
  }

  private byte[] createBusyKey() {
    return (BUSY_KEY_PREFIX + sequence % keyCount).getBytes(UTF_8);
  }

  /** Returns the producer's longest delay behind its schedule, in nanoseconds. */
  private long runProducer(int durationMillis) {
    Simulation simulation = cluster.getSimulation();
    byte[] otherKey = findKeyWithOtherHomes(listHomes(BUSY_KEY));
    long startNanos = simulation.getNanos();
    long maxDelayNanos = 0;
    for (int millis = 5; millis <= durationMillis; millis += 5) {
      for (int index = 0; index < 10; index++) {
        RecordList records = new RecordList().add(createBusyKey(), ++sequence, new byte[60_000]);
        simulation.runUntil(
            () -> client.router().hasRoom(true, records.getByteCount()), SECONDS.toNanos(5));
        largeWrites.add(startWrite(records));
      }
      smallWrites.add(startWrite(new RecordList().add(otherKey, sequence, new byte[1])));
      long delayNanos = simulation.getNanos() - startNanos - MILLISECONDS.toNanos(millis);
      maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
      simulation.runFor(Math.max(1, -delayNanos));
    }
    return maxDelayNanos;
  }

  private void assertAcknowledged(List<CompletableFuture<Outcome[]>> writes) {
    assertThat(writes.stream().map(write -> cluster.join(write)[0]).distinct())
        .allMatch(Outcome::isAcknowledged);
  }
}
