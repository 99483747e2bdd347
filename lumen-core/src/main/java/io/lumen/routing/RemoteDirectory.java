package io.lumen.routing;

import io.lumen.network.Address;
import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.network.Network;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Status;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A client's {@link Directory}: it polls one node, and moves to another when that one is slow.
 *
 * <p>It adopts only descendants of its ring while some node confirms that ring. Otherwise the nodes
 * have lost or abandoned it, and the epoch may fall. That is as safe as starting a new client.
 */
public final class RemoteDirectory implements Directory, LinkOwner {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long REFRESH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A node that answers late is CPU-bound, and a poll costs it as much as many records. */
  private static final int INTERVAL_PER_LATENCY = 4;

  /**
   * The timeout doubles with each failure. Otherwise many clients that wait for the handshakes of
   * busy nodes would keep abandoning them, and so keep the nodes busy.
   */
  private static final int MAX_TIMEOUT_DOUBLINGS = 2;

  /** For how long only nodes with another ring or cluster ID must answer to be believed. */
  private static final long DISAGREEMENT_TIMEOUT_NANOS = 2 * REFRESH_TIMEOUT_NANOS;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<Address> seeds;
  private final Link link;
  private final Map<Long, Topology.Endpoint> endpoints = new LinkedHashMap<>();
  private @Nullable Ring ring;
  private Address source;
  private int failureCount;
  private boolean isRefreshing;
  private long refreshStartNanos;
  private long intervalNanos = REFRESH_INTERVAL_NANOS;

  /**
   * Whether the running refresh asks a node that announced a newer ring. No later announcement
   * interrupts it, or a client whose refresh outlasts their interval would never complete one.
   */
  private boolean hasSwitchedSource;

  /**
   * The epoch whose successor the connected source has been asked for. That source is asked first,
   * because requests wait for the new ring, and another source costs a TLS handshake.
   */
  private int refreshedEpoch;

  /** The first reply with another ring or cluster ID since the last refresh that succeeded. */
  private @Nullable Long disagreementStartNanos;

  private volatile String lastFailure = "no reply";
  private volatile @Nullable String clusterChange;
  private volatile @Nullable Topology lastTopology;

  /** Starts polling. Call it on the scheduler's thread. */
  public RemoteDirectory(
      Scheduler scheduler, Network network, RandomGenerator random, List<Address> seeds) {
    this.scheduler = scheduler;
    this.random = random;
    this.seeds = List.copyOf(seeds);
    // Its handshake has no cluster ID, so a node of another cluster answers with its own.
    var owner =
        new LinkOwner() {
          @Override
          public int getEpoch() {
            return RemoteDirectory.this.getEpoch();
          }
        };
    link = new Link(scheduler, network, owner, Link.ANY_DISK);
    source = seeds.get(0);
    refresh();
    scheduler.repeat(TICK_NANOS, this::tick);
  }

  /** Returns why the last refresh failed. Callable from any thread. */
  public String getLastFailure() {
    return lastFailure;
  }

  /**
   * Describes the cluster that has replaced this client's at the known addresses, or returns null.
   * Callable from any thread.
   */
  public @Nullable String findClusterChange() {
    return clusterChange;
  }

  @Override
  public @Nullable Ring getRing() {
    return ring;
  }

  @Override
  public @Nullable Address findAddress(long diskId) {
    Topology.Endpoint endpoint = endpoints.get(diskId);
    return endpoint == null ? null : endpoint.address();
  }

  @Override
  public boolean isSuspected(long diskId) {
    Topology.Endpoint endpoint = endpoints.get(diskId);
    return endpoint == null || endpoint.isSuspected();
  }

  @Override
  public Hello getHello() {
    return Hello.forClient(ring == null ? 0 : ring.getClusterId());
  }

  @Override
  public int getEpoch() {
    return ring == null ? 0 : ring.getEpoch();
  }

