package io.lumen.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.Message.Origin;
import io.lumen.membership.Message.Update;
import io.lumen.network.Address;
import io.lumen.network.Scheduler;
import java.util.List;

/**
 * Decides from which datagram a node without a cluster ID takes one.
 *
 * <p>A cluster keeps sending to the address of a dead member, which a node of another cluster may
 * have inherited. So the ID must come from a seed, or from a node that was met before. Only a node
 * that is a seed itself accepts any sender, if no other seed has answered in time: its cluster may
 * have no other way to reach it. Seeds that answer without an ID may be forming a new cluster.
 */
final class ClusterSelector {
  private static final long SEED_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private final Scheduler scheduler;
  private final NodeTable table;
  private final List<Address> seeds;
  private final boolean hasOtherSeeds;
  private boolean isSeed;
  private long startNanos;
  private boolean hasStarted;
  private boolean hasSeedAnswered;
  private volatile long gossipedClusterId;

  ClusterSelector(Scheduler scheduler, NodeTable table, Address address, List<Address> seeds) {
    this.scheduler = scheduler;
    this.table = table;
    this.seeds = List.copyOf(seeds);
    hasOtherSeeds = seeds.stream().anyMatch(seed -> !seed.equals(address));
    isSeed = seeds.contains(address);
  }

  /** Call it when the first requests are sent to the seeds. */
  void start() {
    hasStarted = true;
    startNanos = scheduler.getNanos();
  }

  /** A node receives its own datagram if a seed is another spelling of its address. */
  void onOwnDatagram() {
    isSeed = true;
  }

  /** Call it for each admitted datagram of another node. */
  void onPeerDatagram(Datagram datagram) {
    hasSeedAnswered = hasSeedAnswered || isFromSeed(datagram);
  }

  /** Returns whether to adopt the datagram's cluster ID, which is not 0. */
  boolean admitClusterId(Datagram datagram) {
    gossipedClusterId = datagram.clusterId();
    return isFromSeed(datagram)
        || table.find(datagram.sender().diskId()) != null
        || !hasOtherSeeds
        || (isSeed && haveSeedsTimedOut());
  }

  /** A seed that is given by another name or address is recognized by its answer. */
  private boolean isFromSeed(Datagram datagram) {
    return seeds.contains(datagram.sender().address())
        || (datagram.message() instanceof Update update && update.origin() == Origin.SYNC);
  }

  private boolean haveSeedsTimedOut() {
    return hasStarted
        && !hasSeedAnswered
        && scheduler.getNanos() - startNanos >= SEED_TIMEOUT_NANOS;
  }

  /** Returns the latest ID that was offered, whether or not it was adopted, or 0. Thread-safe. */
  long getGossipedClusterId() {
    return gossipedClusterId;
  }
}
