package io.lumen.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.simulation.NetworkConditions;
import io.lumen.simulation.SimulatedProcess;
import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.Meters;
import io.lumen.simulation.cluster.MethodStub;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the Java client's backpressure, key ranges, batch splitter and workers in the simulator. The
 * thread count rises and falls under load, while threads and nodes pause and connections are reset.
 */
class SimulatedWorkersTest {
  private static final int PROCESSOR_COUNT = 4;
  private static final int KEY_COUNT = Limits.MAX_REQUEST_RECORDS + 1000;
  private static final int HOT_KEY_COUNT = 40;
  private static final int STEP_COUNT = 1500;
  private static final long STEP_NANOS = MILLISECONDS.toNanos(4);
  private static final byte[] VALUE = {0};

  private final List<SimulatedWorkerThread> threads = new ArrayList<>();
  private final List<CompletableFuture<List<Outcome>>> writes = new ArrayList<>();
  private final List<Outcome> expectedOutcomes = new ArrayList<>();
  private final long[] sequencesByKeyIndex = new long[KEY_COUNT];
  private SimulatedCluster cluster;
  private RequestSubmitter submitter;
  private long cpuNanos;

  private void startClient(long seed) {
    Arrays.fill(sequencesByKeyIndex, Records.ABSENT);
    cluster = new SimulatedCluster(seed, 6, ClusterSettings.FOR_LOAD);
    cluster.waitUntilStable();
    ClientOptions options =
        ClientOptions.forSeeds(cluster.getNodes().stream().map(SimulatedNode::getAddress).toList());
    submitter =
        new RequestSubmitter(
            new ClientPlatform(_ -> startThread(), () -> cpuNanos, PROCESSOR_COUNT),
            options.withBackpressure(options.maxPendingBytes(), Duration.ZERO));
    cluster.join(submitter.workers.connect());
  }

  private WorkerThread startThread() {
    SimulatedProcess process =
        cluster.getNetwork().startProcess(cluster.createAddress("worker-" + threads.size()));
    threads.add(new SimulatedWorkerThread(cluster.getSimulation(), process));
    return threads.getLast();
  }

  private static byte[] createKey(int keyIndex) {
    return (Meters.UNTRACKED_KEY_PREFIX + keyIndex).getBytes(UTF_8);
  }

  /** Each sequence is {@code minSequence} plus 0 to 3, so calls repeat and reorder sequences. */
  private void startWrite(IntStream keyIndexes, long minSequence, Random random) {
    var records = new RecordList();
    for (int keyIndex : keyIndexes.toArray()) {
      long sequence = minSequence + random.nextLong(4);
      records.add(createKey(keyIndex), sequence, VALUE);
      expectedOutcomes.add(
          sequence < sequencesByKeyIndex[keyIndex] ? Outcome.SUPERSEDED : Outcome.SAVED);
      sequencesByKeyIndex[keyIndex] = Math.max(sequence, sequencesByKeyIndex[keyIndex]);
    }
    writes.add(submitter.submitWrite(records));
  }

  private void runWrites(long seed) {
    startClient(seed);
    var random = new Random(seed);
    cluster
        .getNetwork()
        .setConditions(NetworkConditions.HEALTHY.withDelay(50_000, 3_000_000).withResets(0.0005));
    for (int step = 0; step < STEP_COUNT; step++) {
      // The first thread reports full load in the first third, and none afterwards.
      cpuNanos += step < STEP_COUNT / 3 ? STEP_NANOS : 0;
      if (step % 50 == 0) {
        pauseProcess(
            random.nextBoolean()
                ? threads.get(random.nextInt(threads.size())).process
                : cluster.getNodes().get(random.nextInt(cluster.getNodes().size())).getProcess());
      }
      startWrite(
          step % 400 == 200
              ? IntStream.range(0, KEY_COUNT).map(it -> KEY_COUNT - 1 - it)
              : random.ints(1 + random.nextInt(4), 0, HOT_KEY_COUNT),
          step / 10,
          random);
      cluster.getSimulation().runFor(STEP_NANOS);
    }
    List<Outcome> outcomes = writes.stream().flatMap(it -> cluster.join(it).stream()).toList();
    for (int index = 0; index < expectedOutcomes.size(); index++) {
      assertThat(outcomes.get(index))
          .as("outcome %d", index)
          .isEqualTo(expectedOutcomes.get(index));
    }
  }

  private void pauseProcess(SimulatedProcess process) {
    process.pause();
    cluster.getSimulation().schedule(MILLISECONDS.toNanos(150), process::resume);
  }

  private RecordList readHotKeys() {
    var keys = new RecordList();
    IntStream.range(0, HOT_KEY_COUNT).forEach(keyIndex -> keys.addKey(createKey(keyIndex)));
    return cluster.join(submitter.submitRead(keys)).getRecordsOrThrow();
  }

  private List<Integer> listCallCounts() {
    return threads.stream().map(SimulatedWorkerThread::getCallCount).toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void outcomesEqualSequentialExecutionWhileTheThreadCountChanges(long seed) {
    runWrites(seed);

    RecordList stored = readHotKeys();
    assertThat(IntStream.range(0, HOT_KEY_COUNT).mapToLong(stored::getSequence).toArray())
        .isEqualTo(Arrays.copyOf(sequencesByKeyIndex, HOT_KEY_COUNT));
    assertThat(listCallCounts()).hasSize(PROCESSOR_COUNT - 1).allMatch(count -> count > 10);

    cluster.getSimulation().runFor(MILLISECONDS.toNanos(500));
    List<Integer> extraCallCounts = listCallCounts().subList(1, threads.size());
    startWrite(IntStream.range(0, HOT_KEY_COUNT), STEP_COUNT, new Random(seed));
    assertThat(cluster.join(writes.getLast())).containsOnly(Outcome.SAVED);
    assertThat(listCallCounts().subList(1, threads.size()))
        .as("the calls of the threads that were given up")
        .isEqualTo(extraCallCounts);
  }

  @Test
  void anOutcomeIsWrongIfAKeyMovesWithUnansweredWrites() {
    try (var _ = new MethodStub("io.lumen.client.KeyRanges$Move", "isSlotIdle", 1)) {
      assertThatThrownBy(
              () ->
                  IntStream.range(1, 7).forEach(seed -> new SimulatedWorkersTest().runWrites(seed)))
          .hasMessageContaining("[outcome ");
    }
  }

  @Test
  void anEndedThreadTimesOutItsCallsAndIsReplaced() {
    startClient(1);
    var random = new Random(1);
    startWrite(IntStream.of(0), 0, random);
    threads.getFirst().process.kill();

    startWrite(IntStream.of(0), 10, random);

    assertThat(cluster.join(writes.getFirst())).containsExactly(Outcome.TIMEOUT);
    assertThat(cluster.join(writes.getLast())).containsExactly(Outcome.SAVED);
    assertThat(threads).hasSize(2);
  }
}
