package io.lumen.verify;

import io.lumen.client.AdminClient;
import io.lumen.protocol.KeyedHash;
import io.lumen.ring.Member;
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
  private static final int CONCURRENT_SET_COUNT = 16;
  private static final int MAX_EXAMPLES = 100;
  private static final int MAX_ATTEMPTS = 3;
  private static final long REPORT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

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
    List<ReplicaSet> replicaSets = topology.ring().getReplicaSets();
    KeyedHash keyedHash = KeyedHash.create(new SecureRandom());
    Iterator<ReplicaSetComparison> comparisons =
        replicaSets.stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_SET_COUNT, set -> compareSet(queries, set, keyedHash)))
            .iterator();
    long keyCount = 0;
    SortedSet<Integer> partitions = new TreeSet<>();
    List<Difference> examples = new ArrayList<>();
    boolean isComplete = true;
    long reportNanos = System.nanoTime();
    for (int setCount = 1; comparisons.hasNext(); setCount++) {
      ReplicaSetComparison comparison = comparisons.next();
      List<Difference> differences = comparison.getDifferences();
      keyCount += differences.size();
      differences.forEach(difference -> partitions.add(difference.partition()));
      differences.stream().limit(MAX_EXAMPLES - examples.size()).forEach(examples::add);
      isComplete &= comparison.isComplete();
      if (System.nanoTime() - reportNanos > REPORT_INTERVAL_NANOS) {
        reportNanos = System.nanoTime();
        progress.accept("compared %d of %d replica sets".formatted(setCount, replicaSets.size()));
      }
    }
    Map<Member, String> failures =
        new TreeMap<>(Comparator.comparing(Member::name).thenComparingLong(Member::diskId));
    failures.putAll(queries.getFailures());
    return new Verification(
        topology.ring().getEpoch(), keyCount, partitions, examples, failures, isComplete);
  }

  private ReplicaSetComparison compareSet(
      HomeQueries queries, ReplicaSet replicaSet, KeyedHash keyedHash) {
    var comparison = new ReplicaSetComparison(queries, replicaSet, settleTime, keyedHash);
    try {
      comparison.compareHomes();
      return comparison;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The verification was interrupted", e);
    }
  }
}
