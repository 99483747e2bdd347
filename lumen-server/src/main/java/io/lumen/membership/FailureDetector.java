package io.lumen.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.Message.Heartbeat;
import io.lumen.membership.Message.ProbeReport;
import io.lumen.membership.Message.ProbeRequest;
import io.lumen.membership.NodeRecord.Status;
import io.lumen.network.Address;
import io.lumen.protocol.Versions;
import io.lumen.ring.Ring;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges heartbeats with a few nodes, probes those that fall silent, and reaches verdicts.
 *
 * <p>Invariant: a DOWN verdict needs this node's own evidence, the same from a helper in another
 * rack, and no helper that contradicts it. Only a node that hears no other rack decides alone, and
 * then only about a closed port or a node outside the ring. A helper never recruits other helpers,
 * so one silent node involves a bounded number of others.
 */
final class FailureDetector {
  /** At TRACE, logs every heartbeat arrival; lumen-experiments fits phi to such traces. */
  private static final Logger TRACE_LOG = LoggerFactory.getLogger("io.lumen.heartbeats");

  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** How long a request for heartbeats, or for help, lasts unless it is repeated. */
  private static final long LEASE_NANOS = SECONDS.toNanos(5);

  private final MembershipConfig config;
  private final ObserverClock clock;
  private final NodeTable table;
  private final LocalNode localNode;
  private final Outbox outbox;
  private final KernelProbe kernelProbe;
  private final Surveyor surveyor;
  private final Consumer<NodeRecord> verdictConsumer;
  private final Map<Peer, Observation> observations = new LinkedHashMap<>();
  private final Map<Peer, Long> subscriberExpiryNanos = new LinkedHashMap<>();
  private long selectedTopologyVersion = -1;
  private int selectedEpoch;

  FailureDetector(
      MembershipConfig config,
      ObserverClock clock,
      NodeTable table,
      LocalNode localNode,
      Outbox outbox,
      KernelProbe kernelProbe,
      Surveyor surveyor,
      Consumer<NodeRecord> verdictConsumer) {
    this.config = config;
    this.clock = clock;
    this.table = table;
    this.localNode = localNode;
    this.outbox = outbox;
    this.kernelProbe = kernelProbe;
    this.surveyor = surveyor;
    this.verdictConsumer = verdictConsumer;
  }

  void onTick(LoadReport load) {
    long nowNanos = clock.getNanos();
    updateSubjects(nowNanos);
    sendHeartbeats(load, true);
    for (Observation observation : observations.values()) {
      if (observation.isAssigned) {
        evaluate(observation);
        if (observation.isSuspect(nowNanos) && !observation.peer.record.isDown()) {
          probeKernel(observation, () -> onOwnProbeResult(observation));
          askHelpers(observation);
        }
      }
    }
  }

  /** Sends a heartbeat, and with it this node's record, to every subject and subscriber. */
  void sendHeartbeats(LoadReport load, boolean isPeriodic) {
    observations.keySet().forEach(peer -> sendHeartbeat(peer, isPeriodic, true, load));
    for (Peer subscriber : subscriberExpiryNanos.keySet()) {
      if (!observations.containsKey(subscriber)) {
        sendHeartbeat(subscriber, isPeriodic, false, load);
      }
    }
  }

  /** Handles the arrival of any datagram, before its message. */
  void onDatagram(Peer sender, Address senderAddress) {
    long nowNanos = clock.getNanos();
    for (Observation observation : observations.values()) {
      if (observation.peer == sender) {
        observation.recordDatagram(nowNanos);
      } else if (observation.peer.record.address().equals(senderAddress)) {
        observation.recordAddressReuse();
      }
    }
  }

  void onHeartbeat(Peer sender, Heartbeat heartbeat) {
    long nowNanos = clock.getNanos();
    Observation observation = observations.get(sender);
    if (observation != null) {
      if (TRACE_LOG.isTraceEnabled() && heartbeat.isPeriodic()) {
        TRACE_LOG.trace(
            "heartbeat sender={} clockNanos={} observerNanos={}",
            sender.record.name(),
            clock.getLastReadingNanos(),
            nowNanos);
      }
      observation.recordHeartbeat(heartbeat, nowNanos);
      evaluate(observation);
    }
    if (heartbeat.isSubscribing()
        && subscriberExpiryNanos.put(sender, nowNanos + LEASE_NANOS) == null) {
      sendImmediateHeartbeat(sender, false);
    }
  }

  /** Handles a higher incarnation, which shows that the node was alive a moment ago. */
  void onNewIncarnation(Peer peer) {
    Observation observation = observations.get(peer);
    if (observation != null) {
      observation.restartSilence(clock.getNanos());
    }
  }

  boolean isHeard(Peer peer) {
    Observation observation = observations.get(peer);
    return observation != null && observation.getEvidence(clock.getNanos()) == Evidence.HEARD;
  }

  void onProbeRequest(Peer requester, ProbeRequest request) {
    Peer subject = table.find(request.subjectDiskId());
    if (subject == null || request.subjectDiskId() == localNode.getRecord().diskId()) {
      return;
    }
    if (subject.record.isDown()) {
      outbox.sendRecords(
          getAddresses(List.of(requester)), Message.Origin.SYNC, List.of(subject.record), 1);
      return;
    }
    if (!observations.containsKey(subject)) {
      sendImmediateHeartbeat(subject, true);
    }
    Observation observation = startObservation(subject);
    observation.leaseExpiryNanos = clock.getNanos() + LEASE_NANOS;
    Runnable sendReport =
        () ->
            outbox.send(
                requester.record.address(),
                new ProbeReport(
                    request.subjectDiskId(),
                    observation.getEvidence(clock.getNanos()),
                    findRecentVoteCount(subject)));
    sendReport.run();
    if (!isHeard(subject)) {
      probeKernel(observation, sendReport);
    }
  }

