package io.lumen.http;

import io.lumen.gateway.RecordGateway;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Holds a connection's input before the HTTP decoder, and passes it on in small slices on demand.
 * Decoded requests take about 30 times the memory of their bytes, so a pipeline waits undecoded.
 */
final class InputQueue extends ChannelInboundHandlerAdapter {
  /** No quota counts the requests of a decoded slice, so they must fit in a connection's share. */
  private static final int MIN_SLICE_BYTES = 512;

  private final Queue<ByteBuf> buffers = new ArrayDeque<>();
  private final RecordGateway.Account account;
  private final Runnable listener;
  private @Nullable ChannelHandlerContext context;
  private long capacity;
  private boolean isShutDown;

  /** {@code listener} runs when input arrives or ends. */
  InputQueue(RecordGateway.Account account, Runnable listener) {
    this.account = account;
    this.listener = listener;
  }

  boolean isEmpty() {
    return buffers.isEmpty();
  }

  /** Returns the memory of the queued buffers. */
  long getCapacity() {
    return capacity;
  }

  /** Returns whether the client has closed its sending side. */
  boolean isShutDown() {
    return isShutDown;
  }

  /**
   * Passes one slice to the decoder, and returns its size. The queue must not be empty.
   *
   * @param bodyBytes how many of the next bytes are known to belong to a body
   */
  int decodeSlice(long bodyBytes) {
    int sliceBytes = Math.clamp(bodyBytes, MIN_SLICE_BYTES, Integer.MAX_VALUE);
    ByteBuf buffer = buffers.element();
    boolean isLastSlice = buffer.readableBytes() <= sliceBytes;
    capacity -= isLastSlice ? buffer.capacity() : 0;
    ByteBuf slice = isLastSlice ? buffers.remove() : buffer.readRetainedSlice(sliceBytes);
    int byteCount = slice.readableBytes();
    Objects.requireNonNull(context).fireChannelRead(slice);
    return byteCount;
  }

  void discardAll() {
    buffers.forEach(ByteBuf::release);
    buffers.clear();
    capacity = 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext readContext, Object bytes) {
    context = readContext;
    var buffer = (ByteBuf) bytes;
    account.recordInput(buffer.readableBytes());
    buffers.add(buffer);
    capacity += buffer.capacity();
    listener.run();
  }

  /** Not passed on: a decoder that has produced nothing would ask for more input. */
  @Override
  public void channelReadComplete(ChannelHandlerContext unused) {}

  @Override
  public void userEventTriggered(ChannelHandlerContext unused, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isShutDown = true;
      listener.run();
    }
  }
}
