package io.lumen.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Makes an established TLS channel work in units of a whole read or flush, instead of a 16 KiB
 * record. {@link SslHandler} delivers each record in a buffer of its own, so that every large frame
 * would be copied together again. This handler precedes it, and decrypts a read into one buffer.
 * Output and closing remain with the {@link SslHandler}.
 */
final class BulkTls extends ChannelInboundHandlerAdapter {
  /** Bounds the plaintext of the incomplete record that the engine keeps from earlier reads. */
  static final int MAX_RECORD_BYTES = 16 << 10;

  /** Above the high mark, {@link SslHandler} splits a flush into several system calls. */
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(64 << 10, 160 << 10);

  private final SSLEngine engine;
  private final ChannelHandlerContext tlsContext;

  private BulkTls(SSLEngine engine, ChannelHandlerContext tlsContext) {
    this.engine = engine;
    this.tlsContext = tlsContext;
  }

  /** Does nothing on a plaintext channel. Call it after the handshake, and not during a read. */
  static void install(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    // The JDK's engine takes only whole records, so its incomplete input is in the SslHandler.
    if (tls != null && tls.engine() instanceof ReferenceCountedOpenSslEngine) {
      ChannelHandlerContext tlsContext = channel.pipeline().context(tls);
      channel.pipeline().addBefore(tlsContext.name(), null, new BulkTls(tls.engine(), tlsContext));
      // Encrypts each written buffer whole, without slicing it or copying it together with others.
      tls.setWrapDataSize(0);
      channel.config().setWriteBufferWaterMark(WATER_MARK);
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
  public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
    ByteBuf ciphertext = (ByteBuf) message;
    ByteBuf plaintext;
    try {
      plaintext = decrypt(ciphertext.nioBuffer());
    } finally {
      ciphertext.release();
    }
    tlsContext.fireChannelRead(plaintext);
    if (engine.isInboundDone()) {
      context.channel().close();
    }
  }

  private ByteBuf decrypt(ByteBuffer source) throws SSLException {
    ByteBuf plaintext = tlsContext.alloc().directBuffer(source.remaining() + MAX_RECORD_BYTES);
    try {
      ByteBuffer target = plaintext.nioBuffer(0, plaintext.capacity());
      decrypt(source, target);
      return plaintext.writerIndex(target.position()).retain();
    } finally {
      plaintext.release();
    }
  }

  /** Consumes all of {@code source}. One thread at a time may call it, beside the channel's own. */
  void decrypt(ByteBuffer source, ByteBuffer target) throws SSLException {
    SSLEngineResult result;
    do {
      result = engine.unwrap(source, target);
    } while (source.hasRemaining() && result.bytesConsumed() > 0);
    if (source.hasRemaining() && !engine.isInboundDone()) {
      throw new SSLException("The TLS engine consumed no input: " + result);
    }
  }

  /** Returns whether the remote end's close_notify has been decrypted. */
  boolean isInboundDone() {
    return engine.isInboundDone();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    tlsContext.fireChannelReadComplete();
  }
}
