package io.lumen.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.Address;
import io.lumen.network.Scheduler;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resolves host names in the background, so that a slow name server cannot delay heartbeats. */
final class HostCache {
  private static final Logger LOG = LoggerFactory.getLogger(HostCache.class);
  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final Map<String, Long> lookupNanosByHost = new HashMap<>();
  private final Map<String, InetAddress> addressesByHost = new ConcurrentHashMap<>();

  HostCache(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the last known socket address, or null until a host name has been resolved. */
  @Nullable InetSocketAddress resolve(Address address) {
    String host = address.host();
    InetAddress resolved = NetUtil.createInetAddressFromIpAddressString(host);
    if (resolved == null) {
      Long lookupNanos = lookupNanosByHost.get(host);
      if (lookupNanos == null || scheduler.getNanos() - lookupNanos > REFRESH_INTERVAL_NANOS) {
        lookupNanosByHost.put(host, scheduler.getNanos());
        Thread.startVirtualThread(() -> lookUpHost(host));
      }
      resolved = addressesByHost.get(host);
    }
    return resolved == null ? null : new InetSocketAddress(resolved, address.port());
  }

  private void lookUpHost(String host) {
    try {
      addressesByHost.put(host, InetAddress.getByName(host));
    } catch (UnknownHostException e) {
      LOG.warn("Cannot resolve host: {}", e.getMessage());
    }
  }
}
