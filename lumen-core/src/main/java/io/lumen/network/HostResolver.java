package io.lumen.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds all current addresses of a host, without blocking its thread. While lookups fail or are
 * slow, the last known addresses stay in use.
 *
 * <p>Not thread-safe: the scheduler's thread owns it.
 */
public final class HostResolver {
  private static final long CONNECT_MAX_AGE_NANOS = MILLISECONDS.toNanos(500);

  /** Longer, because heartbeats ask all the time. */
  private static final long BACKGROUND_MAX_AGE_NANOS = MILLISECONDS.toNanos(2_000);

  private static final long SLOW_LOOKUP_NANOS = MILLISECONDS.toNanos(250);

  /** An asynchronous name lookup. It reports a failure as no addresses, on any thread. */
  interface NameService {
    void lookUpHost(String name, Consumer<List<InetAddress>> callback);
  }

  private final Scheduler scheduler;
  private final NameService nameService;
  private final Map<String, Host> hostsByName = new HashMap<>();

  public HostResolver(EventLoop eventLoop) {
    this(new NettyScheduler(eventLoop), new UncachedNameService(eventLoop));
  }

  HostResolver(Scheduler scheduler, NameService nameService) {
    this.scheduler = scheduler;
    this.nameService = nameService;
  }

  /** Returns the last known addresses, none at first, and refreshes them in the background. */
  public List<InetAddress> getKnownAddresses(String name) {
    return refreshHost(name, BACKGROUND_MAX_AGE_NANOS).addresses;
  }

  /** Passes the addresses to {@code callback} in a later task; none if the host is unknown. */
  void resolveHost(String name, Consumer<List<InetAddress>> callback) {
    Host host = refreshHost(name, CONNECT_MAX_AGE_NANOS);
    host.callbacks.add(callback);
    if (!host.isLookupPending) {
      scheduler.execute(host::runCallbacks);
    } else if (!host.addresses.isEmpty()) {
      scheduler.schedule(SLOW_LOOKUP_NANOS, host::runCallbacks);
    }
  }

  private Host refreshHost(String name, long maxAgeNanos) {
    Host host = hostsByName.computeIfAbsent(name, Host::new);
    if (!host.isLiteral
        && !host.isLookupPending
        && scheduler.getNanos() - host.lookupNanos >= maxAgeNanos) {
      host.isLookupPending = true;
      nameService.lookUpHost(
          name, addresses -> scheduler.execute(() -> host.completeLookup(addresses)));
    }
    return host;
  }

  private final class Host {
    final String name;
    final boolean isLiteral;
    final List<Consumer<List<InetAddress>>> callbacks = new ArrayList<>();
    List<InetAddress> addresses;
    long lookupNanos = scheduler.getNanos() - BACKGROUND_MAX_AGE_NANOS;
    boolean isLookupPending;
    boolean hasFailed;

    Host(String name) {
      this.name = name;
      InetAddress literal = NetUtil.createInetAddressFromIpAddressString(name);
      isLiteral = literal != null;
      addresses = literal == null ? List.of() : List.of(literal);
    }

    void completeLookup(List<InetAddress> result) {
      isLookupPending = false;
      lookupNanos = scheduler.getNanos();
      if (!result.isEmpty()) {
        addresses = result;
      } else if (!hasFailed) {
        System.getLogger(HostResolver.class.getName())
            .log(
                System.Logger.Level.WARNING,
                "Cannot resolve host {0}: lastKnownAddresses={1}",
                name,
                addresses);
      }
      hasFailed = result.isEmpty();
      runCallbacks();
    }

    void runCallbacks() {
      List<Consumer<List<InetAddress>>> pending = List.copyOf(callbacks);
      callbacks.clear();
      pending.forEach(callback -> callback.accept(addresses));
    }
  }
}
