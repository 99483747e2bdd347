package io.lumen.security;

import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Status;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the four frames of a {@link Handshake} between the other frames of an open connection,
 * with another secret. Deleting the earlier secret then does not close that connection.
 *
 * <p>Invariant: each side adopts the secret only once the other side has proven it. Call it on the
 * channel's event loop. It passes each frame to the channel's last handler, as a user event.
 */
public abstract sealed class Reauthentication {
  /** Receives the {@code AUTHENTICATE} frames of an established channel. */
  public static final AttributeKey<Reauthentication> KEY =
      AttributeKey.valueOf(Reauthentication.class, "reauthentication");

  private final Channel channel;

  /** Each is empty until the running exchange has it. */
  byte[] clientNonce = new byte[0];

  byte[] serverNonce = new byte[0];

  private Reauthentication(Channel channel) {
    this.channel = channel;
  }

  /** Handles one frame of the other side; throws {@link ProtocolException} to close the channel. */
  public abstract void onFrame(Frame frame);

  final byte[] computeProof(Secret secret, String side) {
    return Handshake.computeProof(secret, side, clientNonce, serverNonce);
  }

  final void sendField(byte[] field) {
    sendFrame(Status.OK, ByteBuffer.wrap(field));
  }

  final void sendFrame(Status status, ByteBuffer body) {
    channel.pipeline().fireUserEventTriggered(Handshake.createFrame(status, body));
  }

  final void endExchange() {
    clientNonce = new byte[0];
    serverNonce = new byte[0];
  }

  /** The connecting side. */
  public static final class Client extends Reauthentication {
    private final Supplier<Secret> currentSecret;
    private final Consumer<Secret> successListener;
    private Secret attemptedSecret;

    public Client(
        Channel channel,
        Secret handshakeSecret,
        Supplier<Secret> currentSecret,
        Consumer<Secret> successListener) {
      super(channel);
      this.currentSecret = currentSecret;
      this.successListener = successListener;
      attemptedSecret = handshakeSecret;
    }

    /** Starts an exchange if the current secret has changed, at once or after the running one. */
    public void proveCurrentSecret() {
      Secret secret = currentSecret.get();
      if (clientNonce.length == 0 && !secret.equals(attemptedSecret)) {
        attemptedSecret = secret;
        clientNonce = Handshake.createNonce();
        sendField(clientNonce);
      }
    }

    @Override
    public void onFrame(Frame frame) {
      if (clientNonce.length == 0) {
        throw new ProtocolException("Authentication frame outside an exchange");
      } else if (frame.status() == Status.OK && serverNonce.length == 0) {
        serverNonce = Handshake.readField(frame);
        sendField(computeProof(attemptedSecret, Handshake.CLIENT_SIDE));
        return;
      } else if (frame.status() == Status.OK
          && MessageDigest.isEqual(
              computeProof(attemptedSecret, Handshake.SERVER_SIDE), Handshake.readField(frame))) {
        successListener.accept(attemptedSecret);
      }
      endExchange();
      proveCurrentSecret();
    }
  }

  /** The accepting side. After a refusal, the connection keeps its earlier secret. */
  public static final class Server extends Reauthentication {
    private final Function<Predicate<Secret>, @Nullable Secret> authenticator;

    /** {@code authenticator} adopts and returns the secret that the predicate accepts, if any. */
    public Server(Channel channel, Function<Predicate<Secret>, @Nullable Secret> authenticator) {
      super(channel);
      this.authenticator = authenticator;
    }

    @Override
    public void onFrame(Frame frame) {
      byte[] field = Handshake.readField(frame);
      if (clientNonce.length == 0) {
        clientNonce = field;
        serverNonce = Handshake.createNonce();
        sendField(serverNonce);
        return;
      }
      Secret secret =
          authenticator.apply(
              it -> MessageDigest.isEqual(computeProof(it, Handshake.CLIENT_SIDE), field));
      if (secret == null) {
        sendFrame(Status.REFUSED, Frame.EMPTY_BODY);
      } else {
        sendField(computeProof(secret, Handshake.SERVER_SIDE));
      }
      endExchange();
    }
  }
}
