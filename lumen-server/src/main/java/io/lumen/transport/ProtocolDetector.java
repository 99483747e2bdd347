package io.lumen.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.regex.Pattern;

/**
 * Withholds {@code channelActive} until the first input shows whether a client speaks HTTP or RESP.
 * Libraries send each RESP command as an array, and no HTTP method begins with its marker. An
 * inline command is a whole line without an HTTP version, which no empty line follows. A peer's
 * frame has a NUL byte, and gets the error of RESP, which its sender recognizes.
 */
final class ProtocolDetector extends ChannelInboundHandlerAdapter {
  private static final int MAX_LINE_BYTES = 1024;
  private static final Pattern RESP_START =
      Pattern.compile(
          "\\*|(?s:.{3})\\x00|(?!.* HTTP/)[A-Za-z].*\\n(?!\\r?\\n)", Pattern.UNIX_LINES);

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
    isResp = isRespInput(input);
    context.fireChannelActive().fireChannelRead(input);
    context.pipeline().remove(this);
  }

  private static boolean isRespInput(ByteBuf input) {
    String start =
        input.toString(
            input.readerIndex(), Math.min(input.readableBytes(), MAX_LINE_BYTES), ISO_8859_1);
    return RESP_START.matcher(start).lookingAt();
  }
}
