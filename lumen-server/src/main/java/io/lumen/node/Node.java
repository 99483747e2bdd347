package io.lumen.node;

import io.lumen.audit.ConnectionAudit;
import io.lumen.cutoff.CutoffReplica;
import io.lumen.health.HealthChecks;
import io.lumen.membership.CopyReport;
import io.lumen.membership.DataPathReport;
import io.lumen.membership.LocalState;
import io.lumen.membership.Membership;
import io.lumen.membership.MembershipListener;
import io.lumen.membership.NodeReport;
import io.lumen.membership.TopologyReport;
import io.lumen.metrics.NodeStatistics;
import io.lumen.network.Address;
import io.lumen.network.ConnectionHandler;
import io.lumen.network.Link;
import io.lumen.network.Network;
import io.lumen.network.Pacer;
import io.lumen.network.Scheduler;
import io.lumen.outage.SharedCounts;
import io.lumen.peer.EpochFence;
import io.lumen.peer.InactiveHomes;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PauseDetector;
import io.lumen.peer.PauseDetector.Pause;
import io.lumen.peer.PeerLinks;
import io.lumen.peer.PeerListener;
import io.lumen.peer.StartupCheck;
import io.lumen.peer.VotingState;
import io.lumen.peer.Witnesses;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.protocol.StopPreparation;
import io.lumen.repair.AntiEntropy;
import io.lumen.repair.CatchUp;
import io.lumen.repair.RepairSource;
import io.lumen.repair.StopPulls;
import io.lumen.replication.ChangeLister;
import io.lumen.replication.ErasureHandler;
import io.lumen.replication.ForwardedRequests;
import io.lumen.replication.KeySummarizer;
import io.lumen.replication.ParallelReplica;
import io.lumen.replication.ReplicaReader;
import io.lumen.replication.ReplicaWriter;
import io.lumen.replication.SilentLister;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.routing.Directory;
import io.lumen.routing.KeyCounter;
import io.lumen.routing.Router;
import io.lumen.routing.RouterConfig;
import io.lumen.routing.RouterEnvironment;
import io.lumen.status.CatchUpProgress;
import io.lumen.status.ClusterMonitor;
import io.lumen.status.StatusSource;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageListener;
import io.lumen.topology.Acceptor;
import io.lumen.topology.CopyChecker;
import io.lumen.topology.CopyProgress;
import io.lumen.topology.Eligibility;
import io.lumen.topology.FeatureSupport;
import io.lumen.topology.RingChanger;
import io.lumen.topology.RingLearner;
import io.lumen.topology.RingLease;
import io.lumen.topology.SuspectRecords;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node: creates its state machines and passes events between them. It does no I/O of its own,
 * so a process and the simulator run the same class. Use it on the event loop only.
 */
public final class Node implements StatusSource {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final long ACTIVITY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PERSIST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Lets the command that removed this node hear that the removal is final. */
  private static final long STOP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final Scheduler scheduler;
  private final Events events = new Events();
  private final Set<PeerSession> sessions = new LinkedHashSet<>();
  private final NodeContext context;
  private final PauseDetector pauseDetector;
  private final RingLease lease;
  private final VotingState voting;
  private final HealthMonitor health;
  private final Membership membership;
  private final ClusterMonitor clusterMonitor;
  private final HealthChecks healthChecks;
  private final FeatureSupport featureSupport;
  private final VersionFence versionFence;
  private final Witnesses witnesses;
  private final InactiveHomes inactiveHomes;
  private final PeerLinks links;
  private final StartupCheck startupCheck;
  private final ForwardedRequests forwarded;
  private final CatchUp catchUp;
  private final CutoffReplica cutoffs;
  private final AntiEntropy repair;
  private final RingLearner ringLearner;
  private final CopyChecker copyChecker;
  private final RingChanger ringChanger;
  private final RequestHandlers handlers;
  private final Router router;
  private final KeyCounter keyCounter;
  private final NodeLifecycle lifecycle;

  /** The part of the event loop's load that is not repair. */
  private volatile double liveLoadFraction = 1;