  @Override
  public void requestRefresh(@Nullable Address preferredSource) {
    long elapsedNanos = scheduler.getNanos() - refreshStartNanos;
    if (elapsedNanos < (preferredSource == null ? 4 * TICK_NANOS : MIN_REFRESH_INTERVAL_NANOS)) {
      return;
    }
    if (preferredSource != null
        && !preferredSource.equals(source)
        && (isRefreshing
            ? !hasSwitchedSource && elapsedNanos > TICK_NANOS
            : refreshedEpoch == getEpoch())) {
      hasSwitchedSource = true;
      link.close("a node with a newer ring is known");
      source = preferredSource;
      refresh();
    } else if (!isRefreshing) {
      refreshedEpoch = preferredSource == null ? refreshedEpoch : getEpoch();
      refresh();
    }
  }

  private void tick() {
    long elapsedNanos = scheduler.getNanos() - refreshStartNanos;
    if (isRefreshing && elapsedNanos > getTimeoutNanos()) {
      link.close("no reply");
    } else if (!isRefreshing && (failureCount > 0 || elapsedNanos > intervalNanos)) {
      refresh();
    }
  }

  /** A new client must try several seeds within its connect timeout. */
  private long getTimeoutNanos() {
    return REFRESH_TIMEOUT_NANOS
        << (ring == null ? 0 : Math.min(failureCount, MAX_TIMEOUT_DOUBLINGS));
  }

  private void refresh() {
    isRefreshing = true;
    long startNanos = scheduler.getNanos();
    refreshStartNanos = startNanos;
    link.call(
        source,
        FrameType.GET_TOPOLOGY,
        Frame.EMPTY_BODY,
        (unused, reply) -> {
          if (startNanos == refreshStartNanos) {
            completeRefresh(reply);
          }
        });
  }

  private void completeRefresh(@Nullable Frame reply) {
    isRefreshing = false;
    hasSwitchedSource = false;
    String failure = reply == null ? link.getFailureReason() : applyReply(reply);
    if (failure == null) {
      failureCount = 0;
      long latencyNanos =
          Math.min(scheduler.getNanos() - refreshStartNanos, REFRESH_INTERVAL_NANOS);
      intervalNanos = Math.max(REFRESH_INTERVAL_NANOS, INTERVAL_PER_LATENCY * latencyNanos);
      disagreementStartNanos = null;
      clusterChange = null;
    } else {
      switchSource(failure);
    }
  }

  /** Adopts the reply's ring and addresses, or returns why it does not. */
  private @Nullable String applyReply(Frame reply) {
    if (reply.status() != Status.OK) {
      return reply.decodeText();
    }
    long clusterId = Objects.requireNonNull(link.getRemoteHello()).clusterId();
    if (ring != null && clusterId != ring.getClusterId()) {
      String failure =
          "the node belongs to another cluster: clusterId=%016x, expectedClusterId=%016x"
              .formatted(clusterId, ring.getClusterId());
      if (recordDisagreement()) {
        clusterChange = source + ": " + failure;
      }
      return failure;
    }
    Topology topology = Topology.decode(reply.body(), ring);
    if (ring != null && !topology.ring().descendsFrom(ring) && !recordDisagreement()) {
      return "its ring is outdated";
    }
    adoptTopology(topology);
    return null;
  }

  /** A member that {@code topology} has no address for keeps its known one. */
  public void adoptTopology(Topology topology) {
    ring = topology.ring();
    endpoints.putAll(topology.endpoints());
    endpoints.keySet().removeIf(diskId -> topology.ring().findMember(diskId) == null);
    lastTopology = topology;
  }

  /** Returns the last adopted topology, if there is one. Callable from any thread. */
  public @Nullable Topology getTopology() {
    return lastTopology;
  }

  /** Returns whether the disagreement has lasted for {@link #DISAGREEMENT_TIMEOUT_NANOS}. */
  private boolean recordDisagreement() {
    if (disagreementStartNanos == null) {
      disagreementStartNanos = scheduler.getNanos();
    }
    return scheduler.getNanos() - disagreementStartNanos >= DISAGREEMENT_TIMEOUT_NANOS;
  }

  private void switchSource(String failure) {
    lastFailure = source + ": " + failure;
    link.close(lastFailure);
    failureCount++;
    List<Address> candidates = new ArrayList<>(seeds);
    endpoints.values().forEach(endpoint -> candidates.add(endpoint.address()));
    source =
        candidates.get((ring == null ? failureCount : random.nextInt(1 << 30)) % candidates.size());
  }
}
