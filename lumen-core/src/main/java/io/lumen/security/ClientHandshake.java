package io.lumen.security;

import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Status;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The connecting side of a {@link Handshake}. */
public final class ClientHandshake extends Handshake {
  /** The default algorithm has one lock, on which the handshakes of all clients would queue. */
  private static final ThreadLocal<SecureRandom> THREAD_RANDOM =
      ThreadLocal.withInitial(ClientHandshake::createRandom);

  private final Secret secret;
  private final AuthenticationMonitor monitor;
  private final byte[] clientNonce = createNonce(THREAD_RANDOM.get());
  private byte[] serverNonce = new byte[0];
  private String address = "";

  public ClientHandshake(Secret secret, AuthenticationMonitor monitor) {
    this.monitor = monitor;
    this.secret = secret;
  }

  private static SecureRandom createRandom() {
    try {
      return SecureRandom.getInstance("DRBG");
    } catch (NoSuchAlgorithmException restrictedProviders) {
      return new SecureRandom();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    super.channelActive(context);
    if (context.channel().remoteAddress() instanceof InetSocketAddress remoteAddress) {
      address = NetUtil.toSocketAddressString(remoteAddress);
    }
    sendField(context, clientNonce);
  }

  @Override
  protected void onFrame(ChannelHandlerContext context, Frame frame) {
    if (frame.status() != Status.OK) {
      throw recordRejection(frame.decodeText());
    }
    byte[] field = readField(frame);
    if (serverNonce.length == 0) {
      serverNonce = field;
      sendField(context, computeProof(secret, CLIENT_SIDE, clientNonce, serverNonce));
    } else if (MessageDigest.isEqual(
        computeProof(secret, SERVER_SIDE, clientNonce, serverNonce), field)) {
      monitor.recordOpenedConnection(address);
      context
          .channel()
          .closeFuture()
          .addListener(closing -> monitor.recordClosedConnection(address));
      complete(context);
    } else {
      throw recordRejection("the node did not prove that it knows the token or secret");
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof SslHandshakeCompletionEvent completion && !completion.isSuccess()) {
      context.fireExceptionCaught(explainTlsFailure(completion.cause()));
    }
    super.userEventTriggered(context, event);
  }

  /** Only an invalid certificate is a rejection; a timeout or a reset may pass by itself. */
  private ProtocolException explainTlsFailure(Throwable failure) {
    List<Throwable> causes =
        Stream.iterate(failure, Objects::nonNull, Throwable::getCause).toList();
    Throwable rootCause = causes.get(causes.size() - 1);
    if (rootCause instanceof CertificateExpiredException) {
      return recordRejection(
          "the node's certificate has expired (%s); renew it with 'lumen credentials issue'"
              .formatted(rootCause.getMessage()));
    }
    String reason =
        "TLS handshake failed; check that the node uses TLS and the same ca.crt: " + rootCause;
    return causes.stream().anyMatch(CertificateException.class::isInstance)
        ? recordRejection(reason)
        : new ProtocolException(reason);
  }

  private ProtocolException recordRejection(String reason) {
    monitor.recordRejection(address, reason);
    return new ProtocolException(reason);
  }
}
