package io.lumen.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PollingEventLoopTest {
  private static final int BACKLOG_TASK_COUNT = 500;

  /** Netty checks the time after every 64 tasks, so a slower machine runs no more of them. */
  @Test
  void readsASocketBeforeItsBacklogOfTasksHasRun() throws Exception {
    EventLoop loop = NettyNetwork.startEventLoop("polling-test");
    var finishedCount = new AtomicInteger();
    var countAtRead = new CompletableFuture<Integer>();
    Channel channel = NettyNetwork.createChannel();
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object input) {
                ReferenceCountUtil.release(input);
                countAtRead.complete(finishedCount.get());
              }
            });
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      loop.register(channel).sync();
      channel.connect(server.getLocalSocketAddress()).sync();
      try (Socket peer = server.accept()) {
        loop.submit(
                () -> {
                  peer.getOutputStream().write(1);
                  for (int count = 0; count < BACKLOG_TASK_COUNT; count++) {
                    var unused =
                        loop.submit(
                            () -> {
                              Thread.sleep(1);
                              return finishedCount.incrementAndGet();
                            });
                  }
                  return true;
                })
            .sync();

        assertThat(countAtRead.get(30, TimeUnit.SECONDS)).isLessThan(BACKLOG_TASK_COUNT);
      }
    } finally {
      NettyNetwork.stopEventLoop(loop);
    }
  }
}
