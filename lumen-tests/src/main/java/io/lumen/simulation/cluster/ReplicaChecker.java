package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeState;
import io.lumen.peer.NodeContext;
import io.lumen.peer.VotingState;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.simulation.cluster.CapacityObserver.Shortage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks P5, P7, P8 and P9 on the tables of the running nodes, without sending any request. */
public final class ReplicaChecker implements NodeListener {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(500);
  private static final long CONVERGENCE_TIMEOUT_NANOS = MINUTES.toNanos(10);

  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, Sample> samples = new HashMap<>();
  private final Map<SimulatedNode, CheckedVotes> checkedVotes = new HashMap<>();
  private final Map<SimulatedNode, Long> verdictCounts = new HashMap<>();
  private final Set<Omission> omissions = new HashSet<>();

  /** A record that {@code run} lacked while it caught up on a full disk, until its repair. */
  private record Omission(SimulatedNode.Run run, Meter meter) {}

  private record Sample(SimulatedNode.Run run, int epoch, StoreContent content) {}

  /** The replica sets of one node's ring on which it is known to vote rightly. */
  private record CheckedVotes(Ring ring, BitSet setIndexes) {}

  ReplicaChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Checks P9 in the very task in which a node begins to vote as an old home. */
  @Override
  public void onTask(SimulatedNode node) {
    NodeContext context = node.getContext();
    Ring ring = context.currentRing.getRing();
    if (ring == null) {
      return;
    }
    CheckedVotes checked = checkedVotes.get(node);
    if (checked == null || !checked.ring().equals(ring)) {
      checked = new CheckedVotes(ring, new BitSet());
      checkedVotes.put(node, checked);
      // If the node gets a partition again, the copy of that ring change must omit nothing.
      omissions.removeIf(
          it ->
              it.run().equals(node.getRun())
                  && ring.getReplicaSet(it.meter().partition).findHome(node.getDiskId()) < 0);
    }
    for (ReplicaSet set : context.currentRing.getOwnSets()) {
      if (!checked.setIndexes().get(set.index()) && node.getNode().getVotingState().isVoting(set)) {
        checked.setIndexes().set(set.index());
        checkCaughtUp(node, ring, set);
      } else if (!checked.setIndexes().get(set.index()) && hasCaughtUpAtOneEnd(node, set)) {
        cluster.incrementCounter("tasks during half-complete catch-ups");
      }
    }
  }

  /** Returns whether only one of the first and the last partition of {@code set} is caught up. */
  private static boolean hasCaughtUpAtOneEnd(SimulatedNode node, ReplicaSet set) {
    VotingState voting = node.getNode().getVotingState();
    return voting.isCaughtUp(selectPartition(set, set.ranges().getFirst().first()))
        != voting.isCaughtUp(selectPartition(set, set.ranges().getLast().last()));
  }

  private static ReplicaSet selectPartition(ReplicaSet set, int partition) {
    List<PartitionRange> ranges = List.of(new PartitionRange(partition, partition));
    return new ReplicaSet(set.index(), set.homes(), set.newHomeMask(), set.fence(), ranges);
  }

  /** A catch-up asks the third home for the version of each record that it omits. */
  @Override
  public void onRequest(SimulatedNode node, long senderDiskId, Frame request) {
    if (request.type() != FrameType.INSPECT) {
      return;
    }
    for (SimulatedNode sender : cluster.getRunningNodes()) {
      if (sender.getDiskId() == senderDiskId && hasLackedCapacity(sender)) {
        RecordBatch versions = new RecordBatch().wrapVersions(request.body());
        for (int index = 0; index < versions.getCount(); index++) {
          Meter meter =
              cluster
                  .getMeters()
                  .find(Records.copyKey(versions.getBuffer(), versions.getOffset(index)));
          if (meter != null) {
            omissions.add(new Omission(sender.getRun(), meter));
          }
        }
      }
    }
  }

  /** The disk may have space again before the node votes, while a pull or a witness is awaited. */
  private boolean hasLackedCapacity(SimulatedNode node) {
    return Stream.of(Shortage.TABLE_MEMORY, Shortage.DISK_SPACE)
        .anyMatch(it -> cluster.getCapacity().hadShortageSince(node, it, node.getRun().startNanos));
  }

