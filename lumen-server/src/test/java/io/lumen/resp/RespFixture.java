package io.lumen.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lumen.gateway.FakeBackend;
import io.lumen.gateway.GatewayLimits;
import io.lumen.gateway.ManualScheduler;
import io.lumen.gateway.RecordGateway;
import io.lumen.network.Address;
import io.lumen.ring.Ring;
import io.lumen.routing.Directory;
import io.lumen.status.ClusterSummary;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A RESP service over a {@link FakeBackend} and in-memory channels. Text is ISO 8859-1. */
final class RespFixture implements Directory {
  final FakeBackend backend = new FakeBackend();
  final Set<Long> suspectedDiskIds = new HashSet<>();
  final Set<Long> downDiskIds = new HashSet<>();
  final ManualScheduler scheduler = new ManualScheduler();
  final RespService service;
  @Nullable Ring ring;

  RespFixture() {
    this(Authenticator.OPEN, 256 << 20);
  }

  RespFixture(Authenticator authenticator, long maxMemoryBytes) {
    var limits =
        new GatewayLimits(maxMemoryBytes, maxMemoryBytes / 4, maxMemoryBytes, 64 << 20, 32 << 20);
    service =
        new RespService(
            new RecordGateway(backend, scheduler, limits),
            "node-1",
            this,
            () -> ClusterSummary.EMPTY,
            authenticator);
  }

  static String encode(String... words) {
    var request = new StringBuilder("*" + words.length + "\r\n");
    for (String word : words) {
      request.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
    return request.toString();
  }

  Client connect() {
    var client = new Client();
    client.freezeTime();
    service.initializeChannel(client);
    return client;
  }

  @Override
  public @Nullable Ring getRing() {
    return ring;
  }

  @Override
  public Address findAddress(long diskId) {
    return new Address("127.0.0.1", 7000 + 10 * (int) diskId);
  }

  @Override
  public boolean isSuspected(long diskId) {
    return suspectedDiskIds.contains(diskId) || isDown(diskId);
  }

  @Override
  public boolean isDown(long diskId) {
    return downDiskIds.contains(diskId);
  }

  @Override
  public void requestRefresh(@Nullable Address source) {}

  /** One connection, seen from its client. */
  final class Client extends EmbeddedChannel {
    boolean isReadingReplies = true;
    InetAddress address = InetAddress.getLoopbackAddress();
    private boolean isRunningTasks;

    @Override
    protected SocketAddress remoteAddress0() {
      return new InetSocketAddress(address, 50_000);
    }

    @Override
    protected SocketAddress localAddress0() {
      return new InetSocketAddress(InetAddress.getLoopbackAddress(), 7011);
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer replies) throws Exception {
      if (isReadingReplies) {
        super.doWrite(replies);
      }
    }

    /** An embedded channel calls this in each write, but no event loop runs a task in another. */
    @Override
    public void runPendingTasks() {
      if (!isRunningTasks) {
        isRunningTasks = true;
        try {
          super.runPendingTasks();
        } finally {
          isRunningTasks = false;
        }
      }
    }

    void send(String input) {
      if (isOpen()) {
        writeInbound(Unpooled.wrappedBuffer(input.getBytes(ISO_8859_1)));
      }
    }

    /** Returns the replies that have arrived, and completes no request. */
    String receive() {
      do {
        runPendingTasks();
      } while (scheduler.runTasks());
      var replies = new StringBuilder();
      for (ByteBuf piece = readOutbound(); piece != null; piece = readOutbound()) {
        replies.append(piece.toString(ISO_8859_1));
        piece.release();
      }
      return replies.toString();
    }

    /** Completes every request, oldest first, and returns the replies. */
    String receiveAll() {
      var replies = new StringBuilder(receive());
      while (!backend.pendingRequests.isEmpty()) {
        backend.pendingRequests.removeFirst().run();
        replies.append(receive());
      }
      return replies.toString();
    }

    String call(String... words) {
      send(encode(words));
      return receiveAll();
    }
  }
}
