package io.lumen.verify;

import io.lumen.client.AdminClient;
import io.lumen.protocol.KeyedHash;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.routing.Topology;
import io.lumen.verify.Verification.Difference;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Compares the replicas of a whole cluster. It only reads, and none of its reads repairs. */
public final class Verifier {
  private static final int CONCURRENT_PART_COUNT = 16;

  /** A home needs several requests in flight to stay busy. */
  private static final int MIN_PART_COUNT = 8;

  private static final int MAX_EXAMPLES = 100;
  private static final int MAX_ATTEMPTS = 3;
  private static final long REPORT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private record Part(ReplicaSet replicaSet, List<PartitionRange> ranges) {}

  private final AdminClient admin;
  private final Duration settleTime;
  private final Consumer<String> progress;

  /** Creates a verifier that gives a write in flight {@code settleTime} to reach every home. */
  public Verifier(AdminClient admin, Duration settleTime, Consumer<String> progress) {
    this.admin = admin;
    this.settleTime = settleTime;
    this.progress = progress;
  }

  /** Compares the replicas, and starts over if a ring change may explain a difference. */
  public Verification verifyCluster() {
    Topology topology = admin.getTopology();
    for (int attempt = 1; ; attempt++) {
      Verification result = compareReplicas(topology);
      if (result.isEqual() || attempt == MAX_ATTEMPTS) {
        return result;
      }
      topology = admin.getTopology();
      if (topology.ring().getEpoch() == result.epoch()) {
        return result;
      }
      progress.accept(
          "the ring changed to epoch " + topology.ring().getEpoch() + "; starting over");
    }
  }

  private Verification compareReplicas(Topology topology) {
    var queries =
        new HomeQueries((home, type, body) -> admin.callMember(topology, home, type, body));
    List<Part> parts = splitReplicaSets(topology.ring().getReplicaSets());
    KeyedHash keyedHash = KeyedHash.create(new SecureRandom());
    Iterator<ReplicaSetComparison> comparisons =
        parts.stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_PART_COUNT, part -> comparePart(queries, part, keyedHash)))
            .iterator();
    long keyCount = 0;
    SortedSet<Integer> partitions = new TreeSet<>();
    List<Difference> examples = new ArrayList<>();
    boolean isComplete = true;
    long reportNanos = System.nanoTime();
    for (int partCount = 1; comparisons.hasNext(); partCount++) {
      ReplicaSetComparison comparison = comparisons.next();
      List<Difference> differences = comparison.getDifferences();
      keyCount += differences.size();
      differences.forEach(difference -> partitions.add(difference.partition()));
      differences.stream().limit(MAX_EXAMPLES - examples.size()).forEach(examples::add);
      isComplete &= comparison.isComplete();
      if (System.nanoTime() - reportNanos > REPORT_INTERVAL_NANOS) {
        reportNanos = System.nanoTime();
        progress.accept("compared %d of %d parts of the ring".formatted(partCount, parts.size()));
      }
    }
    Map<Member, String> failures =
        new TreeMap<>(Comparator.comparing(Member::name).thenComparingLong(Member::diskId));
    failures.putAll(queries.getFailures());
    return new Verification(
        topology.ring().getEpoch(), keyCount, partitions, examples, failures, isComplete);
  }

  private static List<Part> splitReplicaSets(List<ReplicaSet> replicaSets) {
    int partsPerSet = Math.ceilDiv(MIN_PART_COUNT, replicaSets.size());
    List<Part> parts = new ArrayList<>();
    for (ReplicaSet set : replicaSets) {
      List<PartitionRange> ranges =
          set.ranges().stream().flatMap(range -> range.split(partsPerSet).stream()).toList();
      ranges.stream()
          .gather(Gatherers.windowFixed(Math.ceilDiv(ranges.size(), partsPerSet)))
          .forEach(partRanges -> parts.add(new Part(set, partRanges)));
    }
    return parts;
  }

  private ReplicaSetComparison comparePart(HomeQueries queries, Part part, KeyedHash keyedHash) {
    var comparison = new ReplicaSetComparison(queries, part.replicaSet(), settleTime, keyedHash);
    try {
      comparison.compareHomes(part.ranges());
      return comparison;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The verification was interrupted", e);
    }
  }
}
