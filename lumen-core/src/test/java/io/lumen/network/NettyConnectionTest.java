package io.lumen.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NettyConnectionTest {
  private static final int SOCKET_BUFFER_BYTES = 64 << 10;
  private static final int REQUEST_BYTES = 256;
  private static final int REQUEST_COUNT = 8192;
  private static final int REPLY_BODY_BYTES = 32 << 10;
  private static final int BLOCKED_WRITE_MILLIS = 1000;

  private final EventLoop eventLoop = NettyNetwork.startEventLoop("test-server");
  private final AtomicLong maxQueuedBytes = new AtomicLong();

  @AfterEach
  void stopServer() {
    eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  @Timeout(120)
  void stopsReadingFromClientThatReadsNoRepliesAndResumesAfterwards() throws IOException {
    ByteBuffer requests = encodeRequests();
    try (SocketChannel client = SocketChannel.open()) {
      client.setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_BYTES);
      client.connect(startServer());

      writeUntilBlocked(client, requests);

      assertThat(requests.remaining()).as("request bytes that the server left unread").isPositive();
      var replies = new DataInputStream(client.socket().getInputStream());
      ByteBuffer reply =
          ByteBuffer.allocate(Frame.HEADER_BYTES + REPLY_BODY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      for (int requestId = 0; requestId < requests.position() / REQUEST_BYTES; requestId++) {
        replies.readFully(reply.array());
        assertThat(Frame.decode(reply, 0).requestId()).isEqualTo(requestId);
      }
    }
    assertThat(maxQueuedBytes.get()).isLessThan(5 << 20);
  }

  private static ByteBuffer encodeRequests() {
    var sink = new ByteSink();
    for (int requestId = 0; requestId < REQUEST_COUNT; requestId++) {
      int offset = sink.reserve(REQUEST_BYTES);
      createFrame(FrameType.GET_STATUS, requestId, REQUEST_BYTES - Frame.HEADER_BYTES)
          .encode(sink.getBuffer(), offset);
    }
    return sink.toBuffer();
  }

  private static Frame createFrame(FrameType type, long requestId, int bodyBytes) {
    return new Frame(type, Status.OK, requestId, 0, 0, 0, ByteBuffer.allocate(bodyBytes));
  }

  private static void writeUntilBlocked(SocketChannel client, ByteBuffer bytes) throws IOException {
    try (Selector selector = Selector.open()) {
      client.configureBlocking(false).register(selector, SelectionKey.OP_WRITE);
      while (bytes.hasRemaining() && selector.select(key -> {}, BLOCKED_WRITE_MILLIS) > 0) {
        client.write(bytes);
      }
    }
    client.configureBlocking(true);
  }

  private SocketAddress startServer() {
    return new ServerBootstrap()
        .group(eventLoop)
        .channel(EpollServerSocketChannel.class)
        .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                NettyNetwork.initializeChannel(
                    channel, new ReplyingHandler(), new ClientBufferLimiter.Budget(Long.MAX_VALUE));
              }
            })
        .bind(InetAddress.getLoopbackAddress(), 0)
        .syncUninterruptibly()
        .channel()
        .localAddress();
  }

  private final class ReplyingHandler implements ConnectionHandler {
    private Connection connection;

    @Override
    public void onOpened(Connection opened) {
      connection = opened;
    }

    @Override
    public void onFrame(Frame frame) {
      connection.send(createFrame(FrameType.REPLY, frame.requestId(), REPLY_BODY_BYTES));
      maxQueuedBytes.accumulateAndGet(connection.getQueuedBytes(), Math::max);
    }

    @Override
    public void onClosed(String reason) {}
  }
}
