package io.lumen.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.access.AccessControl;
import io.lumen.access.Port;
import io.lumen.cluster.FreePorts;
import io.lumen.credentials.CredentialsWriter;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Role;
import io.lumen.protocol.Status;
import io.lumen.security.CredentialFiles;
import io.lumen.security.Credentials;
import io.lumen.transport.ConnectionAdmission;
import io.lumen.transport.DescriptorBudget;
import io.lumen.transport.TcpListeners;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real sockets and workers. After each test, no frame may have been reordered or corrupted, no
 * thread may have failed, and the server must have released every buffer.
 */
@Timeout(120)
class ParallelInputHandlerTest {
  private static final int MAX_PHASE_BYTES = 1 << 20;
  private static final int MAX_BODY_BYTES = 40_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path credentialsDirectory;

  private volatile BooleanSupplier isSaturated = () -> true;
  private volatile boolean isEchoing;

  /** Whether the frames that the stage does not take may be overtaken. */
  private volatile boolean isOvertaking;

  private volatile LongFunction<Frame> frameFactory = id -> createFrame(id, MAX_BODY_BYTES);

  /** The server closes each connection at the frame with this request ID. */
  private volatile long lastRequestId = Long.MAX_VALUE;

  private final EventLoop serverLoop =
      NettyNetwork.startNodeEventLoop(
          "server",
          new ReaderPool(3, MAX_PHASE_BYTES),
          new SaturationDetector(System::nanoTime) {
            @Override
            public boolean isSaturated() {
              return isSaturated.getAsBoolean();
            }
          });
  private final EventLoop handshakeLoop = NettyNetwork.startEventLoop("handshake");
  private final EventLoop clientLoop = NettyNetwork.startEventLoop("client");
  private final Address address = new Address("127.0.0.1", FreePorts.reserve(1));
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final Queue<Channel> serverChannels = new ConcurrentLinkedQueue<>();
  private final Queue<Channel> clientChannels = new ConcurrentLinkedQueue<>();
  private final AtomicInteger completedCount = new AtomicInteger();
  private final AtomicInteger overtakenCount = new AtomicInteger();
  private final Stage stage = new Stage();
  private final AtomicInteger serverFrameCount = new AtomicInteger();
  private final AtomicLong maxAllocatedBytes = new AtomicLong();
  private Network network;

  /** Checks that request IDs count up from 0, and that each body matches its ID. */
  private class Receiver implements ConnectionHandler {
    final CompletableFuture<Connection> opened = new CompletableFuture<>();
    final CompletableFuture<String> closed = new CompletableFuture<>();
    final AtomicInteger frameCount = new AtomicInteger();

    @Override
    public void onOpened(Connection connection) {
      opened.complete(connection);
    }

    @Override
    public void onFrame(Frame frame) {
      if (frame.requestId() != frameCount.getAndIncrement() || closed.isDone()) {
        violations.add("Unexpected frame: requestId=" + frame.requestId());
      }
      checkBody(frame);
    }

    @Override
    public void onClosed(String reason) {
      closed.complete(reason);
    }
  }

  /** Checks that tickets have each connection's order, and that bodies last until processed. */
  private final class Stage implements ParallelStage {
    private final List<List<Map.Entry<ServerSession, Frame>>> groups = new ArrayList<>();
    private volatile boolean isInPhase;

    @Override
    public int startPhase(int threadCount) {
      isInPhase = true;
      while (groups.size() < threadCount) {
        groups.add(new ArrayList<>());
      }
      return ThreadLocalRandom.current().nextInt(2 * MAX_PHASE_BYTES);
    }

    @Override
    public void releaseGroups() {}

    @Override
    public boolean isGroupFull(int threadIndex) {
      return groups.get(threadIndex).size() >= 8;
    }

    @Override
    public synchronized void takeTicket(int threadIndex) {
      for (var entry : groups.get(threadIndex)) {
        if (entry.getValue().requestId() <= entry.getKey().lastOrderedId) {
          violations.add("A ticket is out of order: requestId=" + entry.getValue().requestId());
        }
        entry.getKey().lastOrderedId = entry.getValue().requestId();
      }
    }

    @Override
    public void processGroup(int threadIndex) {
      groups.get(threadIndex).forEach(entry -> checkBody(entry.getValue()));
      groups.get(threadIndex).clear();
    }

    @Override
    public void finishPhase() {
      isInPhase = false;
      if (!groups.stream().allMatch(List::isEmpty)) {
        violations.add("A group was not processed");
      }
    }
  }

  private final class ServerSession extends Receiver implements ParallelHandler {
    long lastOrderedId = -1;
    private final BitSet receivedIds = new BitSet();
    private boolean hasClosed;

