package io.lumen.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.Message.Heartbeat;
import io.lumen.membership.Message.LeaseGrant;
import io.lumen.membership.Message.LeaseRequest;
import io.lumen.membership.Message.Origin;
import io.lumen.membership.Message.ProbeReport;
import io.lumen.membership.Message.ProbeRequest;
import io.lumen.membership.Message.ReportAnswer;
import io.lumen.membership.Message.ReportRequest;
import io.lumen.membership.Message.SyncRequest;
import io.lumen.membership.Message.Update;
import io.lumen.membership.Message.WrongCluster;
import io.lumen.membership.NodeRecord.Status;
import io.lumen.network.Address;
import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's gossip membership and failure detection; docs/internals/failure-detection.md describes
 * both.
 *
 * <p>{@link #start}, {@link #onDatagram} and {@link #requestLease} run on the heartbeat thread,
 * which owns all state. The other public methods are thread-safe.
 *
 * <p>Invariant: a datagram of another cluster changes nothing. A node without a ring adopts one
 * cluster ID (see {@link ClusterSelector}) before it merges anything of that cluster, so it cannot
 * bridge two clusters.
 */
public final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final long LOG_INTERVAL_NANOS = SECONDS.toNanos(10);

  private final MembershipConfig config;
  private final Scheduler scheduler;
  private final MembershipListener listener;
  private final ObserverClock clock;
  private final PauseLog pauseLog;
  private final LocalNode localNode;
  private final NodeTable table;
  private final ClusterSelector clusterSelector;
  private final Outbox outbox;
  private final AntiEntropy antiEntropy;
  private final RecordMerger merger;
  private final Surveyor surveyor;
  private final FailureDetector detector;
  private final RateLimiter epochLimiter;
  private final RateLimiter wrongClusterLogLimiter;
  private final RateLimiter malformedLogLimiter;
  private final RateLimiter versionLogLimiter;
  private final AtomicLong receivedByteCount = new AtomicLong();
  private int highestNotifiedEpoch;
  private long retentionEndNanos;

  /**
   * Creates the membership of one node, which sends nothing until it is started.
   *
   * @throws IllegalArgumentException if {@code name}, {@code rack} or the host is empty, too long
   *     or has control characters
   */
  public Membership(
      MembershipConfig config,
      String name,
      String rack,
      Address address,
      List<Address> seeds,
      LocalState initial,
      Scheduler heartbeatLoop,
      DatagramSender sender,
      KernelProbe probe,
      LocalHealth health,
      MembershipListener listener,
      RandomGenerator random) {
    this.config = config;
    this.scheduler = heartbeatLoop;
    this.listener = listener;
    retentionEndNanos = scheduler.getNanos();
    clock = new ObserverClock(config, scheduler);
    pauseLog = new PauseLog(config, scheduler);
    localNode = new LocalNode(config, health, name, rack, address, initial);
    table = new NodeTable(scheduler, listener);
    clusterSelector = new ClusterSelector(scheduler, table, address, seeds);
    outbox = new Outbox(localNode, sender);
    antiEntropy = new AntiEntropy(table, localNode, outbox, random);
    antiEntropy.addSeeds(seeds);
    surveyor = new Surveyor(config, scheduler, table, localNode, outbox, listener);
    detector =
        new FailureDetector(
            config, clock, table, localNode, outbox, probe, surveyor, this::onVerdict);
    RumorSpreader rumors = new RumorSpreader(config, scheduler, table, localNode, outbox, random);
    merger = new RecordMerger(config, scheduler, table, localNode, outbox, rumors, detector);
    epochLimiter = new RateLimiter(scheduler, 2 * config.heartbeatIntervalNanos());
    wrongClusterLogLimiter = new RateLimiter(scheduler, LOG_INTERVAL_NANOS);
    malformedLogLimiter = new RateLimiter(scheduler, LOG_INTERVAL_NANOS);
    versionLogLimiter = new RateLimiter(scheduler, LOG_INTERVAL_NANOS);
    table.put(localNode.getRecord());
    applyRing();
    table.publishView();
  }

  public void start() {
    clusterSelector.start();
    pauseLog.start();
    runTick();
    scheduler.repeat(config.heartbeatIntervalNanos(), this::runTick);
  }

  /** Handles a datagram. The buffer is not used after this call. */
  public void onDatagram(Address source, ByteBuffer buffer) {
    receivedByteCount.addAndGet(buffer.remaining());
    Peer sender = receiveDatagram(source, buffer, outbox);
    if (sender != null) {
      sender.udpDatagramCount.incrementAndGet();
    }
  }

  /** Handles a datagram that came over TCP. The caller must not change the buffer afterwards. */
  public void onTunneledDatagram(ByteBuffer buffer) {
    receivedByteCount.addAndGet(buffer.remaining());
    scheduler.execute(() -> receiveDatagram(NodeInfo.UNKNOWN_ADDRESS, buffer, outbox));
  }

  /**
   * Passes {@code sender} a request for each of a few seeds, on the heartbeat thread, while this
   * node has no ring or lacks the address of a member.
   */
  public void createSeedRequests(DatagramSender sender) {
    scheduler.execute(() -> antiEntropy.requestMissingRecords(new Outbox(localNode, sender)));
  }

  /**
   * Handles a request of {@link #createSeedRequests}, or a datagram of its answer. On the heartbeat
   * thread, it passes the datagrams that answer a request to {@code sender}, and then runs {@code
   * onHandled}. These bytes are not counted, because they do not show that heartbeats arrive.
   */
  public void onSeedDatagram(ByteBuffer buffer, DatagramSender sender, Runnable onHandled) {
    scheduler.execute(
        () -> {
          receiveDatagram(NodeInfo.UNKNOWN_ADDRESS, buffer, new Outbox(localNode, sender));
          onHandled.run();
        });
  }

  /**
   * Returns the sender, or null if the datagram was dropped. {@code syncOutbox} gets the answer to
   * a {@link SyncRequest} or a {@link LeaseRequest}.
   */
  private @Nullable Peer receiveDatagram(Address source, ByteBuffer buffer, Outbox syncOutbox) {
    Datagram datagram;
    try {
      if (!admitVersions(source, buffer)) {
        return null;
      }
      datagram = Datagram.decode(buffer);
    } catch (ProtocolException e) {
      if (malformedLogLimiter.tryAcquire()) {
        LOG.warn("Dropped a malformed datagram from {}: {}", source, e.getMessage());
      }
      return null;
    }
    if (!admitCluster(source, datagram)) {
      return null;
    }
    if (datagram.sender().diskId() == localNode.getRecord().diskId()) {
      clusterSelector.onOwnDatagram();
      return null;
    }
    clusterSelector.onPeerDatagram(datagram);
    return handleDatagram(datagram, syncOutbox);
  }

  /**
   * Gossips the new state. When the disk ID changes, call this after {@link
   * LocalHealth#getDurableCommit} has stopped returning the old disk's counter.
   */
  public void updateLocalState(LocalState state) {
    localNode.requestState(state);
    scheduler.execute(this::applyLocalState);
  }

  /** Adds addresses to try whenever no live node has them. */
  public void addSeeds(List<Address> addresses) {
    List<Address> copy = List.copyOf(addresses);
    scheduler.execute(() -> antiEntropy.addSeeds(copy));
  }

  /** Declares this node DOWN for the rest of its run, so that peers route away from it at once. */
  public void announceShutdown() {
    scheduler.execute(
        () -> {
          localNode.setStatus(Status.STOPPED);
          merger.publishLocalRecord();
          detector.sendHeartbeats(localNode.readLoad(), false);
        });
  }

  /** Returns the ID of a cluster that this node heard of while it had none, or 0. */
  public long getGossipedClusterId() {
    return clusterSelector.getGossipedClusterId();
  }

  /** Returns the highest ring epoch in which a node is known to have stored a delete, or 0. */
  public int getDeleteEpoch() {
    return localNode.getDeleteEpoch();
  }

  public void raiseDeleteEpoch(int epoch) {
    localNode.raiseDeleteEpoch(epoch);
  }

  public LocalProblems getLocalProblems() {
    return localNode.getProblems();
  }

  public PauseReport createPauseReport() {
    return pauseLog.createReport();
  }

  public MembershipView getView() {
    return table.getView();
  }

  /**
   * Returns phi as of the last heartbeat or tick, or NaN if this node does not observe that one.
   */
  public double getPhi(long diskId) {
    Peer peer = table.find(diskId);
    return peer == null ? Double.NaN : peer.phi;
  }

  /** Returns the highest durable commit in a direct datagram from that run, or 0. */
  public long getWitnessedCommit(long diskId, long runId) {
    Peer peer = table.find(diskId);
    return peer == null ? 0 : peer.getWitnessedCommit(runId);
  }

  /**
   * Returns the highest durable commit in a direct datagram from any run but that one, or 0. A run
   * that appeared after that one had voted counts only once it has voted too.
   */
  public long getHighestCommitOfOtherRuns(long diskId, long runId) {
    Peer peer = table.find(diskId);
    return peer == null ? 0 : peer.getHighestCommitOfOtherRuns(runId);
  }

  /** Returns the copy counts as of that peer's last heartbeat, or null if it has sent none. */
  public @Nullable CopyComparison findCopyComparison(long diskId) {
    Peer peer = table.find(diskId);
    return peer == null ? null : peer.copyComparison;
  }

  /** Returns the vote count in that peer's heartbeats, or null if it has sent none. */
  public @Nullable VoteReport findVoteReport(long diskId) {
    Peer peer = table.find(diskId);
    return peer == null ? null : peer.voteReport;
  }

  /** Returns how many datagrams have arrived from that peer by UDP. */
  public long getUdpDatagramCount(long diskId) {
    Peer peer = table.find(diskId);
    return peer == null ? 0 : peer.udpDatagramCount.get();
  }

  /**
   * Asks every live node for its report, and calls back on the heartbeat thread. The previous
   * survey must have ended.
   */
  public void startSurvey(Consumer<Survey> callback) {
    scheduler.execute(() -> surveyor.startSurvey(callback));
  }

  /** Asks these nodes for {@link MembershipListener#onLeaseGranted}, on the heartbeat thread. */
  public void requestLease(List<Address> addresses, long requestId) {
    outbox.send(addresses, new LeaseRequest(requestId));
  }

  /** The same through {@code sender}, which passes the answers to {@link #onSeedDatagram}. */
  public void requestLease(List<Address> addresses, long requestId, DatagramSender sender) {
    new Outbox(localNode, sender).send(addresses, new LeaseRequest(requestId));
  }

  /** Returns the totals of the latest survey that this node has heard of, whoever ran it. */
  public ClusterTotals getTotals() {
    return surveyor.getLatestTotals().totals();
  }

  /** Returns how long ago {@link #getTotals} arrived at this node. */
  public long getTotalsAgeNanos() {
    return surveyor.getTotalsAgeNanos();
  }

  /** Returns how many times this node saw a peer become DOWN. */
  public long getDownVerdictCount() {
    return table.getDownVerdictCount();
  }

  /** Returns the payload bytes of all datagrams sent. */
  public long getSentByteCount() {
    return outbox.getSentByteCount();
  }

  /** Returns the payload bytes of all datagrams received. */
  public long getReceivedByteCount() {
    return receivedByteCount.get();
  }

  private void runTick() {
    pauseLog.recordHeartbeat();
    LoadReport load = localNode.readLoad();
    NodeRecord previous = localNode.getRecord();
    localNode.assessLoad(load, clock.getNanos());
    if (!localNode.getRecord().equals(previous)) {
      merger.publishLocalRecord();
    }
    forgetDownNonMembers();
    detector.onTick(load);
    antiEntropy.onTick();
  }

  /** Only a stable ring can record an absent joiner, so the proposers get time after a change. */
  private void forgetDownNonMembers() {
    long nowNanos = scheduler.getNanos();
    Ring ring = localNode.getState().ring();
    if (ring != null && !ring.isStable()) {
      retentionEndNanos = nowNanos + config.forgetAfterNanos() / 2;
    }
    if (nowNanos - retentionEndNanos >= 0) {
      table.forgetDownPeers(
          nowNanos - config.forgetAfterNanos(),
          peer -> !localNode.isRingMember(peer.record.diskId()) && !isLocal(peer));
    }
  }

  private boolean admitVersions(Address source, ByteBuffer buffer) {
    Versions versions = Datagram.decodeVersions(new ByteSource(buffer));
    if (Versions.CURRENT.isCompatibleWith(versions)) {
      return true;
    }
    // The reply lets the sender log the mismatch too, and is itself never answered.
    // A datagram of protocol 1 has no magic number, so its sender may not be a node at all.
    if (!versions.equals(Versions.PROTOCOL_1) && buffer.remaining() > Datagram.VERSION_BYTES) {
      outbox.sendVersions(source, Versions.CURRENT);
    }
    if (versionLogLimiter.tryAcquire()) {
      LOG.warn(
          "Ignored the gossip of {}: {}",
          source,
          Versions.CURRENT.describeMismatch("this node", versions, "that node"));
    }
    return false;
  }

  private boolean admitCluster(Address source, Datagram datagram) {
    long ownClusterId = localNode.getClusterId();
    boolean isRejection = datagram.message() instanceof WrongCluster;
    if (ownClusterId == 0 || datagram.clusterId() == 0 || datagram.clusterId() == ownClusterId) {
      if (ownClusterId == 0 && datagram.clusterId() != 0 && !isRejection) {
        if (!clusterSelector.admitClusterId(datagram)) {
          if (wrongClusterLogLimiter.tryAcquire()) {
            LOG.info(
                "Node {} at {} is ignored until a seed has answered: clusterId={}",
                datagram.sender().name(),
                source,
                Long.toHexString(datagram.clusterId()));
          }
          return false;
        }
        localNode.setClusterId(datagram.clusterId());
      }
      return !isRejection;
    }
    if (!isRejection) {
      outbox.send(source, new WrongCluster());
    }
    if (wrongClusterLogLimiter.tryAcquire()) {
      LOG.error(
          "Node {} at {} belongs to another cluster and is ignored: clusterId={}, ownClusterId={}."
              + " Check the seeds and the data directory of {}.",
          datagram.sender().name(),
          source,
          Long.toHexString(datagram.clusterId()),
          Long.toHexString(ownClusterId),
          isRejection ? "this node" : "that node");
    }
    return false;
  }

  private Peer handleDatagram(Datagram datagram, Outbox syncOutbox) {
    NodeRecord record = datagram.sender();
    Peer sender = merger.mergeSender(record);
    sender.witnessCommit(record, datagram.durableCommit());
    // A restarted node that receives nothing cannot refute the record of its earlier run, and its
    // datagrams must not keep that one ALIVE.
    if (sender.record.runId() == record.runId()) {
      detector.onDatagram(sender, record.address());
    }
    switch (datagram.message()) {
      case Heartbeat heartbeat -> {
        sender.copyComparison =
            new CopyComparison(
                record.runId(),
                heartbeat.copies(),
                localNode.readCopies(sender).copyCount(),
                scheduler.getNanos());
        heartbeat
            .voteCount()
            .ifPresent(
                count -> sender.recordVoteCount(record.runId(), count, scheduler.getNanos()));
        localNode.raiseDeleteEpoch(heartbeat.deleteEpoch());
        detector.onHeartbeat(sender, heartbeat);
        surveyor.mergeTotals(heartbeat.totals());
        antiEntropy.onViewDigest(record.address(), heartbeat.viewDigest());
      }
      case Update update -> merger.mergeUpdate(record.address(), update);
      case SyncRequest request -> antiEntropy.answerRequest(record.address(), request, syncOutbox);
      case ProbeRequest request -> detector.onProbeRequest(sender, request);
      case ProbeReport report -> detector.onProbeReport(sender, report);
      case ReportRequest request -> surveyor.onRequest(sender, request);
      case ReportAnswer answer -> surveyor.onAnswer(sender, answer);
      case LeaseRequest request -> {
        // A recovery counts the time for which a lost member has been DOWN.
        if (!sender.record.isDown()) {
          syncOutbox.send(record.address(), new LeaseGrant(request.requestId()));
        }
      }
      case LeaseGrant grant ->
          listener.onLeaseGranted(record.diskId(), datagram.epoch(), grant.requestId());
      case WrongCluster _ -> throw new IllegalStateException("WrongCluster is never admitted");
    }
    boolean isCorrection =
        datagram.message() instanceof Update update && update.origin() == Origin.CORRECTION;
    if (sender.record.supersedes(record) && !isCorrection) {
      (datagram.message() instanceof LeaseRequest ? syncOutbox : outbox)
          .sendCorrection(record.address(), sender.record);
    }
    int epoch = datagram.epoch();
    if (epoch > localNode.getState().getEpoch()
        && (epochLimiter.tryAcquire() || epoch > highestNotifiedEpoch)) {
      highestNotifiedEpoch = Math.max(highestNotifiedEpoch, epoch);
      listener.onNewerEpoch(record.address(), epoch);
    }
    return sender;
  }

  private void onVerdict(NodeRecord verdict) {
    merger.apply(verdict, true);
  }

  private void applyLocalState() {
    NodeRecord previous = localNode.getRecord();
    int previousEpoch = localNode.getState().getEpoch();
    localNode.applyRequestedState();
    if (previous.diskId() != localNode.getRecord().diskId()) {
      merger.retireRecord(previous);
    }
    // Every header carries the epoch, so spreading any record spreads a new epoch too.
    if (!localNode.getRecord().equals(previous)
        || localNode.getState().getEpoch() != previousEpoch) {
      merger.publishLocalRecord();
      applyRing();
    }
  }

  private void applyRing() {
    Ring ring = localNode.getState().ring();
    if (ring == null) {
      return;
    }
    if (localNode.getClusterId() != 0 && localNode.getClusterId() != ring.getClusterId()) {
      // What this node learned under the cluster ID that it had adopted belongs to that cluster.
      List.copyOf(table.getPeers().values()).stream()
          .filter(peer -> !isLocal(peer))
          .forEach(table::remove);
    }
    localNode.setClusterId(ring.getClusterId());
    for (Member member : ring.getMembers()) {
      if (table.find(member.diskId()) == null) {
        table.put(NodeRecord.createPlaceholder(member));
      }
    }
  }

  private boolean isLocal(Peer peer) {
    return peer.record.diskId() == localNode.getRecord().diskId();
  }
}
