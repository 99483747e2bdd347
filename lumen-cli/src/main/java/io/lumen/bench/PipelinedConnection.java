package io.lumen.bench;

import io.lumen.protocol.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One RESP or HTTP connection, which matches decoded replies to requests by their order. When it
 * closes, each unanswered request gets the reply {@link Outcome#TIMEOUT}. Its event loop owns it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed channel operation closes the channel.
final class PipelinedConnection extends ChannelInboundHandlerAdapter {
  private static final int MAX_BUFFERED_BYTES = 64 << 10;

  final String addressText;

  private final Channel channel;
  private final boolean isAutoPipelining;
  private final ArrayDeque<Consumer<Object>> replyHandlers = new ArrayDeque<>();
  private @Nullable ByteBuf bufferedRequests;
  private int bufferedRequestCount;
  private long progressNanos;

  /** Whether the handshake has succeeded, and the channel is still open. */
  boolean isReady;

  String closeReason = "the connection was closed";

  /**
   * With {@code isAutoPipelining}, requests accumulate while earlier ones are unanswered, and then
   * leave together, as in the ioredis feature of that name.
   */
  PipelinedConnection(Channel channel, InetSocketAddress address, boolean isAutoPipelining) {
    addressText = address.getHostString() + ":" + address.getPort();
    this.channel = channel;
    this.isAutoPipelining = isAutoPipelining;
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  boolean isIdle() {
    return replyHandlers.isEmpty();
  }

  /** Returns the buffer to which the caller appends one request, before {@link #maybeFlush}. */
  ByteBuf addRequest(Consumer<Object> replyHandler) {
    if (isIdle()) {
      progressNanos = System.nanoTime();
    }
    replyHandlers.add(replyHandler);
    bufferedRequestCount++;
    if (bufferedRequests == null) {
      bufferedRequests = channel.alloc().directBuffer();
    }
    return bufferedRequests;
  }

  void maybeFlush() {
    ByteBuf requests = bufferedRequests;
    boolean isWaiting = isAutoPipelining && replyHandlers.size() > bufferedRequestCount;
    if (requests != null && (!isWaiting || requests.readableBytes() >= MAX_BUFFERED_BYTES)) {
      bufferedRequests = null;
      bufferedRequestCount = 0;
      channel.writeAndFlush(requests, channel.voidPromise());
    }
  }

  void checkTimeout(long timeoutNanos) {
    if (!isIdle() && System.nanoTime() - progressNanos > timeoutNanos) {
      close("no reply arrived before the timeout");
    }
  }

  void close(String reason) {
    isReady = false;
    closeReason = reason;
    channel.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object reply) {
    replyHandlers.remove().accept(reply);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    progressNanos = System.nanoTime();
    maybeFlush();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause.toString());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isReady = false;
    ReferenceCountUtil.release(bufferedRequests);
    bufferedRequests = null;
    while (!isIdle()) {
      replyHandlers.remove().accept(Outcome.TIMEOUT);
    }
  }
}
