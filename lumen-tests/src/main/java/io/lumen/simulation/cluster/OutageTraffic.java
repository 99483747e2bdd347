package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.outage.CountRequest;
import io.lumen.outage.SilenceEvents;
import io.lumen.outage.SilentQuery;
import io.lumen.outage.SilentSet;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.KeyCountPass;
import io.lumen.routing.Router;
import io.lumen.routing.RouterConfig;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Lets a few meters go silent, return and be deleted, and checks counts and events against what was
 * sent. Each reading states its time, so the clocks decide nothing.
 */
final class OutageTraffic {
  private static final String KEY_PREFIX = Meters.UNTRACKED_KEY_PREFIX + "outage-";
  private static final int KEY_COUNT = 12;
  private static final Duration SILENCE = Duration.ofDays(2);
  private static final SilenceFilter FILTER =
      new SilenceFilter(SILENCE.toSeconds(), (KEY_PREFIX + "*").getBytes(UTF_8));

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Map<String, Long> counters;
  private final RandomGenerator random;
  private final List<Key> keys = IntStream.range(0, KEY_COUNT).mapToObj(Key::new).toList();

  private static final class Key {
    final byte[] bytes;

    /** By sequence. Sequence 0 stands for the absent key. */
    final List<Boolean> sentSilences = new ArrayList<>(List.of(false));

    final List<Boolean> sentReadings = new ArrayList<>(List.of(false));
    int acknowledgedSequence;
    boolean isReportedSilent;

    Key(int index) {
      bytes = (KEY_PREFIX + index).getBytes(UTF_8);
    }
  }

  OutageTraffic(SimulatedCluster cluster, Workload workload, Map<String, Long> counters) {
    this.cluster = cluster;
    this.workload = workload;
    this.counters = counters;
    random = cluster.getSimulation().createRandom();
  }

  void start() {
    var watch = new Watch(cluster.startUnlistedClient(RouterConfig.DEFAULT));
    workload.repeatUntilStopped(MILLISECONDS.toNanos(100), () -> callAnyRouter(this::sendWrite));
    workload.repeatUntilStopped(MILLISECONDS.toNanos(700), this::startCount);
    workload.repeatUntilStopped(MILLISECONDS.toNanos(700), watch::startRound);
  }

  private void startCount() {
    Gateway gateway = workload.chooseGateway();
    callRouter(gateway, router -> cluster.getRequests().checkDeadline(gateway, checkCount(router)));
  }

  private void callAnyRouter(Function<Router, CompletableFuture<?>> request) {
    callRouter(workload.chooseGateway(), request);
  }

  /** A future would swallow a violation, so a task of the simulation throws it. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void callRouter(Gateway gateway, Function<Router, CompletableFuture<?>> request) {
    gateway
        .thread()
        .execute(
            () ->
                request
                    .apply(gateway.router())
                    .whenComplete(
                        (_, failure) -> {
                          if (failure != null
                              && !(LumenException.unwrap(failure) instanceof LumenException)) {
                            cluster
                                .getSimulation()
                                .schedule(
                                    0,
                                    () -> {
                                      throw LumenException.unwrap(failure)
                                              instanceof Invariant.Violation violation
                                          ? violation
                                          : new AssertionError(failure.getMessage(), failure);
                                    });
                          }
                        }));
  }

  private CompletableFuture<?> sendWrite(Router router) {
    Key key = keys.get(random.nextInt(KEY_COUNT));
    int sequence = key.sentSilences.size();
    int kind = random.nextInt(5);
    boolean isSilent = kind < 2;
    key.sentSilences.add(isSilent);
    key.sentReadings.add(kind != 4);
    Instant time =
        Instant.ofEpochMilli(cluster.getSimulation().getUnixMillis())
            .minus(isSilent ? SILENCE.multipliedBy(2) : SILENCE.dividedBy(2));
    RecordList record =
        kind == 4
            ? new RecordList().addDeletion(key.bytes, sequence)
            : new RecordList().add(key.bytes, 0, sequence, time, new byte[1]);
    return router
        .write(record)
        .thenAccept(
            outcomes -> {
              if (outcomes[0].isAcknowledged()) {
                key.acknowledgedSequence = Math.max(key.acknowledgedSequence, sequence);
                if (!key.sentReadings.get(sequence).equals(key.sentReadings.get(sequence - 1))) {
                  // The third home may not have this write yet.
                  cluster
                      .getSimulation()
                      .schedule(0, () -> callAnyRouter(it -> checkKeyCount(it, key)));
                }
              }
            });
  }

  private int[] copyAcknowledgedSequences() {
    return keys.stream().mapToInt(key -> key.acknowledgedSequence).toArray();
  }

  private CompletableFuture<?> checkCount(Router router) {
    int[] minSequences = copyAcknowledgedSequences();
    return CountRequest.countKeys(router, new SilentQuery(FILTER, Limits.MAX_KEY_BYTES))
        .thenAccept(
            counts -> {
              for (int index = 0; index < KEY_COUNT; index++) {
                long count = counts.getCountsByPrefix().getOrDefault(keys.get(index).bytes, 0L);
                Invariant.OUTAGE.check(count <= 1, "key %d is counted %d times", index, count);
                checkSilence("a count", index, minSequences[index], count == 1);
              }
              counters.merge("silent counts", 1L, Long::sum);
            });
  }

  /** Counts the keys of one key's partition, as DBSIZE does, unless a meter shares that. */
  private CompletableFuture<?> checkKeyCount(Router router, Key key) {
    int minSequence = key.acknowledgedSequence;
    int partition = Partitions.compute(key.bytes);
    var range = new PartitionRange(partition, partition);
    return KeyCountPass.countKeys(router, range, RouterConfig.DEFAULT.timeoutNanos())
        .thenAccept(
            count -> {
              if (cluster.getMeters().getAll().stream().noneMatch(meter -> meter.isIn(range))) {
                List<Boolean> readings = key.sentReadings;
                Invariant.OUTAGE.check(
                    count <= 1
                        && readings.subList(minSequence, readings.size()).contains(count == 1),
                    "the partition of key %d has keyCount=%d, but no version from %d on explains it",
                    keys.indexOf(key),
                    count,
                    minSequence);
                counters.merge("key counts", 1L, Long::sum);
              }
            });
  }