  public Node(
      NodeConfig config,
      RouterConfig routerConfig,
      RecordStore store,
      NodeEnvironment environment) {
    this.config = config;
    this.environment = environment;
    scheduler = environment.eventLoop();
    Profile profile = config.profile();
    long runId = environment.random().nextLong() | 1;
    health =
        new HealthMonitor(
            scheduler, store, profile.tickNanos, this::createCopyReport, this::getVoteCount);
    membership =
        new Membership(
            profile.membership,
            config.name(),
            config.rack(),
            config.address(),
            config.seeds(),
            new LocalState(
                store.getDiskId(),
                runId,
                null,
                false,
                0,
                TopologyReport.createInitial(environment.supportedFeatureLevel())),
            environment.heartbeatLoop(),
            this::sendDatagram,
            environment.kernelProbe(),
            health,
            events,
            environment.random().split());
    context =
        new NodeContext(
            scheduler,
            store,
            Pacer.forNode(scheduler, profile.minSendIntervalNanos),
            profile.minCommitIntervalNanos,
            runId,
            environment.supportedFeatureLevel(),
            membership::getView);
    pauseDetector = new PauseDetector(scheduler);
    lease = new RingLease(membership, environment.heartbeatLoop(), this::sendRequestOverTcp);
    voting = new VotingState(context, pauseDetector, lease::isHeld);
    var epochFence = new EpochFence(context);
    featureSupport = new FeatureSupport(context);
    versionFence = new VersionFence(context);
    Network network =
        new LoopbackNetwork(
            environment.network(), scheduler, config.address(), this::createSession);
    witnesses = new Witnesses(store, membership);
    links = new PeerLinks(context, network, witnesses, events, this::createSession);
    healthChecks =
        new HealthChecks(
            context,
            membership,
            network,
            links,
            health,
            profile.membership.heartbeatIntervalNanos());
    clusterMonitor =
        new ClusterMonitor(this, scheduler, profile.membership.heartbeatIntervalNanos());
    startupCheck = new StartupCheck(context, voting, links);
    router = createRouter(context, links, routerConfig, environment.random().split());
    keyCounter = new KeyCounter(router, routerConfig.timeoutNanos());
    forwarded = new ForwardedRequests(context, epochFence, router, routerConfig.maxQueuedBytes());
    inactiveHomes = new InactiveHomes(context, membership, KnownAddresses.load(store));
    catchUp =
        new CatchUp(
            context,
            voting,
            links,
            inactiveHomes,
            environment.minSplitRecordCount(),
            this::updatePhase);
    cutoffs = new CutoffReplica(context, voting, links, catchUp::getCopiedEpoch, this::updatePhase);
    lifecycle =
        new NodeLifecycle(
            config.name(), context, voting, catchUp, cutoffs, featureSupport, membership);
    repair =
        new AntiEntropy(
            context, voting, links, profile.repairIntervalNanos, environment.random().split());
    ringLearner =
        new RingLearner(
            context,
            voting,
            network,
            links,
            membership.getLocalProblems(),
            new SuspectRecords(context, config.name(), config.discardsSuspectRecords()),
            this::onRingChanged);
    copyChecker = new CopyChecker(context, voting, links, startupCheck, ringLearner);
    ringChanger =
        new RingChanger(
            context,
            links,
            copyChecker,
            ringLearner,
            environment.random().split(),
            config.evictionDelay().toNanos(),
            membership::getGossipedClusterId,
            () -> getClusterMonitor().pollActivities());
    var writer = new ReplicaWriter(context, voting, epochFence, routerConfig.maxQueuedBytes());
    var reader =
        new ReplicaReader(
            context, voting, epochFence, routerConfig.maxQueuedBytes(), repair::onGap);
    handlers =
        new RequestHandlers(
            forwarded,
            writer,
            reader,
            new ParallelReplica(context, epochFence, writer, reader),
            new SilentLister(context, voting, epochFence, routerConfig.maxQueuedBytes()),
            new SharedCounts(router),
            new KeySummarizer(context, voting, epochFence, routerConfig.maxQueuedBytes()),
            new ChangeLister(context, voting, epochFence, routerConfig.maxQueuedBytes()),
            new ErasureHandler(context, voting),
            new RepairSource(context, voting, epochFence),
            new StopPulls(context, voting, links),
            cutoffs,
            ringLearner,
            new Acceptor(context, voting),
            ringChanger.getOperatorHandlers(),
            copyChecker,
            healthChecks,
            new StatusRequests(this),
            this);
  }