  /** Returns whether a full node may have omitted records without asking a third home. */
  private boolean isFullBesideDownHome(SimulatedNode node, ReplicaSet set) {
    return hasLackedCapacity(node)
        && set.homes().stream()
            .filter(home -> home.diskId() != node.getDiskId())
            .anyMatch(
                home ->
                    cluster.getSavedValues().wasDownSince(home.diskId(), node.getRun().startNanos));
  }

  private void checkCaughtUp(SimulatedNode node, Ring ring, ReplicaSet set) {
    if (!ReplicaSet.isOldHome(set.findHome(node.getDiskId()))) {
      return;
    }
    StoreContent content = inspect(node);
    for (Meter meter : cluster.getMeters().getAll()) {
      // Under an outdated ring, the epoch fence is what keeps a vote from counting.
      if (ring.getReplicaSetIndex(meter.partition) == set.index()
          && !cluster
              .getRings()
              .getLatest()
              .hasChanged(new PartitionRange(meter.partition, meter.partition), ring.getEpoch())) {
        KeyVersion required = meter.getAcknowledgedVersionBefore(node.getRun().startNanos);
        var omission = new Omission(node.getRun(), meter);
        if (!required.isAbove(content.getVersion(meter))) {
          omissions.remove(omission);
        } else if (omissions.contains(omission) || isFullBesideDownHome(node, set)) {
          cluster.incrementCounter("records omitted by full nodes");
          omissions.add(omission);
          // Every quorum with this node includes one of the two other homes.
          cluster.getDurability().checkOtherHomes(node, meter, required);
          continue;
        }
        Invariant.P9.check(
            !required.isAbove(content.getVersion(meter)),
            "%s votes with %s#%s, but %s was acknowledged before it started",
            node,
            meter,
            content.getVersion(meter),
            required);
      }
    }
  }

  /** Checks P5, P7 and the watermarks periodically from now on. */
  public void startSampling() {
    boolean hasNewVerdict = false;
    for (SimulatedNode node : cluster.getRunningNodes()) {
      checkMonotonicity(node);
      Long count = node.getNode().getMembership().getDownVerdictCount();
      hasNewVerdict |= !count.equals(verdictCounts.put(node, count)) && isAccusingLiveNode(node);
    }
    Map<SimulatedNode, StoreContent> contents = new LinkedHashMap<>();
    cluster
        .getRunningNodes()
        .forEach(node -> contents.put(node, Objects.requireNonNull(samples.get(node)).content()));
    WatermarkChecker.checkWatermarks(contents, cluster.getMeters().getAll());
    if (hasNewVerdict) {
      cluster.getDurability().checkAll(Invariant.P7, "after a DOWN verdict on a running node");
    }
    cluster.getSimulation().schedule(SAMPLE_NANOS, this::startSampling);
  }

  private boolean isAccusingLiveNode(SimulatedNode observer) {
    MembershipView view = observer.getNode().getMembership().getView();
    return cluster.getRunningNodes().stream()
        .map(node -> view.find(node.getDiskId()))
        .anyMatch(info -> info != null && info.state() == NodeState.DOWN);
  }

  /** A table may lose a version only by a crash, or when its node stops being a home. */
  private void checkMonotonicity(SimulatedNode node) {
    var sample = new Sample(node.getRun(), node.getContext().currentRing.getEpoch(), inspect(node));
    Sample previous = samples.put(node, sample);
    checkReceiveTimes(node, sample.content());
    if (previous != null && previous.content().diskId() != node.getDiskId()) {
      Invariant.P2.check(
          cluster.getDurability().wasLost(previous.content().diskId()),
          "%s has given up an undamaged disk",
          node);
    }
    if (previous == null || !previous.run().equals(sample.run())) {
      return;
    }
    for (Meter meter : cluster.getMeters().getAll()) {
      KeyVersion before = previous.content().getVersion(meter);
      KeyVersion after = sample.content().getVersion(meter);
      if (before.isAbove(after)) {
        long diskId = previous.content().diskId();
        boolean hasLeft =
            cluster.getRings().getRingsFrom(previous.epoch()).stream()
                .anyMatch(ring -> ring.getReplicaSet(meter.partition).findHome(diskId) < 0);
        Invariant.P5.check(hasLeft, "%s went from %s#%s to %s", node, meter, before, after);
      }
    }
  }