  private VoteReport.@Nullable Count findRecentVoteCount(Peer subject) {
    Ring ring = localNode.getState().ring();
    return ring != null
            && ring.getFeatureLevel() >= Versions.LEVEL_5
            && clock.getLastReadingNanos() - subject.voteCountNanos < getVoteCountLifetimeNanos()
        ? subject.heartbeatVoteCount
        : null;
  }

  private long getVoteCountLifetimeNanos() {
    return 2 * config.heartbeatIntervalNanos();
  }

  void onProbeReport(Peer helper, ProbeReport report) {
    Observation observation = findObservation(report.subjectDiskId());
    if (observation != null) {
      observation.recordReport(helper.record, report.evidence(), clock.getNanos());
      if (report.voteCount() != null) {
        long nowNanos = clock.getLastReadingNanos();
        observation.peer.mergeVoteCount(
            report.voteCount(), nowNanos, nowNanos + getVoteCountLifetimeNanos());
      }
      evaluate(observation);
    }
  }

  private @Nullable Observation findObservation(long diskId) {
    Peer peer = table.find(diskId);
    return peer == null ? null : observations.get(peer);
  }

  private Observation startObservation(Peer peer) {
    return observations.computeIfAbsent(peer, _ -> new Observation(config, peer, clock.getNanos()));
  }

  private void updateSubjects(long nowNanos) {
    int epoch = localNode.getState().getEpoch();
    if (selectedTopologyVersion != table.getTopologyVersion() || selectedEpoch != epoch) {
      selectedTopologyVersion = table.getTopologyVersion();
      selectedEpoch = epoch;
      Set<Peer> subjects = SubjectSelector.selectSubjects(table, localNode);
      subjects.forEach(this::startObservation);
      for (Observation observation : observations.values()) {
        observation.isAssigned = subjects.contains(observation.peer);
        if (!observation.isAssigned) {
          observation.peer.phi = Double.NaN;
          table.setAssessment(observation.peer, null);
        }
      }
    }
    observations
        .values()
        .removeIf(
            observation -> !observation.isAssigned && observation.leaseExpiryNanos <= nowNanos);
    subscriberExpiryNanos.values().removeIf(expiryNanos -> expiryNanos <= nowNanos);
  }

  private void evaluate(Observation observation) {
    if (!observation.isAssigned) {
      return;
    }
    long nowNanos = clock.getNanos();
    Peer peer = observation.peer;
    peer.phi = observation.computePhi(nowNanos);
    table.setAssessment(peer, observation.assess(nowNanos));
    if (peer.record.isDown() || !observation.isSuspect(nowNanos)) {
      return;
    }
    NodeRecord self = localNode.getRecord();
    boolean canDecideAlone =
        (observation.getEvidence(nowNanos) == Evidence.REFUSED
                || !localNode.isRingMember(peer.record.diskId()))
            && selectHelpers().stream()
                .allMatch(helper -> helper.record.rack().equals(self.rack()));
    Status verdict = observation.findVerdict(self.rack(), !canDecideAlone, nowNanos);
    if (verdict != null) {
      verdictConsumer.accept(
          peer.record.withStatus(peer.record.incarnation(), verdict, self.diskId()));
    }
  }

  private void onOwnProbeResult(Observation observation) {
    evaluate(observation);
    if (observation.getEvidence(clock.getNanos()) == Evidence.REFUSED) {
      askHelpers(observation);
    }
  }

  private void probeKernel(Observation observation, Runnable callback) {
    long startNanos = clock.getNanos();
    NodeRecord record = observation.peer.record;
    if (observation.isProbing
        || startNanos < observation.nextProbeNanos
        || record.isPlaceholder()) {
      return;
    }
    observation.isProbing = true;
    observation.nextProbeNanos = startNanos + PROBE_INTERVAL_NANOS;
    kernelProbe.probe(
        record.address(),
        PROBE_INTERVAL_NANOS,
        result -> {
          observation.isProbing = false;
          observation.recordProbe(result, startNanos, clock.getNanos());
          callback.run();
        });
  }

  /** Asks for second opinions, unless the subject is merely paused or its kernel may yet say so. */
  private void askHelpers(Observation observation) {
    if (observation.needsHelpers(clock.getNanos()) && !observation.peer.record.isDown()) {
      outbox.send(
          getAddresses(selectHelpers()), new ProbeRequest(observation.peer.record.diskId()));
    }
  }

  /** Returns one responsive subject per rack. The choice is stable, as helpers time the silence. */
  private Collection<Peer> selectHelpers() {
    Map<String, Peer> helpersByRack = new LinkedHashMap<>();
    for (Observation observation : observations.values()) {
      Peer peer = observation.peer;
      if (observation.isAssigned && !peer.record.isDown() && isHeard(peer)) {
        helpersByRack.putIfAbsent(peer.record.rack(), peer);
      }
    }
    return helpersByRack.values();
  }

  private void sendImmediateHeartbeat(Peer peer, boolean isSubscribing) {
    sendHeartbeat(peer, false, isSubscribing, localNode.readLoad());
  }

  private void sendHeartbeat(
      Peer peer, boolean isPeriodic, boolean isSubscribing, LoadReport load) {
    outbox.send(
        peer.record.address(),
        new Heartbeat(
            isPeriodic,
            isSubscribing,
            load,
            localNode.readCopies(peer),
            surveyor.getLatestTotals(),
            table.getViewDigest(),
            localNode.readVoteCount(),
            localNode.getDeleteEpoch()));
  }

  private static List<Address> getAddresses(Collection<Peer> peers) {
    return peers.stream().map(peer -> peer.record.address()).toList();
  }
}