  private static Router createRouter(
      NodeContext context, PeerLinks links, RouterConfig routerConfig, RandomGenerator random) {
    return new Router(
        new RouterEnvironment(
            context.scheduler,
            context.directory,
            links.getPool(),
            context.pacer,
            context.statistics,
            random,
            context::getDiskId,
            context.clocks::getGatewayUnixMillis),
        routerConfig);
  }

  public void start() {
    context.store.setListener(events);
    membership.addSeeds(KnownAddresses.load(context.store));
    ringLearner.loadRing();
    Scheduler heartbeatLoop = environment.heartbeatLoop();
    healthChecks.start(heartbeatLoop);
    heartbeatLoop.execute(
        () ->
            heartbeatLoop.repeat(
                ACTIVITY_INTERVAL_NANOS, () -> pauseDetector.recordProcessActivity(heartbeatLoop)));
    clusterMonitor.start();
    scheduler.repeat(config.profile().tickNanos, this::tick);
    scheduler.repeat(PERSIST_INTERVAL_NANOS, this::persistPeerState);
    scheduler.repeat(CopyProgress.REPORT_INTERVAL_NANOS, this::updatePhase);
  }

  /** Announces this node. Its ports must be open, or a peer's probe would find it dead. */
  public void startGossip() {
    environment.heartbeatLoop().execute(membership::start);
    environment.heartbeatLoop().execute(lease::start);
  }

  /** Returns the handler for a connection that the peer port has accepted. */
  public ConnectionHandler createSession() {
    return createSession(environment.peerAudit());
  }

  ConnectionHandler createSession(ConnectionAudit audit) {
    return new PeerSession(
        context,
        versionFence,
        witnesses,
        links,
        events,
        handlers,
        sessions,
        audit,
        environment.inboundHandshakeCount());
  }

  /** Returns the router of the RESP and HTTP ports. */
  public Router getRouter() {
    return router;
  }

  public KeyCounter getKeyCounter() {
    return keyCounter;
  }

  /** Lets the node send less often on a busy machine. Callable from any thread. */
  public void recordCpuLoad(double load) {
    context.pacer.recordCpuLoad(load * liveLoadFraction);
  }

  /**
   * See {@link io.lumen.peer.PacketBudget#recordSample}. Repair takes only spare time, so its load
   * delays no packet.
   */
  public void recordEventLoopLoad(double utilization, double cpuShare) {
    context.steps.recordCpuShare(cpuShare);
    double liveUtilization = context.steps.recordLoad(utilization, catchUp.getUrgency());
    liveLoadFraction = utilization > 0 ? liveUtilization / utilization : 1;
    context.credits.packetBudget.recordSample(liveUtilization, cpuShare);
  }

  /** Begins a graceful stop: requests go to other coordinators, while this node still votes. */
  public void drain() {
    forwarded.drain();
    lifecycle.beginStop();
  }

  public boolean isIdle() {
    return router.isIdle();
  }

  /** Called on the heartbeat thread, as are the next three methods. */
  private void sendDatagram(Address destination, ByteBuffer datagram) {
    healthChecks.getGossipTunnel().forwardDatagram(destination, datagram);
    environment.datagramSender().send(destination, datagram);
  }

  private void sendRequestOverTcp(Address destination, ByteBuffer datagram) {
    healthChecks.getGossipTunnel().sendRequestOverTcp(destination, datagram);
  }

  private CopyReport createCopyReport(long peerDiskId) {
    return context.copyCounts.createReport(peerDiskId);
  }

  private long getVoteCount() {
    return voting.getVoteCount();
  }

  private void tick() {
    long nowNanos = scheduler.getNanos();
    long lagNanos = health.recordTick();
    healthChecks.onTick(isVoting(), lagNanos);

    if (lagNanos > PAUSE_NANOS) {
      repair.onGap();
    }
    Pause pause = pauseDetector.takePause(scheduler);
    if (pause == Pause.WALL_CLOCK_STEP) {
      // This node may have resumed from a memory snapshot, without writes that it has acknowledged.
      voting.reset();
    }
    if (pause != Pause.NONE) {
      lease.revoke();
      repeatStartupCheck("this node was paused");
    } else if (voting.isVerified() && !voting.hasLease()) {
      repeatStartupCheck("this node's lease has expired");
    }
    links.tick(nowNanos);
    verifyDisk();
    ringChanger.tick(nowNanos, voting.isVerified());
    repair.tick(nowNanos);
    if (voting.isVotingEverywhere()) {
      inactiveHomes.storeVoteCounts(healthChecks.getNetworkCheck().findUnreachableCoReplicas());
    }
    membership.raiseDeleteEpoch(
        context.deferredErasure.updateDeleteEpoch(membership.getDeleteEpoch()));
    cutoffs.tick();
    if (lifecycle.getPhase() != NodePhase.STOPPING) {
      checkEligibility();
    }
  }

