package io.lumen.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.network.LinkPool;
import io.lumen.network.Network;
import io.lumen.network.Pacer;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Hello;
import io.lumen.quorum.MetricsReporter;
import io.lumen.quorum.RequestMetrics;
import io.lumen.ring.Ring;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * What a {@link Router} shares with the client or node that it runs in.
 *
 * @param localDiskId gives the disk of the node in this process, or 0 in a client
 * @param limitClock gives the Unix milliseconds that limit the times and generations of writes
 */
public record RouterEnvironment(
    Scheduler scheduler,
    Directory directory,
    LinkPool links,
    Pacer pacer,
    RequestMetrics metrics,
    RandomGenerator random,
    LongSupplier localDiskId,
    LongSupplier limitClock) {
  private static final long LINK_EXPIRY_INTERVAL_NANOS = SECONDS.toNanos(1);

  boolean isNode() {
    return localDiskId.getAsLong() != 0;
  }

  /** Returns the environment of a client, which has its own links and reports its metrics. */
  public static RouterEnvironment forClient(
      Scheduler scheduler,
      Network network,
      Directory directory,
      RouterConfig config,
      RandomGenerator random) {
    var links =
        new LinkPool(scheduler, network, new ClientLinkOwner(directory), directory::findAddress);
    directory.shareLinks(links, config);
    scheduler.repeat(LINK_EXPIRY_INTERVAL_NANOS, () -> links.expireLinks(scheduler.getNanos()));
    return new RouterEnvironment(
        scheduler,
        directory,
        links,
        Pacer.forClient(scheduler, config.lingerNanos()),
        new MetricsReporter(scheduler, links, random),
        random,
        () -> 0,
        scheduler::getUnixMillis);
  }

  private record ClientLinkOwner(Directory directory) implements LinkOwner {
    @Override
    public Hello getHello() {
      Ring ring = directory.getRing();
      return Hello.forClient(ring == null ? 0 : ring.getClusterId());
    }

    @Override
    public int getEpoch() {
      Ring ring = directory.getRing();
      return ring == null ? 0 : ring.getEpoch();
    }

    @Override
    public void onReplyReceived(Link link, Frame reply) {
      if (reply.epoch() > getEpoch()) {
        directory.requestRefresh(directory.findAddress(link.getDiskId()));
      }
    }
  }
}
