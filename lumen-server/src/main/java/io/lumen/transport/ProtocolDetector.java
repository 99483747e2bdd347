package io.lumen.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Withholds {@code channelActive} until the first byte shows whether a client speaks HTTP or RESP.
 * Libraries send each RESP command as an array, and no HTTP method begins with its marker.
 */
final class ProtocolDetector extends ChannelInboundHandlerAdapter {
  private static final byte RESP_ARRAY_MARKER = '*';

  private boolean isResp;

  /** Returns false if it has seen no input. */
  boolean isResp() {
    return isResp;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {}

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    isResp = input.getByte(input.readerIndex()) == RESP_ARRAY_MARKER;
    context.fireChannelActive().fireChannelRead(input);
    context.pipeline().remove(this);
  }
}
