package io.lumen.experiments.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.ring.Ring;
import io.lumen.simulation.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The control design, for a whole cluster. Every node judges every other with normal phi over 1 s
 * heartbeats and a threshold of 8, on its event loop. One suspicion excludes the node from the
 * {@link LoadModel} until it is withdrawn. One {@link Mechanism} can be added to it.
 */
final class NaiveDetector {
  enum Mechanism {
    NONE,
    /** Only co-replicas observe a node. */
    FEW_OBSERVERS,
    /** An observer that was delayed itself suspends its judgement for two intervals. */
    LOCAL_HEALTH,
    /** Heartbeats and checks wait for a paused process, but not for its event loop. */
    HEARTBEAT_THREAD,
    /** Exclusion needs suspicion in two racks. */
    CORROBORATION,
    /** A process whose kernel answers, as all do here, has 30 s. */
    KERNEL_PROBE,
    /** Akka's default margin of 3 s is added to the mean. */
    PAUSE_MARGIN,
    /** Suspicion reroutes requests, but starts no repair. */
    NO_REPAIR_ON_SUSPICION
  }

  private static final class Link {
    final int observer;
    final int subject;
    final PhiModel model;
    long lastArrivalNanos;
    boolean isSuspect;

    Link(int observer, int subject, PhiModel model) {
      this.observer = observer;
      this.subject = subject;
      this.model = model;
    }
  }

  private static final long HEARTBEAT_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final double PHI_THRESHOLD = 8;

  private final Simulation simulation;
  private final LoadModel load;
  private final Mechanism mechanism;
  private final long[] pausedUntilNanos;
  private final long[] suspendedUntilNanos;
  private final int[][] suspicionCountsByRack;

  NaiveDetector(Simulation simulation, LoadModel load, Mechanism mechanism) {
    this.simulation = simulation;
    this.load = load;
    this.mechanism = mechanism;
    int nodeCount = load.getNodeCount();
    pausedUntilNanos = new long[nodeCount];
    suspendedUntilNanos = new long[nodeCount];
    suspicionCountsByRack = new int[nodeCount][Ring.RACK_COUNT];
    List<List<Link>> linksByObserver =
        IntStream.range(0, nodeCount).<List<Link>>mapToObj(_ -> new ArrayList<>()).toList();
    RandomGenerator random = simulation.createRandom();
    for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
      List<Link> outboundLinks = createLinks(nodeIndex);
      outboundLinks.forEach(link -> linksByObserver.get(link.observer).add(link));
      int index = nodeIndex;
      simulation.schedule(
          random.nextLong(HEARTBEAT_INTERVAL_NANOS),
          () -> {
            repeatTask(index, HEARTBEAT_INTERVAL_NANOS, () -> sendHeartbeats(outboundLinks));
            repeatTask(index, CHECK_INTERVAL_NANOS, () -> checkLinks(linksByObserver.get(index)));
          });
    }
  }

  void pauseNode(int nodeIndex, long durationNanos) {
    pausedUntilNanos[nodeIndex] = simulation.getNanos() + durationNanos;
  }

  private List<Link> createLinks(int subject) {
    IntStream observers =
        mechanism == Mechanism.FEW_OBSERVERS
            ? Arrays.stream(load.getCoReplicas(subject))
            : IntStream.range(0, load.getNodeCount()).filter(index -> index != subject);
    double marginSeconds = mechanism == Mechanism.PAUSE_MARGIN ? 3 : 0;
    return observers
        .mapToObj(observer -> new Link(observer, subject, PhiModel.createAkka(1, marginSeconds)))
        .toList();
  }

  private long getDelayNanos(int nodeIndex) {
    return mechanism == Mechanism.HEARTBEAT_THREAD
        ? Math.max(0, pausedUntilNanos[nodeIndex] - simulation.getNanos())
        : load.getBacklogNanos(nodeIndex);
  }

  /** Queues the task on the node at a fixed rate. */
  private void repeatTask(int nodeIndex, long intervalNanos, Runnable task) {
    long delayNanos = getDelayNanos(nodeIndex);
    if (mechanism == Mechanism.LOCAL_HEALTH && delayNanos > CHECK_INTERVAL_NANOS) {
      suspendedUntilNanos[nodeIndex] =
          simulation.getNanos() + delayNanos + 2 * HEARTBEAT_INTERVAL_NANOS;
    }
    simulation.schedule(delayNanos, task);
    simulation.schedule(intervalNanos, () -> repeatTask(nodeIndex, intervalNanos, task));
  }

  private void sendHeartbeats(List<Link> links) {
    for (Link link : links) {
      simulation.schedule(
          getDelayNanos(link.observer),
          () -> {
            if (link.lastArrivalNanos > 0) {
              link.model.addInterval(getSilenceSeconds(link));
            }
            link.lastArrivalNanos = simulation.getNanos();
            setSuspect(link, false);
          });
    }
  }

  private void checkLinks(List<Link> links) {
    double minSilenceSeconds = mechanism == Mechanism.KERNEL_PROBE ? 30 : 1;
    for (Link link : links) {
      double silenceSeconds = getSilenceSeconds(link);
      if (silenceSeconds > minSilenceSeconds
          && simulation.getNanos() >= suspendedUntilNanos[link.observer]
          && link.model.computePhi(silenceSeconds) >= PHI_THRESHOLD) {
        setSuspect(link, true);
      }
    }
  }

  private double getSilenceSeconds(Link link) {
    return (simulation.getNanos() - link.lastArrivalNanos) / 1e9;
  }

  private void setSuspect(Link link, boolean isSuspect) {
    if (link.isSuspect != isSuspect) {
      link.isSuspect = isSuspect;
      int[] counts = suspicionCountsByRack[link.subject];
      counts[link.observer % Ring.RACK_COUNT] += isSuspect ? 1 : -1;
      long rackCount = Arrays.stream(counts).filter(count -> count > 0).count();
      load.setExcluded(link.subject, rackCount >= (mechanism == Mechanism.CORROBORATION ? 2 : 1));
    }
  }
}
