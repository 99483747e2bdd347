package io.lumen.node;

import io.lumen.access.AccessControl;
import io.lumen.access.CredentialsMonitor;
import io.lumen.access.Port;
import io.lumen.audit.ConnectionAudit;
import io.lumen.client.LumenException;
import io.lumen.gateway.Backend;
import io.lumen.gateway.RecordGateway;
import io.lumen.http.HttpService;
import io.lumen.network.Address;
import io.lumen.network.ClientBufferLimiter;
import io.lumen.network.NettyNetwork;
import io.lumen.network.NettyScheduler;
import io.lumen.network.ReaderPool;
import io.lumen.network.SaturationDetector;
import io.lumen.network.Scheduler;
import io.lumen.network.WorkerThreads;
import io.lumen.outage.SharedWatches;
import io.lumen.protocol.Versions;
import io.lumen.repair.CatchUp;
import io.lumen.resp.RespService;
import io.lumen.routing.RouterConfig;
import io.lumen.storage.FileDisk;
import io.lumen.storage.KeySpaces;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import io.lumen.transport.ConnectionAdmission;
import io.lumen.transport.CpuLoadSampler;
import io.lumen.transport.FailStop;
import io.lumen.transport.HeartbeatThread;
import io.lumen.transport.TcpListeners;
import io.lumen.transport.ThreadLoadSampler;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Runs a {@link Node} on real threads, sockets and files. */
public final class NodeProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final long CPU_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long DRAIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Long enough for the other nodes to hear that this one no longer coordinates. */
  private static final long MIN_DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final StorageConfig SCRATCH_STORAGE =
      new StorageConfig(48 << 20, 2 << 20, true, 4 << 20, 2 << 20, 4 << 20, false);

  private final WorkerThreads workers;
  private final ExecutorService httpWorker = WorkerThreads.startFixedPool("lumen-http-worker", 1);
  private final SaturationDetector detector;
  private final EventLoop eventLoop;
  private final Scheduler scheduler;
  private final CompletableFuture<Optional<StopReason>> stopReason = new CompletableFuture<>();

  /** Run last to first by {@link #close}. */
  private final ArrayDeque<Runnable> closeActions = new ArrayDeque<>();

  private final boolean isScratch;
  private Runnable credentialsReload = () -> {};
  private BooleanSupplier votingState = () -> false;

  private NodeProcess(
      EventLoop eventLoop, int workerCount, SaturationDetector detector, boolean isScratch) {
    this.detector = detector;
    this.eventLoop = eventLoop;
    ExecutorService workerPool = WorkerThreads.startWorkerPool(workerCount);
    workers = new WorkerThreads(workerCount, workerPool);
    this.isScratch = isScratch;
    scheduler = new NettyScheduler(eventLoop);
    closeActions.push(
        () -> {
          NettyNetwork.stopEventLoop(eventLoop);
          workerPool.shutdown();
          httpWorker.shutdown();
        });
  }

  /** Recovers the data directory, opens the ports, and returns while the node finds its cluster. */
  public static NodeProcess start(NodeConfig config, ListenerConfig listener, Path dataDirectory)
      throws IOException {
    FailStop.installPolicy();
    int workerCount = ResourcePlan.countWorkers(Runtime.getRuntime().availableProcessors());
    return start(
        config,
        listener,
        dataDirectory,
        workerCount,
        new SaturationDetector(System::nanoTime),
        false);
  }

  /**
   * As {@link #start}, for a disposable node with little memory and disk, that routes as in a large
   * cluster and closes at once.
   */
  public static NodeProcess startScratch(
      NodeConfig config, ListenerConfig listener, Path dataDirectory, int workerCount)
      throws IOException {
    FailStop.installPolicy();
    return start(
        config,
        listener,
        dataDirectory,
        workerCount,
        new SaturationDetector(System::nanoTime),
        true);
  }

  /** In each turn, the event loop asks the detector whether to use its workers. */
  static NodeProcess start(
      NodeConfig config,
      ListenerConfig listener,
      Path dataDirectory,
      int workerCount,
      SaturationDetector detector,
      boolean isScratch)
      throws IOException {
    ResourcePlan plan = planResources(config, workerCount);
    var readers = new ReaderPool(plan.workerCount, plan.getPhaseBytes());
    EventLoop eventLoop = NettyNetwork.startNodeEventLoop("lumen-event-loop", readers, detector);
    var process = new NodeProcess(eventLoop, plan.workerCount, detector, isScratch);
    try {
      process.open(config, plan, listener, dataDirectory);
    } catch (IOException | RuntimeException e) {
      process.close();
      throw e;
    }
    return process;
  }

  private void open(
      NodeConfig config, ResourcePlan plan, ListenerConfig listener, Path dataDirectory)
      throws IOException {
    AccessControl access = listener.loadAccessControl();
    var address = new Address(config.address().host(), listener.bindPort());
    InetAddress bindAddress = InetAddress.getByName(listener.bindHost());
    var admission = new ConnectionAdmission(plan.descriptors, scheduler);
    var random = new SplittableRandom(new SecureRandom().nextLong());
    RecordStore store =
        callOnEventLoop(() -> openStore(config, plan, dataDirectory, random.split()));
    closeActions.push(access.getAuditLog()::close);
    closeActions.push(() -> closeStore(store));
    // By default the file is in the data directory, which the store has created and locked.
    access.getAuditLog().startWriter();
    HeartbeatThread heartbeat =
        HeartbeatThread.start(new Address(bindAddress.getHostAddress(), address.port()), access);
    closeActions.push(heartbeat::close);
    EventLoop handshakeLoop = NettyNetwork.startEventLoop("lumen-handshake");
    var listeners = new TcpListeners(eventLoop, handshakeLoop, bindAddress, access, admission);
    closeActions.push(listeners::stopHandshakeLoop);
    var network =
        new NettyNetwork(eventLoop, handshakeLoop, bindAddress, access.getPeerCredentials());
    var environment =
        new NodeEnvironment(
            scheduler,
            ConnectionAudit.createForPeers(access.getAuditLog()),
            admission.limitNetwork(network),
            admission::getPeerHandshakeCount,
            heartbeat.getScheduler(),
            heartbeat.getSender(),
            heartbeat.getProbe(),
            Versions.CURRENT.supportedFeatureLevel(),
            CatchUp.MIN_SPLIT_RECORD_COUNT,
            random,
            reason -> stopReason.complete(Optional.of(reason)));
    RouterConfig router =
        isScratch ? plan.router.withMaxDirectLinks(0).withMinRelaySetCount(0) : plan.router;
    Node node = callOnEventLoop(() -> new Node(config, router, store, environment));
    runOnEventLoop(node::start);
    var credentials =
        new CredentialsMonitor(
            access, node.getMembership().getLocalProblems(), node.getStatistics());
    runOnEventLoop(() -> credentials.startChecks(scheduler));
    credentialsReload = credentials::reloadCredentials;

    ClientPorts ports = openPorts(node, plan, listeners, address, access);
    heartbeat.setReceiver(node.getMembership()::onDatagram);
    node.startGossip();
    var loopLoad =
        ThreadLoadSampler.forCallingThread(
            (utilization, cpuShare) -> {
              node.recordEventLoopLoad(utilization, cpuShare);
              // A warm-up always lacks CPUs, but must get the code of the workers compiled.
              detector.recordCpuShare(isScratch ? 1 : cpuShare);
            });
    runOnEventLoop(
        () -> scheduler.repeat(CPU_SAMPLE_NANOS, () -> loopLoad.sampleLoad(scheduler.getNanos())));
    if (config.profile() == Profile.DEFAULT) {
      var cpu = CpuLoadSampler.forProcess();
      heartbeat
          .getScheduler()
          .repeat(CPU_SAMPLE_NANOS, () -> node.recordCpuLoad(cpu.sampleLoad(scheduler.getNanos())));
    }
    votingState = node::isVoting;
    if (!isScratch) {
      closeActions.push(() -> handOver(node, ports));
    }
    LOG.info(
        "Node {} is listening on {}: rack={}, diskId={}, recordCount={}",
        config.name(),
        address,
        config.rack(),
        Long.toHexString(store.getDiskId()),
        callOnEventLoop(store::getRecordCount));
  }

  private static ResourcePlan planResources(NodeConfig config, int maxWorkerCount) {
    ResourcePlan plan = ResourcePlan.forProcess(config, maxWorkerCount);
    LOG.info("Resource plan: {}", plan);
    if (plan.getExcessBytes() > 0) {
      LOG.warn(
          "The resource plan exceeds the memory, so the kernel may kill this node under load; add memory or lower --memory-limit: excessBytes={}",
          plan.getExcessBytes());
    }
    return plan;
  }

  private ClientPorts openPorts(
      Node node, ResourcePlan plan, TcpListeners listeners, Address address, AccessControl access)
      throws IOException {
    KeySpaces spaces = node.getStore().getSpaces();
    var watches =
        new SharedWatches(
            node.getRouter(),
            plan.getSilentKeyBytes(),
            () -> plan.computeWatchQuotaBytes(spaces.estimateHeapBytes()));
    var gateway =
        new RecordGateway(
            new Backend.Routed(
                node.getRouter(), node.getDirectory(), node.getKeyCounter()::countKeys, watches),
            scheduler,
            plan.gateway);
    var resp =
        callOnEventLoop(
            () ->
                new RespService(
                    gateway,
                    node.getName(),
                    node.getDirectory(),
                    node.getClusterMonitor()::getSummary,
                    access::authenticateToken));
    var http = callOnEventLoop(() -> new HttpService(gateway, node, scheduler, httpWorker, access));
    listeners.listen(Port.RESP, address.getRespPort(), resp::initializeChannel);
    Channel httpListener =
        listeners.listen(
            Port.HTTP,
            address.getHttpPort(),
            http::initializeChannel,
            resp::initializeClusterChannel);
    var frameBudget = new ClientBufferLimiter.Budget(plan.clientFrameBytes);
    // Last, because launchers take an open peer port to mean that the node has started.
    listeners.listen(
        Port.PEER,
        address.port(),
        channel ->
            NettyNetwork.initializeChannel(
                channel, node.createSession(ConnectionAudit.forChannel(channel)), frameBudget));
    return new ClientPorts(resp, http, httpListener);
  }

  private RecordStore openStore(
      NodeConfig config, ResourcePlan plan, Path dataDirectory, SplittableRandom random) {
    StorageConfig storage =
        (isScratch ? SCRATCH_STORAGE : plan.storage).withMovedDirectory(config.isMovedDirectory());
    FileDisk disk = FileDisk.open(dataDirectory, scheduler);
    RecordStore opened =
        RecordStore.open(disk, storage, config.name(), config.rack(), random, scheduler, workers);
    if (opened.getLossReason() != null) {
      LOG.atLevel(opened.wasEmpty() ? Level.INFO : Level.WARN)
          .log("Taking a new disk ID. {}", opened.getLossReason());
    }
    return opened;
  }

  private void handOver(Node node, ClientPorts ports) {
    var drained = new CompletableFuture<Boolean>();
    scheduler.execute(
        () -> {
          node.drain();
          pollDrained(node, scheduler.getNanos(), drained);
        });
    drained.completeOnTimeout(false, MAX_DRAIN_NANOS, TimeUnit.NANOSECONDS).join();
    ports.endConnections(eventLoop);
    node.getMembership().announceShutdown();
  }

  private void pollDrained(Node node, long startNanos, CompletableFuture<Boolean> drained) {
    if (node.isIdle() && scheduler.getNanos() - startNanos > MIN_DRAIN_NANOS) {
      drained.complete(true);
    } else if (!drained.isDone()) {
      scheduler.schedule(DRAIN_POLL_NANOS, () -> pollDrained(node, startNanos, drained));
    }
  }

  /** The event loop ends first, so that nothing touches the table after its memory is released. */
  private void closeStore(RecordStore store) {
    closeActions.removeLast().run();
    store.close();
  }

  /** Returns whether the node votes on all its partitions. */
  public boolean isVoting() {
    return callOnEventLoop(votingState::getAsBoolean);
  }

  /** Reads the credentials again, and closes the connections of removed tokens. */
  public void reloadCredentials() {
    credentialsReload.run();
  }

  /** Stalls a scratch node, so that the others run their code for late homes. */
  public void blockEventLoop(Duration duration) {
    runOnEventLoop(() -> LockSupport.parkNanos(duration.toNanos()));
  }

  /** Blocks until the node stops; returns why if it stopped by itself, and null after close. */
  public @Nullable StopReason awaitStop() {
    return stopReason.join().orElse(null);
  }

  /** Hands requests over to the other homes, then closes the ports and the data directory. */
  @Override
  public synchronized void close() {
    while (!closeActions.isEmpty()) {
      closeActions.pop().run();
    }
    stopReason.complete(Optional.empty());
  }

  private void runOnEventLoop(Runnable task) {
    callOnEventLoop(
        () -> {
          task.run();
          return true;
        });
  }

  private <T> T callOnEventLoop(Supplier<T> task) {
    try {
      return CompletableFuture.supplyAsync(task, eventLoop).join();
    } catch (CompletionException e) {
      throw LumenException.unwrap(e) instanceof RuntimeException cause ? cause : e;
    }
  }
}
