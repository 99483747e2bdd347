package io.lumen.security;

import io.lumen.protocol.Role;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the connecting side of the peer port needs: a token to prove, and the certificate authority
 * to trust. Thread-safe.
 *
 * <p>Every new connection reads the files again, so they can change while a client runs. The
 * factory methods throw {@link IllegalArgumentException}, naming the file, if one is missing or
 * invalid; afterwards, such a file leaves its last valid content in use.
 */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
public final class Credentials {
  private static final AttributeKey<Secret> SECRET =
      AttributeKey.valueOf(Credentials.class, "secret");

  private final Supplier<Secret> secret;
  private final @Nullable Supplier<ClientTls> tls;
  private final AuthenticationMonitor monitor;
  private final BiConsumer<Channel, Secret> channelListener;

  /** Runs before a connection reads the secret, if the nodes have rejected the previous one. */
  private final Runnable rejectionListener;

  private Credentials(Supplier<Secret> secret, @Nullable Supplier<ClientTls> tls) {
    this(
        secret,
        tls,
        new AuthenticationMonitor(System::nanoTime),
        (channel, usedSecret) -> {},
        () -> {});
  }

  private Credentials(
      Supplier<Secret> secret,
      @Nullable Supplier<ClientTls> tls,
      AuthenticationMonitor monitor,
      BiConsumer<Channel, Secret> channelListener,
      Runnable rejectionListener) {
    this.secret = secret;
    this.tls = tls;
    this.monitor = monitor;
    this.channelListener = channelListener;
    this.rejectionListener = rejectionListener;
  }

  /** Returns credentials for TLS from the PEM file of the certificate authority and a token. */
  public static Credentials forTls(Path authorityCertificate, String token) {
    return forTls(authorityCertificate, () -> token);
  }

  /**
   * As {@link #forTls(Path, String)}. Every new connection calls {@code token}, which must not
   * block.
   */
  public static Credentials forTls(Path authorityCertificate, Supplier<String> token) {
    return new Credentials(
        createSecretSupplier(token), ClientTls.createSupplier(authorityCertificate));
  }

  /** Returns credentials for nodes that run with {@code --plaintext}. The token is never sent. */
  public static Credentials forPlaintext(String token) {
    return forPlaintext(() -> token);
  }

  /**
   * As {@link #forPlaintext(String)}. Every new connection calls {@code token}, which must not
   * block.
   */
  public static Credentials forPlaintext(Supplier<String> token) {
    return new Credentials(createSecretSupplier(token), null);
  }

  /** Calls {@code token} on one thread at a time, so that it need not be thread-safe. */
  private static Supplier<Secret> createSecretSupplier(Supplier<String> token) {
    var lock = new Object();
    return new ReloadingSupplier<>(
        () -> {
          synchronized (lock) {
            return token.get();
          }
        },
        Secret::new);
  }

  /** Uses {@code ca.crt} and the most privileged token of a credentials directory, for TLS. */
  public static Credentials load(Path directory) {
    return load(directory, false);
  }

  /** As {@link #load(Path)}; with {@code isPlaintext} it uses no TLS and needs no certificate. */
  public static Credentials load(Path directory, boolean isPlaintext) {
    var files = new CredentialFiles(directory);
    // A file that is being replaced is briefly missing, so the role falls only after a rejection.
    var role = new AtomicReference<>(files.findClientRole());
    Supplier<Role> selector =
        () ->
            role.accumulateAndGet(
                files.findClientRole(),
                (previous, found) -> found.includes(previous) ? found : previous);
    return load(files, selector, isPlaintext, () -> role.set(Role.NONE));
  }

  /**
   * As {@link #load(Path, boolean)}, with the secret of one role.
   *
   * @hidden
   */
  public static Credentials load(CredentialFiles files, Role role, boolean isPlaintext) {
    return load(files, () -> role, isPlaintext, () -> {});
  }

  private static Credentials load(
      CredentialFiles files, Supplier<Role> role, boolean isPlaintext, Runnable rejectionListener) {
    return new Credentials(
        new ReloadingSupplier<>(() -> files.readSecrets(role.get()).get(0), Function.identity()),
        isPlaintext ? null : ClientTls.createSupplier(files.getAuthorityCertificate()),
        new AuthenticationMonitor(System::nanoTime),
        (channel, usedSecret) -> {},
        rejectionListener);
  }

  /**
   * Returns credentials that call the suppliers for every new connection, as a node's do. {@code
   * channelListener} gets each established channel with the secret of its handshake.
   *
   * @hidden
   */
  public static Credentials forSuppliers(
      Supplier<Secret> secret,
      @Nullable Supplier<ClientTls> tls,
      BiConsumer<Channel, Secret> channelListener) {
    return new Credentials(
        secret, tls, new AuthenticationMonitor(System::nanoTime), channelListener, () -> {});
  }

  /**
   * Returns a copy that reports its handshakes to {@code newMonitor}.
   *
   * @hidden
   */
  public Credentials withMonitor(AuthenticationMonitor newMonitor) {
    return new Credentials(secret, tls, newMonitor, channelListener, rejectionListener);
  }

  /**
   * Returns a copy that passes {@code listener} each established channel with its secret.
   *
   * @hidden
   */
  public Credentials withChannelListener(BiConsumer<Channel, Secret> listener) {
    return new Credentials(
        secret, tls, monitor, channelListener.andThen(listener), rejectionListener);
  }

  public boolean usesTls() {
    return tls != null;
  }

  /**
   * Adds the handlers that secure an outbound channel.
   *
   * @hidden
   */
  public void initializeChannel(Channel channel) {
    if (tls != null) {
      tls.get().initializeChannel(channel);
    }
    if (monitor.findFailureReason() != null) {
      rejectionListener.run();
    }
    Secret currentSecret = secret.get();
    channel.pipeline().addLast(new ClientHandshake(currentSecret, monitor));
    channel.attr(SECRET).set(currentSecret);
  }

  /**
   * Reports that an initialized channel has ended its handshakes and is on its final event loop.
   *
   * @hidden
   */
  public void reportEstablishedChannel(Channel channel) {
    channelListener.accept(channel, channel.attr(SECRET).get());
  }

  @Override
  public String toString() {
    return "Credentials[tls=%s]".formatted(tls != null);
  }
}