  private void checkSilence(String source, int index, int minSequence, boolean isSilent) {
    List<Boolean> silences = keys.get(index).sentSilences;
    Invariant.OUTAGE.check(
        silences.subList(minSequence, silences.size()).contains(isSilent),
        "%s has isSilent=%s for key %d, but no version from %d on has",
        source,
        isSilent,
        index,
        minSequence);
  }

  private final class Watch implements SilenceEvents.Listener {
    private final Gateway client;
    private final SilentSet set = new SilentSet(FILTER, Long.MAX_VALUE);
    private final SilenceEvents events = new SilenceEvents(set, List.of());
    private final BitSet unknownPartitions = new BitSet();
    private int[] minSequences = {};
    private boolean isRunning;

    Watch(Gateway client) {
      this.client = client;
    }

    void startRound() {
      if (!isRunning) {
        isRunning = true;
        minSequences = copyAcknowledgedSequences();
        unknownPartitions.clear();
        callRouter(
            client,
            router ->
                set.refresh(router)
                    .thenCompose(_ -> runSteps(router))
                    .whenComplete((_, _) -> isRunning = false));
      }
    }

    private CompletableFuture<Void> runSteps(Router router) {
      return events
          .runStep(router, this)
          .thenCompose(
              isEnded ->
                  isEnded
                      ? CompletableFuture.runAsync(this::checkRound, Runnable::run)
                      : runSteps(router));
    }

    private void checkRound() {
      for (int index = 0; index < KEY_COUNT; index++) {
        Key key = keys.get(index);
        if (!unknownPartitions.get(Partitions.compute(key.bytes))) {
          checkSilence("a watch", index, minSequences[index], key.isReportedSilent);
        }
      }
    }

    private void recordEvent(RecordList versions, int index, boolean isSilent) {
      Key key =
          keys.stream()
              .filter(it -> Arrays.equals(it.bytes, versions.getKey(index)))
              .findFirst()
              .orElseThrow();
      Invariant.OUTAGE.check(
          key.isReportedSilent != isSilent,
          "key %d has two events with isSilent=%s",
          keys.indexOf(key),
          isSilent);
      long sequence = versions.getSequence(index);
      Invariant.OUTAGE.check(
          sequence == Records.ABSENT || key.sentSilences.get((int) sequence) == isSilent,
          "key %d has an event with isSilent=%s for sequence %d",
          keys.indexOf(key),
          isSilent,
          sequence);
      key.isReportedSilent = isSilent;
      counters.merge("silence events", 1L, Long::sum);
    }

    @Override
    public void onSilent(RecordList versions, int index) {
      recordEvent(versions, index, true);
    }

    @Override
    public void onReturned(RecordList versions, int index) {
      recordEvent(versions, index, false);
    }

    @Override
    public void onRemoved(RecordList versions, int index) {
      recordEvent(versions, index, false);
    }

    @Override
    public void onUnknown(PartitionRange partitions) {
      unknownPartitions.set(partitions.first(), partitions.last() + 1);
    }
  }
}
