package io.lumen.simulation.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.audit.ConnectionAudit;
import io.lumen.network.Address;
import io.lumen.network.Connection;
import io.lumen.network.ConnectionHandler;
import io.lumen.network.WorkerThreads;
import io.lumen.node.Node;
import io.lumen.node.NodeConfig;
import io.lumen.node.NodeEnvironment;
import io.lumen.node.Profile;
import io.lumen.node.ResourcePlan;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.simulation.Bandwidth;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.simulation.SimulatedEndpoint;
import io.lumen.simulation.SimulatedProcess;
import io.lumen.simulation.SimulatedThread;
import io.lumen.simulation.TakenFrameListener;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import io.lumen.storage.StorageException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One named node: its disk, and the production {@link Node} of its present run, if any. */
public final class SimulatedNode {
  private static final long MEMORY_BYTES = 4L << 30;
  private static final long HEAP_BYTES = 1L << 30;
  private static final int DESCRIPTOR_LIMIT = 65_536;
  private static final int MAX_WORKER_COUNT = 4;

  private static final long SUPERVISOR_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long CPU_SAMPLE_NANOS = SECONDS.toNanos(1) / 2;

  /** One start of the node's process. */
  static final class Run {
    final Node node;
    final SimulatedProcess process;
    final SimulatedThread eventLoop;
    final long startNanos;

    /** The highest durable commit in a request from each other disk. */
    final Map<Long, Long> witnessedCommits = new HashMap<>();

    private Run(Node node, SimulatedThread eventLoop, long startNanos) {
      this.node = node;
      this.process = eventLoop.getProcess();
      this.eventLoop = eventLoop;
      this.startNanos = startNanos;
    }
  }

  private final SimulatedCluster cluster;
  private final String name;
  private final String rack;
  private final SimulatedDisk disk;
  private Address address;
  private StorageConfig storageConfig;
  private double cpuShare = SimulatedThread.UNLIMITED_CPU;
  private @Nullable Run run;
  private @Nullable List<Address> seeds;
  private int supportedFeatureLevel = Versions.CURRENT.supportedFeatureLevel();
  private boolean isRetired;
  private boolean discardsSuspectRecords;
  private String stopReason = "";
  private long runSeed;
  private long clockOffsetMillis;
  private long connectionAttemptCount;

  SimulatedNode(SimulatedCluster cluster, String name, String rack, Address address) {
    this.cluster = cluster;
    this.name = name;
    this.rack = rack;
    this.address = address;
    storageConfig = cluster.getSettings().storage();
    disk = new SimulatedDisk(cluster.getSimulation().createRandom().nextLong());
  }

  /** Starts a process, wired as {@code NodeProcess} wires it, unless one runs or may not. */
  public void start() {
    if (!isRunning() && !isRetired) {
      startProcess(false);
    }
  }

  /** Starts a process with the run ID of the last one, as a snapshot that includes memory has. */
  public void startAsLastRun() {
    startProcess(true);
  }

  private void startProcess(boolean isLastRun) {
    SimulatedProcess process = cluster.getNetwork().startProcess(address);
    SimulatedThread eventLoop = process.createThread("event-loop");
    SimulatedThread heartbeatLoop = process.createThread("heartbeat");
    SimulatedEndpoint tcp = process.createEndpoint(eventLoop);
    SimulatedEndpoint udp = process.createEndpoint(heartbeatLoop);
    runSeed = isLastRun ? runSeed : cluster.getSimulation().createRandom().nextLong();
    var random = new SplittableRandom(runSeed);
    process.setClockOffsetMillis(clockOffsetMillis);
    boolean isOffHeap = cluster.getSettings().storage().isOffHeap();
    RecordStore store;
    try {
      store =
          RecordStore.open(
              disk.open(eventLoop, process.createThread("disk")),
              isOffHeap ? ClusterSettings.moveOffHeap(storageConfig) : storageConfig,
              name,
              rack,
              random.split(),
              eventLoop,
              isOffHeap ? createWorkers(random.split()) : WorkerThreads.NONE);
    } catch (StorageException e) {
      // A process exits on a full or failing disk. If it never starts, LIVENESS fails.
      cluster.trace("%s cannot start: %s", name, e.getMessage());
      process.kill();
      return;
    }
    if (isOffHeap) {
      cluster.addOffHeapStore(store);
      eventLoop.enableParallelInput(random.split());
      cluster.getCounters().merge("records replayed in shards", store.getRecordCount(), Long::sum);
    }
    ClusterSettings settings = cluster.getSettings();
    var config =
        new NodeConfig(
            name,
            rack,
            address,
            seeds == null ? cluster.getSeeds() : seeds,
            Profile.DEFAULT,
            false,
            discardsSuspectRecords,
            settings.evictionDelay(),
            0);
    var plan = new ResourcePlan(config.profile(), 0, MEMORY_BYTES, HEAP_BYTES, DESCRIPTOR_LIMIT, 0);
    var environment =
        new NodeEnvironment(
            eventLoop,
            ConnectionAudit.createUnlogged(),
            (destination, handler) -> {
              connectionAttemptCount++;
              tcp.connect(destination, new ObservedSession(getRun(), handler));
            },
            cluster::getInboundHandshakeCount,
            heartbeatLoop,
            udp,
            udp,
            supportedFeatureLevel,
            cluster.getMinSplitRecordCount(),
            random,
            reason -> handleStop(reason.message()));
    Node node;
    try {
      node = new Node(config, settings.applyTo(plan.router), store, environment);
    } catch (StorageException e) {
      process.kill();
      disk.killProcess();
      throw e;
    }
    var started = new Run(node, eventLoop, cluster.getSimulation().getNanos());
    run = started;
    cluster.trace(
        "%s starts: address=%s, diskId=%016x, commit=%d",
        name, address, store.getDiskId(), store.getRecoveredCommit());
    started.node.start();
    started.node.startGossip();
    eventLoop.setTaskListener(() -> cluster.getListeners().forEach(each -> each.onTask(this)));
    tcp.listen(() -> new ObservedSession(started, started.node.createSession()));
    udp.receiveDatagrams(started.node.getMembership()::onDatagram);
    eventLoop.setCpuShare(cpuShare);
    eventLoop.setScanCounter(() -> node.getStatistics().repairRecordsScanned);
    sampleCpuLoad(started, heartbeatLoop);
  }

