package io.lumen.simulation.cluster;

import io.lumen.client.RecordList;
import io.lumen.mirror.MirrorWriter;
import io.lumen.mirror.Warnings;
import io.lumen.protocol.Outcome;
import io.lumen.routing.Router;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/**
 * A second, healthy cluster, into which the production {@link MirrorWriter} merges the pages of a
 * seed's feed. It has a simulation of its own, which runs only while that writer blocks.
 */
final class MirrorTarget {
  private static final int NODE_COUNT = 3;

  private final SimulatedCluster source;
  private final SimulatedCluster target;
  private final Gateway client;
  private final MirrorWriter writer;

  /** The first record that the feed has emitted of each meter's highest version. */
  private final Map<Meter, RecordList> expectedRecords = new LinkedHashMap<>();

  MirrorTarget(SimulatedCluster source) {
    this.source = source;
    target =
        new SimulatedCluster(source.getSimulation().getSeed(), NODE_COUNT, ClusterSettings.DEFAULT);
    client = target.addDirectClient();
    // A retry would sleep in real time, and a healthy target needs none.
    var warnings =
        new Warnings(
            message -> Invariant.MIRROR.check(message.startsWith("CONFLICT"), "%s", message));
    writer =
        new MirrorWriter(
            this::writeRecords, this::readKeys, true, warnings, new LongAdder(), new LongAdder());
  }

  private static boolean usesOwnClock(SimulatedNode node) {
    return node.getContext().clocks.getUnixMillis() >= node.getContext().scheduler.getUnixMillis();
  }

  void mergePage(RecordList records) {
    for (int index = 0; index < records.size(); index++) {
      Meter meter = source.getMeters().find(records.getKey(index));
      RecordList expected = expectedRecords.get(meter);
      if (meter != null
          && !records.isConflict(index)
          && (expected == null || records.getVersion(index).isAbove(expected.getVersion(0)))) {
        expectedRecords.put(meter, records.copyRecords(new int[] {index}));
      }
    }
    long offsetMillis = source.getLatestUnixMillis() - target.getSimulation().getUnixMillis();
    target.getNodes().forEach(node -> node.setClockOffsetMillis(offsetMillis));
    // A home follows a step of its clock only once its co-replicas have stated theirs.
    target
        .getSimulation()
        .runUntil(
            () -> target.getNodes().stream().allMatch(MirrorTarget::usesOwnClock),
            TimeUnit.SECONDS.toNanos(10));
    client.thread().getProcess().setClockOffsetMillis(offsetMillis);
    try {
      boolean isComplete;
      do {
        isComplete = writer.processRecords(records);
      } while (!isComplete);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while merging a page", e);
    }
  }

  /** Checks that the target has the version, the value and the time that the feed has emitted. */
  void checkRecords() {
    expectedRecords.forEach(
        (meter, expected) -> {
          RecordList stored = readKeys(new RecordList().addKey(meter.key));
          Invariant.MIRROR.check(
              stored.getVersion(0).equals(expected.getVersion(0))
                  && Arrays.equals(stored.getValue(0), expected.getValue(0))
                  && stored.getReceiveTime(0) == expected.getReceiveTime(0),
              "the target has %s#%s with time %d, but the feed emitted %s with time %d",
              meter,
              stored.getVersion(0),
              stored.getReceiveTime(0),
              expected.getVersion(0),
              expected.getReceiveTime(0));
          source.incrementCounter("mirrored keys");
        });
  }

  private List<Outcome> writeRecords(RecordList records) {
    return List.of(callRouter(router -> router.write(records)));
  }

  private RecordList readKeys(RecordList keys) {
    return callRouter(router -> router.read(keys));
  }

  private <T> T callRouter(Function<Router, CompletableFuture<T>> request) {
    return target.join(
        CompletableFuture.completedFuture(client.router())
            .thenComposeAsync(request, client.thread()::execute));
  }
}
