package io.lumen.client;

import io.lumen.network.Address;
import io.lumen.routing.RouterConfig;
import io.lumen.security.Credentials;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The immutable settings of a {@link LumenClient}.
 *
 * @param seeds the peer ports of one or more nodes; the client learns the others from them
 * @param timeout the deadline of each request, and of connecting, which excludes a completed TLS
 *     handshake; 5 s by default
 * @param linger while requests are in flight, batches leave at most this often; 1 ms by default
 * @param maxPendingBytes the limit on the bytes of unanswered writes, and separately of unanswered
 *     reads; 32 MiB by default. A written record counts as at least 128 bytes.
 * @param maxBlock how long a caller waits at that limit, or below it while the whole cluster is
 *     saturated, before OVERLOADED; null, the default, means {@code timeout}
 * @param credentials null by default, which suits only nodes on loopback that have none
 */
public record ClientOptions(
    List<Address> seeds,
    Duration timeout,
    Duration linger,
    int maxPendingBytes,
    @Nullable Duration maxBlock,
    @Nullable Credentials credentials) {
  /** A deadline in nanoseconds must not overflow. */
  private static final Duration MAX_DURATION = Duration.ofDays(36_500);

  /** Checks the settings. */
  public ClientOptions {
    seeds = List.copyOf(seeds);
    if (seeds.isEmpty() || timeout.compareTo(Duration.ZERO) <= 0 || maxPendingBytes < 1) {
      throw new IllegalArgumentException(
          "seeds must not be empty, and the limits must be positive: seeds=%s, timeout=%s, maxPendingBytes=%d"
              .formatted(seeds, timeout, maxPendingBytes));
    }
    if (timeout.compareTo(MAX_DURATION) > 0 || linger.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          "timeout and linger must be at most 100 years: timeout=%s, linger=%s"
              .formatted(timeout, linger));
    }
  }

  /** Returns the default settings for seeds of the form {@code HOST:PORT[,HOST:PORT...]}. */
  public static ClientOptions forSeeds(String seeds) {
    return forSeeds(
        Arrays.stream(seeds.split(",")).map(String::strip).map(Address::parse).toList());
  }

  /** Returns the default settings for these seeds. */
  public static ClientOptions forSeeds(List<Address> seeds) {
    return new ClientOptions(
        seeds,
        Duration.ofNanos(RouterConfig.DEFAULT.timeoutNanos()),
        Duration.ofNanos(RouterConfig.DEFAULT.lingerNanos()),
        32 << 20,
        null,
        null);
  }

  /** Returns a copy that authenticates, for example with {@code Credentials.load(directory)}. */
  public ClientOptions withCredentials(@Nullable Credentials newCredentials) {
    return new ClientOptions(seeds, timeout, linger, maxPendingBytes, maxBlock, newCredentials);
  }

  /** Returns a copy with another request deadline. */
  public ClientOptions withTimeout(Duration newTimeout) {
    return new ClientOptions(seeds, newTimeout, linger, maxPendingBytes, maxBlock, credentials);
  }

  /** Returns a copy with another batching interval. */
  public ClientOptions withLinger(Duration newLinger) {
    return new ClientOptions(seeds, timeout, newLinger, maxPendingBytes, maxBlock, credentials);
  }

  /** Returns a copy with other backpressure limits; a zero duration never blocks a caller. */
  public ClientOptions withBackpressure(int newMaxPendingBytes, Duration newMaxBlock) {
    return new ClientOptions(seeds, timeout, linger, newMaxPendingBytes, newMaxBlock, credentials);
  }
}