  /** A recovery may have given up this node and a co-replica, which would still form a quorum. */
  private void repeatStartupCheck(String reason) {
    voting.setVerified(false);
    links.closeAll(reason);
    startupCheck.discardAnswers();
    catchUp.restart();
    updatePhase();
  }

  private void checkEligibility() {
    String reason =
        Eligibility.findNewDiskIdReason(context, ringLearner, config.name(), config.address());
    if (reason != null) {
      replaceDiskId(reason);
    }
    String refusal =
        Eligibility.findRefusal(context, links, ringLearner, config.name(), config.rack());
    if (refusal != null) {
      lifecycle.beginStop();
      scheduler.schedule(
          STOP_DELAY_NANOS, () -> environment.stopHandler().accept(new StopReason(refusal, true)));
    }
  }

  private void persistPeerState() {
    Ring ring = context.currentRing.getRing();
    if (ring != null && voting.isVerified()) {
      KnownAddresses.storeIfChanged(context, ring);
      context.watermarks.persist(ring);
      context.keyedWatermarks.persist(ring);
      witnesses.persist(ring);
      context.clocks.storeLag();
      featureSupport.recordCommonLevel(ring);
      context.committer.requestCommit();
    }
  }

  private void verifyDisk() {
    boolean wasVerified = voting.isVerified();
    Member self = context.currentRing.findSelf();
    if (ringLearner.isAbandoned()) {
      // An unverified disk neither commits nor votes, on records or in Paxos.
      voting.setVerified(false);
    } else if (wasVerified
        || self == null
        // A joiner completes no quorum without two old homes, which do wait for a later ring.
        || (voting.hasLease() && (self.isJoining() || !ringLearner.isRingOutdated()))) {
      startupCheck.tryVerify();
    } else {
      startupCheck.discardAnswers();
    }
    if (voting.isVerified() != wasVerified) {
      catchUp.restart();
      updatePhase();
    }
  }

  private void onRingChanged(Ring ring) {
    voting.onRingChanged();
    lease.onRingChanged(ring, context.getDiskId());
    cutoffs.onRingChanged(ring);
    context.copyCounts.onRingChanged(ring, context.getDiskId());
    featureSupport.onRingChanged(ring);
    links.onRingChanged(ring);
    ringChanger.onRingChanged(ring);
    repair.onRingChanged();
    catchUp.restart();
    updatePhase();
    scheduler.execute(this::verifyDisk);
  }

  /** Takes a new disk ID. Nothing that was begun under the old one may be answered or counted. */
  private void replaceDiskId(String reason) {
    Ring ring = context.currentRing.getRing();
    LOG.warn(
        "The data directory {}. This node takes a new disk ID, and copies its"
            + " partitions before it votes.",
        reason);
    voting.setVerified(false);
    List.copyOf(sessions).forEach(PeerSession::close);
    links.closeAll("this node has a new disk ID");
    context.store.replaceDiskId();
    if (ring != null) {
      context.currentRing.setRing(ring, context.getDiskId());
      onRingChanged(ring);
    }
    updatePhase();
  }

  private void updatePhase() {
    lifecycle.updatePhase();
  }

  public NodeContext getContext() {
    return context;
  }

  public CutoffReplica getCutoffs() {
    return cutoffs;
  }

  public PauseDetector getPauseDetector() {
    return pauseDetector;
  }

  public VotingState getVotingState() {
    return voting;
  }

  @Override
  public String getName() {
    return config.name();
  }

  @Override
  public Directory getDirectory() {
    return context.directory;
  }

  @Override
  public Membership getMembership() {
    return membership;
  }

  @Override
  public ClusterMonitor getClusterMonitor() {
    return clusterMonitor;
  }

