package io.lumen.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * The mutual challenge and response that opens a connection to the peer port, in four {@code
 * AUTHENTICATE} frames: the client's nonce, the server's nonce, the client's proof, the server's
 * proof. A proof is the HMAC of the side's name and both nonces, so the secret is never sent, and a
 * proof is of no use on another connection or in the other direction.
 *
 * <p>Invariant: later handlers see {@code channelActive}, and any input, only after success. A
 * failure reaches them as an exception, on which they close the channel.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in channelInactive.
public abstract class Handshake extends ByteToMessageDecoder {
  protected static final String CLIENT_SIDE = "lumen client proof";
  protected static final String SERVER_SIDE = "lumen server proof";

  /** The size of a nonce and of a proof. */
  private static final int FIELD_BYTES = 32;

  private static final int MAX_BODY_BYTES = 512;

  /** Applies to each step, so that a busy node does not lose the work of the earlier ones. */
  private static final int TIMEOUT_SECONDS = 10;

  private static final SecureRandom RANDOM = new SecureRandom();

  private @Nullable Future<?> timeout;
  private boolean isFinished;

  /** Handles one frame of the other side; throws {@link ProtocolException} to fail. */
  protected abstract void onFrame(ChannelHandlerContext context, Frame frame);

  @Override
  public void channelActive(ChannelHandlerContext context) {
    restartTimeout(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      restartTimeout(context);
    }
    super.userEventTriggered(context, event);
  }

  private void restartTimeout(ChannelHandlerContext context) {
    cancelTimeout();
    var failure = "authentication did not advance within " + TIMEOUT_SECONDS + " s";
    Runnable expiry = () -> context.fireExceptionCaught(new ProtocolException(failure));
    timeout = context.executor().schedule(expiry, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (isFinished) {
      input.skipBytes(input.readableBytes());
    } else if (input.readableBytes() >= Frame.HEADER_BYTES) {
      ByteBuffer bytes = input.nioBuffer().order(ByteOrder.LITTLE_ENDIAN);
      try {
        int size = Frame.readSize(bytes, 0, MAX_BODY_BYTES);
        if (size <= bytes.limit()) {
          input.skipBytes(size);
          restartTimeout(context);
          onFrame(context, Frame.decode(bytes, 0));
        }
      } catch (ProtocolException e) {
        isFinished = true;
        throw e;
      }
    }
  }

  @Override
  protected final void handlerRemoved0(ChannelHandlerContext context) {
    cancelTimeout();
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  /** Hands the connection to the later handlers. */
  protected final void complete(ChannelHandlerContext context) {
    context.fireChannelActive();
    context.pipeline().remove(this);
  }

  /** Returns the encoded frame that refuses a connection, which a client of any kind can read. */
  public static ByteBuf encodeRefusal(String reason) {
    return encodeFrame(Status.REFUSED, Frame.encodeText(reason));
  }

  protected static void sendField(ChannelHandlerContext context, byte[] field) {
    context.writeAndFlush(encodeFrame(Status.OK, ByteBuffer.wrap(field)));
  }

  protected static byte[] readField(Frame frame) {
    if (frame.type() != FrameType.AUTHENTICATE || frame.body().remaining() != FIELD_BYTES) {
      throw new ProtocolException(
          "Invalid authentication frame: type=%s, bodyLength=%d"
              .formatted(frame.type(), frame.body().remaining()));
    }
    byte[] field = new byte[FIELD_BYTES];
    frame.body().get(field);
    return field;
  }

  protected static byte[] createNonce() {
    return createNonce(RANDOM);
  }

  static byte[] createNonce(SecureRandom random) {
    byte[] nonce = new byte[FIELD_BYTES];
    random.nextBytes(nonce);
    return nonce;
  }

  protected static byte[] computeProof(
      Secret secret, String side, byte[] clientNonce, byte[] serverNonce) {
    Mac mac = secret.createMac();
    mac.update(side.getBytes(UTF_8));
    mac.update(clientNonce);
    return mac.doFinal(serverNonce);
  }

  static Frame createFrame(Status status, ByteBuffer body) {
    return new Frame(FrameType.AUTHENTICATE, status, 0, 0, 0, 0, body);
  }

  private static ByteBuf encodeFrame(Status status, ByteBuffer body) {
    Frame frame = createFrame(status, body);
    ByteBuffer bytes = ByteBuffer.allocate(frame.getSize()).order(ByteOrder.LITTLE_ENDIAN);
    frame.encode(bytes, 0);
    return Unpooled.wrappedBuffer(bytes.array());
  }
}
