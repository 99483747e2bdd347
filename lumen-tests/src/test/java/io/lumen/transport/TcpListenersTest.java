package io.lumen.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.access.AccessControl;
import io.lumen.access.Port;
import io.lumen.cli.CommandResult;
import io.lumen.cli.Facility;
import io.lumen.cluster.FreePorts;
import io.lumen.cluster.LocalNode;
import io.lumen.credentials.CredentialsWriter;
import io.lumen.history.PacketFilter;
import io.lumen.network.Address;
import io.lumen.network.ClientBufferLimiter;
import io.lumen.network.Connection;
import io.lumen.network.ConnectionHandler;
import io.lumen.network.NettyNetwork;
import io.lumen.network.NettyScheduler;
import io.lumen.network.Network;
import io.lumen.network.ReadSizer;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Role;
import io.lumen.protocol.Status;
import io.lumen.security.CredentialFiles;
import io.lumen.security.Credentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Real sockets between a listener and a {@link NettyNetwork}, each with threads of its own. */
@Timeout(120)
class TcpListenersTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String OPENED = "opened";

  @TempDir static Path credentialsDirectory;

  private final EventLoop serverLoop = NettyNetwork.startEventLoop("server");
  private final EventLoop serverHandshakeLoop = NettyNetwork.startEventLoop("server-handshake");
  private final EventLoop clientLoop = NettyNetwork.startEventLoop("client");
  private final EventLoop clientHandshakeLoop = NettyNetwork.startEventLoop("client-handshake");
  private final Address address = new Address("127.0.0.1", FreePorts.reserve(1));
  private final BlockingQueue<Channel> admittedChannels = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> loopRelease = new CompletableFuture<>();
  private DescriptorBudget budget = DescriptorBudget.forLimits(8_192, 1 << 30);

  /** Reports {@link #OPENED} and the reason for the close. */
  private record EventRecorder(BlockingQueue<String> events) implements ConnectionHandler {
    @Override
    public void onOpened(Connection connection) {
      events.add(OPENED);
    }

    @Override
    public void onFrame(Frame frame) {}

    @Override
    public void onClosed(String reason) {
      events.add(reason);
    }
  }

  private record FrameExchange(List<Frame> sent, BlockingQueue<Frame> received)
      implements ConnectionHandler {
    @Override
    public void onOpened(Connection connection) {
      sent.forEach(connection::send);
    }

    @Override
    public void onFrame(Frame frame) {
      received.add(frame.copy());
    }

    @Override
    public void onClosed(String reason) {}
  }

  /** Returns all input shortly after its end, as a reply that needs other nodes would come. */
  private static final class DelayedEcho extends SimpleChannelInboundHandler<ByteBuf> {
    private final ByteBuf received = Unpooled.buffer();

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
      received.writeBytes(input);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        context.channel().config().setAutoRead(false);
        Runnable reply =
            () -> context.writeAndFlush(received).addListener(ChannelFutureListener.CLOSE);
        var _ = context.executor().schedule(reply, 1, TimeUnit.MILLISECONDS);
      }
    }
  }

  @BeforeAll
  static void createCredentials() throws Exception {
    new CredentialsWriter(credentialsDirectory, List.of(), Duration.ofDays(1)).createCluster();
  }

  @AfterEach
  void stopLoops() {
    loopRelease.complete(true);
    List.of(clientHandshakeLoop, clientLoop, serverHandshakeLoop, serverLoop)
        .forEach(NettyNetwork::stopEventLoop);
  }

  private ConnectionAdmission openPort(
      Port port, AccessControl access, Consumer<Channel> initializer) throws IOException {
    var admission = new ConnectionAdmission(budget, new NettyScheduler(serverLoop));
    new TcpListeners(serverLoop, serverHandshakeLoop, LOOPBACK, access, admission)
        .listen(port, address.port(), initializer);
    return admission;
  }

  private void openPeerPort() throws IOException {
    openPort(Port.PEER, AccessControl.load(credentialsDirectory, false), admittedChannels::add);
  }

  private Network createNetwork(Role role) {
    var credentials = Credentials.load(new CredentialFiles(credentialsDirectory), role, false);
    return new NettyNetwork(clientLoop, clientHandshakeLoop, null, credentials);
  }

  private BlockingQueue<String> openConnection(Network network) {
    var recorder = new EventRecorder(new LinkedBlockingQueue<>());
    network.connect(address, recorder);
    return recorder.events();
  }

  @Test
  void acceptsAndAuthenticatesWhileTheEventLoopIsBlocked() throws Exception {
    int connectionCount = 50;
    openPeerPort();
    serverLoop.execute(loopRelease::join);
    Network network = createNetwork(Role.WRITE);

    for (int count = 0; count < connectionCount; count++) {
      assertThat(openConnection(network).take()).isEqualTo(OPENED);
    }

    loopRelease.complete(true);
    for (int count = 0; count < connectionCount; count++) {
      assertThat((Object) admittedChannels.take().eventLoop()).isSameAs(serverLoop);
    }
  }

  @Test
  void countsEachHandshakeUntilItSucceedsOrFails() throws Exception {
    ConnectionAdmission admission =
        openPort(Port.PEER, AccessControl.load(credentialsDirectory, false), admittedChannels::add);

    try (var _ = new Socket(LOOPBACK, address.port())) {
      openConnection(createNetwork(Role.WRITE));
      admittedChannels.take();
      assertThat(admission.getPeerHandshakeCount()).isEqualTo(1);
    }

    while (admission.getPeerHandshakeCount() != 0) {
      Thread.sleep(1);
    }
  }

  @Test
  void connectsAndAuthenticatesWhileTheEventLoopIsBlocked() throws Exception {
    openPeerPort();
    clientLoop.execute(loopRelease::join);

    BlockingQueue<String> events = openConnection(createNetwork(Role.PEER));

    assertThat(admittedChannels.take().isActive()).isTrue();
    assertThat(events).isEmpty();
    loopRelease.complete(true);
    assertThat(events.take()).isEqualTo(OPENED);
  }

  @ParameterizedTest
  @EnumSource(Port.class)
  void registersAConnectionThatIsAcceptedDuringTheStop(Port port) throws Exception {
    var admission = new ConnectionAdmission(budget, new NettyScheduler(serverLoop));
    var listeners =
        new TcpListeners(serverLoop, serverHandshakeLoop, LOOPBACK, AccessControl.OPEN, admission);
    Map<Port, Channel> listenerByPort = new EnumMap<>(Port.class);
    for (Port openedPort : Port.values()) {
      listenerByPort.put(openedPort, listeners.listen(openedPort, 0, _ -> {}));
    }
    var accepted = new CompletableFuture<Boolean>();
    var registered = new CompletableFuture<Boolean>();
    var acceptBlocker =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object channel) {
            accepted.complete(true);
            loopRelease.join();
            context.fireChannelRead(channel);
            registered.complete(((Channel) channel).isRegistered());
          }
        };
    Channel listener = listenerByPort.get(port);
    serverHandshakeLoop.submit(() -> listener.pipeline().addFirst(acceptBlocker)).sync();

    try (var socket = new Socket()) {
      socket.connect(listener.localAddress());
      accepted.get();
      Thread stopThread = Thread.ofPlatform().start(listeners::stopHandshakeLoop);
      while (stopThread.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
      loopRelease.complete(true);
      stopThread.join();
    }

    assertThat(registered.get()).as("whether the accepted channel was registered").isTrue();
    assertThat(listenerByPort.values()).noneMatch(Channel::isOpen);
    assertThat(serverHandshakeLoop.isTerminated()).isTrue();
  }

  @Test
  void admitsAPeerWhenClientsHaveUsedTheirShare() throws Exception {
    budget = DescriptorBudget.forLimits(DescriptorBudget.MIN_DESCRIPTOR_LIMIT, 1 << 30);
    openPeerPort();
    Network clients = createNetwork(Role.ADMIN);
    Channel lastClient = null;
    for (int count = 0; count < budget.getPortClientLimit(0); count++) {
      openConnection(clients);
      lastClient = admittedChannels.take();
    }

    BlockingQueue<String> refused = openConnection(clients);
    while (refused.take().equals(OPENED)) {}
    assertThat(admittedChannels).isEmpty();
    openConnection(createNetwork(Role.PEER));
    assertThat(admittedChannels.take().isActive()).isTrue();
    lastClient.close().sync();
    openConnection(clients);
    assertThat(admittedChannels.take().isActive()).isTrue();
  }

  @Test
  void failsOutboundConnectionsBeyondThePeersShare() throws Exception {
    openPeerPort();
    var admission =
        new ConnectionAdmission(new DescriptorBudget(256, 1, 1, 1), new NettyScheduler(clientLoop));
    Network network = admission.limitNetwork(createNetwork(Role.PEER));
    BlockingQueue<String> first = openConnection(network);
    assertThat(first.take()).isEqualTo(OPENED);

    assertThat(openConnection(network).take()).contains("too many connections");
    admittedChannels.take().close().sync();
    assertThat(first.take()).contains("closed");
    assertThat(openConnection(network).take()).isEqualTo(OPENED);
  }

  @Test
  void appliesReadLimitThatIsSetAfterTheTlsHandshake() throws Exception {
    BlockingQueue<Integer> readSizes = new LinkedBlockingQueue<>();
    var sizeRecorder =
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            readSizes.add(input.readableBytes());
          }
        };
    openPort(
        Port.PEER,
        AccessControl.load(credentialsDirectory, false),
        channel -> {
          ReadSizer.forChannel(channel).setLargeReadCondition(() -> false);
          channel.pipeline().addFirst(sizeRecorder);
        });
    List<Frame> frames = createRandomFrames();

    createNetwork(Role.WRITE)
        .connect(address, new FrameExchange(frames, new LinkedBlockingQueue<>()));

    for (int unreadBytes = frames.stream().mapToInt(Frame::getSize).sum(); unreadBytes > 0; ) {
      int readBytes = readSizes.take();
      assertThat(readBytes).isLessThanOrEqualTo(2 << 10);
      unreadBytes -= readBytes;
    }
  }

  @Test
  void carriesFramesOfAnySizeOverTlsInBothDirections() throws Exception {
    List<Frame> frames = createRandomFrames();
    var server = new FrameExchange(frames, new LinkedBlockingQueue<>());
    var client = new FrameExchange(frames, new LinkedBlockingQueue<>());
    openPort(
        Port.PEER,
        AccessControl.load(credentialsDirectory, false),
        channel ->
            NettyNetwork.initializeChannel(
                channel, server, new ClientBufferLimiter.Budget(Long.MAX_VALUE)));

    createNetwork(Role.WRITE).connect(address, client);

    for (Frame expected : frames) {
      assertThat(server.received().take()).isEqualTo(expected);
      assertThat(client.received().take()).isEqualTo(expected);
    }
  }

  private static List<Frame> createRandomFrames() {
    var random = new SplittableRandom(1);
    return IntStream.range(0, 500)
        .mapToObj(
            requestId -> {
              byte[] body = new byte[random.nextInt(1 << random.nextInt(20))];
              random.nextBytes(body);
              return new Frame(
                  FrameType.REPLY, Status.OK, requestId, 0, 0, 0, ByteBuffer.wrap(body));
            })
        .toList();
  }

  @Test
  void losesNoInputOrHalfCloseThatRacesWithTheMove() throws Exception {
    openPort(
        Port.RESP, AccessControl.OPEN, channel -> channel.pipeline().addLast(new DelayedEcho()));

    for (int index = 0; index < 1_000; index++) {
      var accepting = new CompletableFuture<Boolean>();
      if (index % 2 == 0) {
        serverHandshakeLoop.execute(accepting::join);
      }
      try (var socket = new Socket(LOOPBACK, address.port())) {
        byte[] request = ("request " + index).getBytes(UTF_8);
        socket.getOutputStream().write(request);
        socket.shutdownOutput();
        accepting.complete(true);
        assertThat(socket.getInputStream().readAllBytes()).isEqualTo(request);
      }
    }
  }

  @Test
  void keepsAConnectionWhoseReceiverIsPausedWithAFullWindow() throws Exception {
    int byteCount = 64 << 20;
    openPort(Port.PEER, AccessControl.OPEN, admittedChannels::add);
    try (var socket = new Socket(LOOPBACK, address.port())) {
      socket.getOutputStream().write(0);
      Channel channel = admittedChannels.take();
      ChannelFuture write = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[byteCount]));

      assertThat(write.await(5, TimeUnit.SECONDS)).isFalse();

      socket.getInputStream().skipNBytes(byteCount);
      assertThat(write.await().isSuccess()).isTrue();
      assertThat(channel.config().getOption(ChannelOption.SO_KEEPALIVE)).isTrue();
    }
  }

  @Test
  void closesAConnectionWhosePacketsAreDropped() throws Exception {
    var listing = CommandResult.createProcess("sh", "-c", "nft list tables");
    Facility.PACKET_FILTER.assumeSuccess(CommandResult.runProcess(listing));
    var failure = new CompletableFuture<Throwable>();
    var failureRecorder =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failure.complete(cause);
          }
        };
    openPeerPort();
    assertThat(openConnection(createNetwork(Role.PEER)).take()).isEqualTo(OPENED);
    Channel channel = admittedChannels.take();
    serverLoop.submit(() -> channel.pipeline().addLast(failureRecorder)).sync();

    try (var filter = new PacketFilter(address.port(), address.port())) {
      var hosts = List.of(new LocalNode("", "", 0, "", address.host(), 0, 0, 0, ""));
      filter.dropPackets(hosts, hosts);
      channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).sync();

      assertThat(failure.get()).hasMessageContaining("no acknowledgement");
      channel.closeFuture().sync();
    }
  }
}