  /** A duplicate during a ring change must not renew the receive time on a new home. */
  private void checkReceiveTimes(SimulatedNode node, StoreContent content) {
    for (Meter meter : cluster.getMeters().getAll()) {
      Meter.ReplicatedVersion replicated = meter.replicatedVersion;
      if (replicated != null
          && replicated.version().equals(content.versions().get(meter))
          && cluster.getHomes(meter).stream().anyMatch(it -> it.diskId() == content.diskId())) {
        long receiveTime = content.receiveTimes().getOrDefault(meter, 0L);
        Invariant.LIFE_CYCLE.check(
            receiveTime <= replicated.maxReceiveTime(),
            "%s holds %s with receiveTime=%d, but all earlier homes had it by %d",
            node,
            replicated.version(),
            receiveTime,
            replicated.maxReceiveTime());
      }
    }
  }

  /** Runs until the three homes of every meter hold the same version, and checks P8. */
  public void waitUntilConverged() {
    long deadlineNanos = cluster.getSimulation().getNanos() + CONVERGENCE_TIMEOUT_NANOS;
    for (String difference = findDifference(); difference != null; difference = findDifference()) {
      Invariant.P8.check(cluster.getSimulation().getNanos() < deadlineNanos, "%s", difference);
      cluster.getSimulation().runFor(SECONDS.toNanos(1));
    }
  }

  /** Checks that every home holds the highest version that was created for each of the meters. */
  void checkLastVersions(Invariant invariant, List<Meter> meters) {
    Map<SimulatedNode, StoreContent> contents = new HashMap<>();
    for (Meter meter : meters) {
      for (Member home : cluster.getHomes(meter)) {
        KeyVersion stored =
            contents.computeIfAbsent(cluster.getNode(home), this::inspect).getVersion(meter);
        invariant.check(
            stored.equals(meter.getLastVersion()),
            "%s holds %s#%s instead of %s",
            home,
            meter,
            stored,
            meter.getLastVersion());
      }
    }
  }

  /** Checks the values that two homes hold. */
  void checkSavedValues() {
    SavedValueChecker checker = cluster.getSavedValues();
    Map<SimulatedNode, StoreContent> contents = new HashMap<>();
    for (Meter meter : cluster.getMeters().getAll()) {
      List<Version> values =
          cluster.getHomes(meter).stream()
              .map(home -> contents.computeIfAbsent(cluster.getNode(home), this::inspect))
              .map(content -> content.versions().get(meter))
              .filter(Objects::nonNull)
              .toList();
      for (Version value : values) {
        if (Collections.frequency(values, value) >= ReplicaSet.QUORUM_SIZE) {
          checker.recordWinner(value);
        }
      }
    }
  }

  /** Describes a meter whose homes differ, or returns null. */
  public @Nullable String findDifference() {
    Map<SimulatedNode, StoreContent> contents = new HashMap<>();
    for (Meter meter : cluster.getMeters().getAll()) {
      List<@Nullable Version> versions = new ArrayList<>();
      for (Member home : cluster.getHomes(meter)) {
        StoreContent content = contents.computeIfAbsent(cluster.getNode(home), this::inspect);
        versions.add(content.versions().get(meter));
      }
      if (versions.stream().distinct().count() > 1 && !isPermanentTie(versions)) {
        return "%s hold %s".formatted(cluster.getHomes(meter), versions);
      }
    }
    return null;
  }

  /** Returns whether the homes hold one version, as a marker or as values of which no two agree. */
  private static boolean isPermanentTie(List<@Nullable Version> versions) {
    List<Version> stored = versions.stream().filter(Objects::nonNull).toList();
    List<Version> values = stored.stream().filter(it -> !it.isConflictMarker).toList();
    return stored.size() == versions.size()
        && stored.stream().map(it -> it.keyVersion).distinct().count() == 1
        && values.size() < stored.size()
        && values.stream().distinct().count() == values.size();
  }

  /** Returns the sequence in the node's table, durable or not, or -1. */
  public long getSequence(SimulatedNode node, Meter meter) {
    return inspect(node).getVersion(meter).sequence();
  }

  private StoreContent inspect(SimulatedNode node) {
    return cluster.getMeters().inspect(node.getNode().getStore());
  }
}