  /** Each worker runs at the fork, or else leaves its tasks to the join. */
  private static WorkerThreads createWorkers(RandomGenerator random) {
    return new WorkerThreads(
        random.nextInt(1, MAX_WORKER_COUNT + 1),
        task -> {
          if (random.nextBoolean()) {
            task.run();
          }
        });
  }

  /** Makes the wall clock wrong by {@code offsetMillis}, in later runs too. */
  void setClockOffsetMillis(long offsetMillis) {
    clockOffsetMillis = offsetMillis;
    getProcess().setClockOffsetMillis(offsetMillis);
  }

  private void sampleCpuLoad(Run run, SimulatedThread samplingThread) {
    long startBusyNanos = run.eventLoop.getBusyNanos();
    samplingThread.schedule(
        CPU_SAMPLE_NANOS,
        () -> {
          long busyNanos = run.eventLoop.getBusyNanos() - startBusyNanos;
          double load = Math.min(1, (double) busyNanos / CPU_SAMPLE_NANOS);
          run.node.recordCpuLoad(load);
          run.node.recordEventLoopLoad(load, Math.min(1, cpuShare));
          sampleCpuLoad(run, samplingThread);
        });
  }

  /** Limits the disk from now on, in later runs too; so do the two methods that follow. */
  public void setDiskBandwidth(long bytesPerSecond) {
    disk.setBandwidth(bytesPerSecond);
  }

  /** Gives the event loop this fraction of a core, of which a whole one receives 330 MB/s. */
  public void setCpuShare(double share) {
    cpuShare = share;
    if (run != null) {
      run.eventLoop.setCpuShare(share);
    }
  }

  /** Limits each direction of the link at the node's present address. */
  public void setLinkBandwidth(long bytesPerSecond) {
    cluster.getNetwork().setLinkBandwidth(address, bytesPerSecond);
  }

  /** Makes the node's transfers and tasks take no time again. */
  public void removeResourceLimits() {
    setDiskBandwidth(Bandwidth.UNLIMITED);
    setCpuShare(SimulatedThread.UNLIMITED_CPU);
    setLinkBandwidth(Bandwidth.UNLIMITED);
  }

  /** A node may stop by itself only if its disk failed, or it cannot join the ring. */
  private void handleStop(String reason) {
    cluster.trace("%s stops: %s", name, reason);
    stopReason = reason;
    Ring ring = getRing();
    boolean wasRemoved =
        (ring != null && (ring.wasRemoved(getDiskId()) || ring.wasReplaced(getDiskId())))
            || isExcludedByLaterRing(reason);
    Invariant.LIVENESS.check(
        wasRemoved || reason.contains("Input/output error") || isTooOldToJoin(reason),
        "%s stopped: %s",
        name,
        reason);
    isRetired |= wasRemoved;
    kill();
    cluster.getSimulation().schedule(SUPERVISOR_DELAY_NANOS, this::start);
    cluster.getListeners().forEach(it -> it.onExit(this, reason));
  }

  /** Returns whether the feature level has risen while this node was no member. */
  private boolean isTooOldToJoin(String reason) {
    Ring latest = cluster.getRings().getLatest();
    return reason.contains("feature level mismatch")
        && supportedFeatureLevel < latest.getFeatureLevel()
        && latest.findMember(getDiskId()) == null;
  }

