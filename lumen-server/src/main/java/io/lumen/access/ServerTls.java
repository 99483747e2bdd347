package io.lumen.access;

import io.lumen.security.CredentialFiles;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/**
 * TLS on accepted channels. The engine is created only when a TLS record arrives, so a kernel
 * probe, which connects and closes, costs no cryptography.
 */
final class ServerTls {
  private final SslContext context;

  ServerTls(CredentialFiles files) {
    try {
      context =
          ServerKeys.createContextBuilder(files.getNodeCertificate(), files.getNodeKey())
              .protocols("TLSv1.3", "TLSv1.2")
              .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw CredentialFiles.createReadFailure(files.getNodeKey(), e);
    }
  }

  /** A client that speaks plaintext gets {@code refusal}, and none of its input is passed on. */
  void initializeChannel(Channel channel, Supplier<ByteBuf> refusal) {
    channel
        .pipeline()
        .addLast(
            new OptionalSslHandler(context) {
              @Override
              protected ChannelHandler newNonSslHandler(ChannelHandlerContext unused) {
                return new PlaintextRefuser(refusal);
              }
            });
  }

  /** Withholds {@code channelActive} from later handlers until the TLS handshake has succeeded. */
  static final class CompletionGate extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {}

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
        context.fireChannelActive();
        context.pipeline().remove(this);
      } else {
        context.fireUserEventTriggered(event);
      }
    }
  }

  private static final class PlaintextRefuser extends SimpleChannelInboundHandler<ByteBuf> {
    private final Supplier<ByteBuf> refusal;

    PlaintextRefuser(Supplier<ByteBuf> refusal) {
      this.refusal = refusal;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
      context.writeAndFlush(refusal.get()).addListener(ChannelFutureListener.CLOSE);
    }
  }
}