    @Override
    public void onOpened(Connection connection) {
      super.onOpened(connection);
      connection.setParallelHandler(this);
    }

    @Override
    public ParallelStage getStage() {
      return stage;
    }

    @Override
    public Runnable tryAddFrame(Frame frame, int threadIndex) {
      if (frame.requestId() % 20 == 0) {
        return null;
      }
      stage.groups.get(threadIndex).add(Map.entry(this, frame));
      return () -> {
        completedCount.incrementAndGet();
        receiveFrame(frame.requestId());
      };
    }

    @Override
    public boolean mayOvertake(Frame frame) {
      return isOvertaking;
    }

    @Override
    public void onFrame(Frame frame) {
      checkBody(frame);
      receiveFrame(frame.requestId());
    }

    private void receiveFrame(long requestId) {
      int missingId = receivedIds.nextClearBit(0);
      while (isOvertaking && missingId % 20 == 0 && requestId % 20 != 0) {
        overtakenCount.incrementAndGet();
        missingId = receivedIds.nextClearBit(missingId + 1);
      }
      if (requestId != missingId || hasClosed || closed.isDone() || stage.isInPhase) {
        violations.add("Unexpected frame: requestId=" + requestId);
      }
      receivedIds.set((int) requestId);
      serverFrameCount.incrementAndGet();
      maxAllocatedBytes.accumulateAndGet(allocator.metric().usedDirectMemory(), Math::max);
      if (isEchoing) {
        opened.join().send(frameFactory.apply(requestId));
      }
      if (requestId == lastRequestId) {
        hasClosed = true;
        opened.join().close();
      }
    }
  }

  @BeforeAll
  static void createCredentials() throws Exception {
    new CredentialsWriter(credentialsDirectory, List.of(), Duration.ofDays(1)).createCluster();
  }

  @AfterEach
  void stopLoopsAndCheckInvariants() {
    List.of(handshakeLoop, serverLoop, clientLoop).forEach(NettyNetwork::stopEventLoop);
    assertThat(violations).isEmpty();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  private static Frame createFrame(long requestId, int maxBodyBytes) {
    var random = new SplittableRandom(requestId);
    byte[] bytes = new byte[random.nextInt(maxBodyBytes)];
    random.nextBytes(bytes);
    ByteBuffer body = ByteBuffer.wrap(bytes);
    return new Frame(FrameType.REPLICATE, Status.OK, requestId, 0, 0, 0, body);
  }

  private void checkBody(Frame frame) {
    if (!frame.body().equals(frameFactory.apply(frame.requestId()).body())) {
      violations.add("Corrupt body: requestId=" + frame.requestId());
    }
  }

  private void startServer(boolean isPlaintext) throws IOException {
    serverLoop.execute(
        () ->
            Thread.currentThread()
                .setUncaughtExceptionHandler((_, failure) -> violations.add(failure.toString())));
    var admission =
        new ConnectionAdmission(
            DescriptorBudget.forLimits(8_192, 1 << 30), new NettyScheduler(serverLoop));
    var budget = new ClientBufferLimiter.Budget(512 << 20);
    AccessControl access = AccessControl.load(credentialsDirectory, isPlaintext);
    new TcpListeners(serverLoop, handshakeLoop, InetAddress.getLoopbackAddress(), access, admission)
        .listen(
            Port.PEER,
            address.port(),
            channel -> {
              channel.config().setAllocator(allocator);
              serverChannels.add(channel);
              NettyNetwork.initializeChannel(channel, new ServerSession(), budget);
            });
    var files = new CredentialFiles(credentialsDirectory);
    network =
        new NettyNetwork(
            clientLoop,
            handshakeLoop,
            null,
            Credentials.load(files, Role.WRITE, isPlaintext)
                .withChannelListener((channel, _) -> clientChannels.add(channel)));
  }

  private List<Receiver> openConnections(int connectionCount) {
    List<Receiver> clients = Stream.generate(Receiver::new).limit(connectionCount).toList();
    clients.forEach(client -> network.connect(address, client));
    clients.forEach(client -> client.opened.join());
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> serverChannels.size() >= connectionCount);
    return clients;
  }

  private void sendFrames(List<Receiver> clients, int frameCount) {
    clientLoop.execute(
        () ->
            IntStream.range(0, frameCount)
                .mapToObj(frameFactory::apply)
                .forEach(frame -> clients.forEach(client -> client.opened.join().send(frame))));
  }