  /** Returns whether the latest ring confirms the cause that {@code reason} gives for the exit. */
  private boolean isExcludedByLaterRing(String reason) {
    Ring latest = cluster.getRings().getLatest();
    if (reason.contains("has suspect records")) {
      return !getNode().getStore().isConverted() && !latest.getFormerMembers().isEmpty();
    }
    Member self = latest.findMember(getDiskId());
    return (self == null || self.isJoining())
        && latest.findMember(name) != null
        && (reason.contains("was replaced by another one")
            || (reason.contains("belongs to a live node")
                && !getNode().getStore().getFormerDiskIds().isEmpty()));
  }

  /** Starts a node that has exited with suspect records, as {@code --discard-suspect} does. */
  void startDiscardingSuspectRecords() {
    allowDiscardOfSuspectRecords();
    cancelRetirement();
    start();
  }

  /** Gives the next start {@code --discard-suspect}. */
  void allowDiscardOfSuspectRecords() {
    discardsSuspectRecords = true;
  }

  /** Lets the supervisor restart a node that has exited for good. */
  void cancelRetirement() {
    isRetired = false;
  }

  /** Returns the message of the latest exit that the node itself has decided on. */
  String getStopReason() {
    return stopReason;
  }

  /** Ends the process as SIGKILL does, which keeps its unsynced writes. */
  public void kill() {
    if (run != null) {
      run.process.kill();
      disk.killProcess();
    }
  }

  /** Cuts the machine's power, which drops or tears its unsynced writes. */
  public void powerOff() {
    if (run != null) {
      run.process.powerOff();
    }
    disk.crash();
  }

  /** Powers the machine off for good. */
  public void retire() {
    powerOff();
    isRetired = true;
  }

  /** Ends the process, and makes the next one listen on {@code newAddress}. */
  public void moveTo(Address newAddress) {
    kill();
    setLinkBandwidth(Bandwidth.UNLIMITED);
    address = newAddress;
  }

  /** Gives the next start these seeds instead of the cluster's. */
  public void setSeeds(List<Address> addresses) {
    seeds = List.copyOf(addresses);
  }

  StorageConfig getStorageConfig() {
    return storageConfig;
  }

  /** Sets the store's sizes for the next start. */
  public void setStorageConfig(StorageConfig config) {
    storageConfig = config;
  }

  /** Kills the process, and starts one whose table has this limit. */
  public void restartWithMemoryLimit(long limitBytes) {
    kill();
    storageConfig = storageConfig.withMemoryLimitBytes(limitBytes);
    start();
  }

  /** Makes the next start that of a release which supports this feature level. */
  public void setSupportedFeatureLevel(int level) {
    supportedFeatureLevel = level;
  }

  public boolean isRunning() {
    return run != null && run.process.isAlive();
  }

  public boolean isRetired() {
    return isRetired;
  }

  public boolean isVoting() {
    return isRunning() && getNode().isVoting();
  }

  public String getName() {
    return name;
  }

  public String getRack() {
    return rack;
  }

  public Address getAddress() {
    return address;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns how many connections the event loops of all runs have tried to open. */
  public long getConnectionAttemptCount() {
    return connectionAttemptCount;
  }

  /** Returns the latest run, which may have ended; so do the methods that follow. */
  Run getRun() {
    return requireNonNull(run, name);
  }

  public Node getNode() {
    return getRun().node;
  }

  public SimulatedProcess getProcess() {
    return getRun().process;
  }

  public Gateway getGateway() {
    return new Gateway(getNode().getRouter(), getRun().eventLoop);
  }

  public NodeContext getContext() {
    return getNode().getContext();
  }

  public @Nullable Ring getRing() {
    return getContext().currentRing.getRing();
  }

  public long getDiskId() {
    return getContext().getDiskId();
  }

  @Override
  public String toString() {
    return name;
  }

  /** Shows the requests of one connection to the listeners. */
  private final class ObservedSession implements ConnectionHandler, TakenFrameListener {
    private final Run owner;
    private final ConnectionHandler session;
    private long senderDiskId;

    ObservedSession(Run owner, ConnectionHandler session) {
      this.owner = owner;
      this.session = session;
    }

    @Override
    public void onOpened(Connection connection) {
      session.onOpened(connection);
    }

    @Override
    public void onFrame(Frame frame) {
      observeFrame(frame);
      session.onFrame(frame);
    }

    @Override
    public void onTakenFrame(Frame frame) {
      cluster.incrementCounter("parallel " + frame.type());
      FenceChecker.checkTakenRequest(cluster.getRings(), SimulatedNode.this, frame);
      observeFrame(frame);
    }

    private void observeFrame(Frame frame) {
      if (frame.type() == FrameType.HELLO) {
        senderDiskId = Hello.decode(frame.body()).diskId();
      }
      if (!frame.type().isReply()) {
        owner.witnessedCommits.merge(senderDiskId, frame.durableCommit(), Math::max);
        cluster.getListeners().forEach(it -> it.onRequest(SimulatedNode.this, senderDiskId, frame));
      }
    }

    @Override
    public void onClosed(String reason) {
      session.onClosed(reason);
    }
  }
}