  @Override
  public RecordStore getStore() {
    return context.store;
  }

  @Override
  public NodeStatistics getStatistics() {
    return context.statistics;
  }

  @Override
  public boolean isVoting() {
    return lifecycle.getPhase() == NodePhase.SERVING;
  }

  @Override
  public boolean hasRefreshed() {
    return lifecycle.hasRefreshed();
  }

  @Override
  public boolean lacksCutoffRecords() {
    return isVoting() && cutoffs.lacksRecords();
  }

  @Override
  public boolean hasStarted() {
    return hasRefreshed() && !healthChecks.isStarting();
  }

  @Override
  public boolean isRingOutdated() {
    return ringLearner.isRingOutdated();
  }

  @Override
  public DataPathReport createDataPathReport() {
    return healthChecks.createDataPathReport();
  }

  @Override
  public void prepareStop(
      long diskId, StopPreparation request, Consumer<StopPreparation.Reply> callback) {
    links.call(
        diskId,
        FrameType.PREPARE_STOP,
        request.encode(),
        (_, reply) -> {
          if (reply != null && reply.status() == Status.OK) {
            callback.accept(StopPreparation.Reply.decode(new ByteSource(reply.body())));
          }
        });
  }

  @Override
  public CatchUpProgress getCatchUpProgress() {
    return catchUp.getProgress();
  }

  @Override
  public String getActivity() {
    if (ringLearner.isAbandoned()) {
      return "not voting, because its ring is abandoned";
    }
    return lifecycle.getPhase() == NodePhase.VERIFYING && ringLearner.isRingOutdated()
        ? "waiting to fetch the later ring that gossip shows, over TCP"
        : lifecycle.describeActivity(ringChanger.getWaitReason());
  }

  /** The events of the store, the connections and the heartbeat thread. */
  private final class Events implements StorageListener, PeerListener, MembershipListener {
    @Override
    public void onDurable(long commit) {
      context.committer.onDurable(commit);
    }

    @Override
    public void onCommitRequired() {
      context.committer.requestCommit();
    }

    @Override
    public void onFailure(Throwable failure) {
      LOG.error("The commit log failed", failure);
      environment
          .stopHandler()
          .accept(new StopReason("The commit log failed: " + failure.getMessage(), false));
    }

    @Override
    public void onLinkEstablished(Link link) {
      Ring ring = context.currentRing.getRing();
      if (links.getCoReplicaDiskIds().contains(link.getDiskId())) {
        // A link that is older than the catch-up has lost nothing that the catch-up will not fetch.
        if (voting.isVotingEverywhere()) {
          repair.onGap();
        }
        scheduler.execute(
            () -> {
              verifyDisk();
              catchUp.resumeTasks();
            });
      } else if (ring != null && ring.getKind() == Ring.Kind.RECOVERY) {
        // A source of a recovery may be no co-replica.
        scheduler.execute(catchUp::resumeTasks);
      }
    }

    @Override
    public void onNewerEpoch(long diskId) {
      Address address = context.directory.findAddress(diskId);
      if (address != null) {
        ringLearner.fetchRing(address);
      }
    }

    @Override
    public void onRollbackWitnessed(long witnessDiskId) {
      Ring ring = context.currentRing.getRing();
      if (ring != null && ring.wasReplaced(context.getDiskId())) {
        return; // checkEligibility stops this node, or takes a new disk ID.
      }
      Member witness = ring == null ? null : ring.findMember(witnessDiskId);
      replaceDiskId(
          "was rolled back: %s has seen a later commit than %d"
              .formatted(
                  witness == null ? Long.toHexString(witnessDiskId) : witness.name(),
                  context.store.getRecoveredCommit()));
    }

    @Override
    public void onReportRequested(Consumer<NodeReport> receiver) {
      scheduler.execute(() -> receiver.accept(clusterMonitor.createReport()));
    }

    @Override
    public void onViewChanged() {
      lease.scheduleStep();
      scheduler.execute(links::connectCoReplicas);
    }

    @Override
    public void onLeaseGranted(long diskId, int epoch, long requestId) {
      lease.onGranted(diskId, epoch, requestId);
    }

    @Override
    public void onNewerEpoch(Address address, int epoch) {
      scheduler.execute(() -> ringLearner.onEpochGossiped(address, epoch));
    }
  }
}