  private static void waitForEchoes(List<Receiver> clients, int frameCount) {
    await()
        .atMost(TIMEOUT)
        .until(() -> clients.stream().allMatch(client -> client.frameCount.get() == frameCount));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheOrderOfEachConnectionWhileTheReaderAlternates(boolean isPlaintext) throws Exception {
    isSaturated = () -> ThreadLocalRandom.current().nextInt(4) > 0;
    isEchoing = true;
    startServer(isPlaintext);
    List<Receiver> clients = openConnections(12);

    sendFrames(clients, 300);

    waitForEchoes(clients, 300);
    assertThat(completedCount.get()).isBetween(1, serverFrameCount.get() - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 1_500_000})
  void deliversTinyFramesAndThoseBeyondTheBufferOfAThread(int maxBodyBytes) throws Exception {
    frameFactory = id -> createFrame(id, id % 5 == 0 ? maxBodyBytes : 50);
    startServer(false);

    sendFrames(openConnections(3), 200);

    await().atMost(TIMEOUT).until(() -> serverFrameCount.get() == 600);
  }

  @Test
  void deliversOvertakenFramesOnceAndInOrder() throws Exception {
    isOvertaking = true;
    startServer(false);

    sendFrames(openConnections(4), 300);

    await().atMost(TIMEOUT).until(() -> serverFrameCount.get() == 1200);
    assertThat(overtakenCount.get()).isPositive();
  }

  @Test
  void usesNoWorkerUnlessSaturated() throws Exception {
    isSaturated = () -> false;
    isEchoing = true;
    startServer(false);
    List<Receiver> clients = openConnections(2);

    sendFrames(clients, 100);

    waitForEchoes(clients, 100);
    assertThat(completedCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversAllInputThatPrecedesARemoteClose(boolean isPlaintext) throws Exception {
    startServer(isPlaintext);

    for (int round = 1; round <= 10; round++) {
      List<Receiver> clients = openConnections(5);
      sendFrames(clients, 40);
      clients.forEach(client -> closeWhenFlushed(client.opened.join()));

      int expectedCount = 200 * round;
      await().atMost(TIMEOUT).until(() -> serverFrameCount.get() == expectedCount);
    }
    serverChannels.forEach(channel -> channel.closeFuture().syncUninterruptibly());
  }

  private void closeWhenFlushed(Connection connection) {
    new NettyScheduler(clientLoop)
        .schedule(
            1000,
            () -> {
              if (connection.getQueuedBytes() == 0) {
                connection.close();
              } else {
                closeWhenFlushed(connection);
              }
            });
  }

  /** A worker that read a reused descriptor would take the input of a later connection. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesConnectionsWhileWorkersReadThem(boolean isPlaintext) throws Exception {
    lastRequestId = 20;
    startServer(isPlaintext);

    for (int round = 0; round < 20; round++) {
      List<Receiver> clients = openConnections(6);
      var contexts =
          serverChannels.stream()
              .limit(2)
              .map(channel -> channel.pipeline().firstContext())
              .toList();
      sendFrames(clients, 60);
      // As a revocation does, from another thread and past the connection.
      for (ChannelHandlerContext context : contexts) {
        var _ = context.close();
      }
      clients.forEach(client -> client.closed.join());
      serverChannels.clear();
    }

    assertThat(completedCount.get()).isPositive();
  }

  @Test
  void boundsItsBuffersWhileManySendersHaveABacklog() throws Exception {
    int connectionCount = 40;
    startServer(false);

    sendFrames(openConnections(connectionCount), 100);

    await().atMost(TIMEOUT).until(() -> serverFrameCount.get() == 100 * connectionCount);
    // One phase in buffers that grow by doubling, and the frames that span two reads.
    assertThat(maxAllocatedBytes.get())
        .isLessThan(3L * MAX_PHASE_BYTES + 4L * connectionCount * MAX_BODY_BYTES);
  }

  @Test
  void stopsReadingAClientThatDoesNotReadItsRepliesAndResumesLater() throws Exception {
    int frameCount = 3000;
    isEchoing = true;
    startServer(false);
    List<Receiver> clients = openConnections(1);
    clientChannels.element().config().setAutoRead(false);

    sendFrames(clients, frameCount);

    await().atMost(TIMEOUT).until(() -> !serverChannels.element().config().isAutoRead());
    assertThat(serverFrameCount.get()).isLessThan(frameCount);
    clientChannels.element().config().setAutoRead(true);
    waitForEchoes(clients, frameCount);
    assertThat(maxAllocatedBytes.get()).isLessThan(16 << 20);
  }

  @Test
  void releasesItsBuffersIfTheLoopStopsUnderLoad() throws Exception {
    startServer(false);
    sendFrames(openConnections(8), 500);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> completedCount.get() > 0);

    NettyNetwork.stopEventLoop(serverLoop);

    assertThat(serverChannels).hasSize(8).noneMatch(Channel::isOpen);
  }
}
