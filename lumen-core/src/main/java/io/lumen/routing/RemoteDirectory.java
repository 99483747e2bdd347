package io.lumen.routing;

import io.lumen.network.Address;
import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.network.LinkPool;
import io.lumen.network.Network;
import io.lumen.network.ReplyHandler;
import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Role;
import io.lumen.protocol.Status;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A client's {@link Directory}: it polls one node. While that one is late, it also asks one further
 * address after another, and stays with the first that answers. The earlier polls remain open,
 * because a node that is distant or busy would need as long again for a new connection. It asks on
 * the router's links first, because a late poll often means that the nodes cannot afford
 * handshakes.
 *
 * <p>It adopts only descendants of its ring while some node confirms that ring. Otherwise the nodes
 * have lost or abandoned it, and the epoch may fall. That is as safe as starting a new client.
 */
public final class RemoteDirectory implements Directory, LinkOwner {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A node that answers late is CPU-bound, and a poll costs it as much as many records. */
  private static final int INTERVAL_PER_LATENCY = 4;

  /**
   * The hedge delay follows the latency of recent polls, up to this limit. Otherwise every poll of
   * a CPU-bound node would cost another such node a TLS handshake.
   */
  private static final long MAX_HEDGE_DELAY_NANOS = 4 * HEDGE_DELAY_NANOS;

  /** For how long only nodes with another ring or cluster ID must answer to be believed. */
  private static final long DISAGREEMENT_TIMEOUT_NANOS = 2 * HEDGE_DELAY_NANOS;

  /** A node that is polled, and the connection to it. */
  private record Source(Address address, Link link) {
    /** A link of the router has a disk ID, and stays open. */
    void close(String reason) {
      if (link.getDiskId() == Link.ANY_DISK) {
        link.close(reason);
      }
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final RandomGenerator random;
  private final List<Address> seeds;
  private final @Nullable Consumer<Role> roleListener;
  private final long creationNanos;
  private final Map<Long, Topology.Endpoint> endpoints = new LinkedHashMap<>();
  private @Nullable Ring ring;
  private @Nullable LinkPool routerLinks;
  private RouterConfig routerConfig = RouterConfig.DEFAULT;

  /** The sources whose reply is awaited, in the order of their polls. */
  private final ArrayDeque<Source> pendingSources = new ArrayDeque<>();

  /** The rest of the present pass over all known addresses. */
  private final ArrayDeque<Address> untriedAddresses = new ArrayDeque<>();

  /** The source of the last refresh, or null while a refresh runs. */
  private @Nullable Source idleSource;

  private long firstHedgeDelayNanos = HEDGE_DELAY_NANOS;

  /** Identifies the scheduled tick. Earlier ones do nothing. */
  private long tickNumber;

  /** Whether the polled node had spare CPU at its handshake, and its co-replicas are still due. */
  private boolean mayOpenCoReplicaLinks;

  private int maxClientCount;
  private long hedgeNanos;
  private long refreshStartNanos;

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

  private volatile String lastFailure;
  private volatile @Nullable String clusterChange;
  private volatile @Nullable Topology lastTopology;

  /**
   * Starts polling. Call it on the scheduler's thread.
   *
   * @param connectTimeoutNanos every seed is asked within this time, unless one supplies the ring
   */
  public RemoteDirectory(
      Scheduler scheduler,
      Network network,
      RandomGenerator random,
      List<Address> seeds,
      long connectTimeoutNanos) {
    this(scheduler, network, random, seeds, connectTimeoutNanos, null);
  }

  /** The same; {@code roleListener} gets the role of each poll's connection, before its ring. */
  public RemoteDirectory(
      Scheduler scheduler,
      Network network,
      RandomGenerator random,
      List<Address> seeds,
      long connectTimeoutNanos,
      @Nullable Consumer<Role> roleListener) {
    this.roleListener = roleListener;
    this.scheduler = scheduler;
    this.network = network;
    this.random = random;
    this.seeds = List.copyOf(seeds);
    creationNanos = scheduler.getNanos();
    lastFailure = seeds.get(0) + ": no reply";
    pollSeeds(connectTimeoutNanos / (seeds.size() + 1), seeds.size());
  }

  /** Returns the longest time that the connection of an unanswered poll took to open, or 0. */
  public long getMaxOpeningNanos() {
    return pendingSources.stream().mapToLong(it -> it.link().getOpeningNanos()).max().orElse(0);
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
  public int getMaxClientCount() {
    return maxClientCount;
  }

  @Override
  public void shareLinks(LinkPool links, RouterConfig config) {
    routerLinks = links;
    routerConfig = config;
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
    Source source = idleSource;
    if (preferredSource != null
        && (source == null
            ? !hasSwitchedSource && elapsedNanos > TICK_NANOS && !isPending(preferredSource)
            : refreshedEpoch == getEpoch() && !preferredSource.equals(source.address()))) {
      hasSwitchedSource = true;
      closeSources("a node with a newer ring is known");
      pollSource(createSource(preferredSource));
    } else if (source != null) {
      refreshedEpoch = preferredSource == null ? refreshedEpoch : getEpoch();
      pollAgain(source);
    }
  }

  /**
   * Polls {@code source}, or the next address if the known ones cannot give some replica set a
   * quorum. A node that has restarted while it is cut off from its peers knows only its own.
   */
  private void pollAgain(Source source) {
    if (lacksQuorumAddresses()) {
      closeSources("the node lacks the addresses of a quorum");
      idleSource = null;
      pollNextAddress();
    } else {
      pollSource(source);
    }
  }

  private boolean lacksQuorumAddresses() {
    return ring != null
        && endpoints.size() < ring.getMembers().size()
        && ring.getReplicaSets().stream().anyMatch(set -> !set.isQuorum(findAddressedMask(set)));
  }

  private int findAddressedMask(ReplicaSet set) {
    int mask = 0;
    for (int index = 0; index < set.homes().size(); index++) {
      mask |= endpoints.containsKey(set.homes().get(index).diskId()) ? 1 << index : 0;
    }
    return mask;
  }

  /**
   * Skips the ticks up to {@code earliestNanos}, inclusive. Those of hundreds of idle clients would
   * take a whole CPU.
   */
  private void scheduleTickAfter(long earliestNanos) {
    long number = ++tickNumber;
    long nowNanos = scheduler.getNanos();
    long delayNanos = Math.max(0, earliestNanos - nowNanos);
    scheduler.schedule(
        delayNanos + TICK_NANOS - (nowNanos + delayNanos - creationNanos) % TICK_NANOS,
        () -> {
          if (number == tickNumber) {
            tick();
          }
        });
  }

  /** The tick also expires the pending polls, so it does not wait for a distant hedge. */
  private void scheduleHedgeTick() {
    long nowNanos = scheduler.getNanos();
    scheduleTickAfter(nowNanos + Math.min(hedgeNanos - nowNanos, HEDGE_DELAY_NANOS) - 1);
  }

  private void tick() {
    long nowNanos = scheduler.getNanos();
    if (idleSource != null) {
      pollAgain(selectNextSource(idleSource));
      return;
    }
    scheduleHedgeTick();
    pendingSources.forEach(source -> source.link().expire(nowNanos));
    if (nowNanos - hedgeNanos >= 0) {
      pollNextAddress();
    }
  }

  /**
   * Returns {@code source}, or a random link of the router if {@code source} is a seed with many
   * clients. Otherwise the few seeds would answer the polls of all.
   */
  private Source selectNextSource(Source source) {
    List<Link> links =
        routerLinks != null
                && seeds.contains(source.address())
                && source.link().getClientCount() >= RouterConfig.MANY_CLIENTS
            ? routerLinks.findResponsiveLinks()
            : List.of();
    Link link = links.size() <= seeds.size() ? null : links.get(random.nextInt(links.size()));
    Address address = link == null ? null : findAddress(link.getDiskId());
    if (link == null || address == null) {
      return source;
    }
    source.close("the router has a link");
    return new Source(address, link);
  }

  /** Starts up to {@code pollCount} polls, {@code delayNanos} apart, until there is a ring. */
  private void pollSeeds(long delayNanos, int pollCount) {
    if (ring == null && pollCount > 0) {
      pollNextAddress();
      scheduler.schedule(delayNanos, () -> pollSeeds(delayNanos, pollCount - 1));
    }
  }

  private void pollNextAddress() {
    if (untriedAddresses.isEmpty()) {
      untriedAddresses.addAll(listAddresses());
    }
    // Without a ring, a seed is asked again, because its name may stand for several nodes.
    if (ring != null) {
      untriedAddresses.removeIf(this::isPending);
    }
    if (!untriedAddresses.isEmpty()) {
      hasSwitchedSource = false;
      pollSource(createSource(untriedAddresses.remove()));
    }
  }

  private List<Address> listAddresses() {
    if (ring == null) {
      return seeds;
    }
    Set<Address> distinctAddresses = new LinkedHashSet<>(seeds);
    endpoints.values().forEach(endpoint -> distinctAddresses.add(endpoint.address()));
    List<Address> addresses = new ArrayList<>(distinctAddresses);
    Collections.shuffle(addresses, new Random(random.nextLong()));
    Set<Address> linkedAddresses = findRouterLinks().keySet();
    addresses.sort(Comparator.comparing(address -> !linkedAddresses.contains(address)));
    return addresses;
  }

  private Map<Address, Link> findRouterLinks() {
    Map<Address, Link> linksByAddress = new HashMap<>();
    endpoints.forEach(
        (diskId, endpoint) -> {
          Link link = routerLinks == null ? null : routerLinks.findOpenLink(diskId);
          if (link != null) {
            linksByAddress.put(endpoint.address(), link);
          }
        });
    return linksByAddress;
  }

  private boolean isPending(Address address) {
    return pendingSources.stream().anyMatch(source -> source.address().equals(address));
  }

  private Source createSource(Address address) {
    Link routerLink = findRouterLinks().get(address);
    if (routerLink != null) {
      return new Source(address, routerLink);
    }
    // Its handshake has no cluster ID, so a node of another cluster answers with its own.
    var owner =
        new LinkOwner() {
          @Override
          public int getEpoch() {
            return RemoteDirectory.this.getEpoch();
          }
        };
    return new Source(address, new Link(scheduler, network, owner, Link.ANY_DISK));
  }

  private void pollSource(Source source) {
    long startNanos = scheduler.getNanos();
    refreshStartNanos = startNanos;
    hedgeNanos = startNanos + (idleSource == null ? HEDGE_DELAY_NANOS : firstHedgeDelayNanos);
    idleSource = null;
    pendingSources.add(source);
    scheduleHedgeTick();
    if (roleListener != null) {
      requestRole(source, roleListener);
    }
    source
        .link()
        .call(
            source.address(),
            FrameType.GET_TOPOLOGY,
            Frame.EMPTY_BODY,
            (unused, reply) -> completePoll(source, reply, startNanos));
  }

  private static void requestRole(Source source, Consumer<Role> listener) {
    ReplyHandler handler =
        (unused, reply) -> {
          if (reply != null && reply.status() == Status.OK) {
            listener.accept(new ByteSource(reply.body()).getEnum(Role.values()));
          }
        };
    source.link().call(source.address(), FrameType.GET_ROLE, Frame.EMPTY_BODY, handler);
  }

  private void completePoll(Source source, @Nullable Frame reply, long startNanos) {
    boolean isLatest = source.equals(pendingSources.peekLast());
    if (!pendingSources.remove(source)) {
      return;
    }
    Link link = source.link();
    String failure = reply == null ? link.getFailureReason() : applyReply(source, reply);
    if (failure == null) {
      completeRefresh(source, scheduler.getNanos() - startNanos);
      return;
    }
    lastFailure = source.address() + ": " + failure;
    source.close(lastFailure);
    if (isLatest) {
      hasSwitchedSource = false;
      hedgeNanos = scheduler.getNanos();
      scheduleHedgeTick();
    }
  }

  private void completeRefresh(Source source, long latencyNanos) {
    closeSources("another node has answered");
    idleSource = source;
    shareWithRouter(source);
    maxClientCount = Math.max(maxClientCount, source.link().getClientCount());
    hasSwitchedSource = false;
    if (!lacksQuorumAddresses()) {
      untriedAddresses.clear();
    }
    long delayNanos = Math.max(INTERVAL_PER_LATENCY * latencyNanos, firstHedgeDelayNanos * 3 / 4);
    firstHedgeDelayNanos = Math.min(Math.max(delayNanos, HEDGE_DELAY_NANOS), MAX_HEDGE_DELAY_NANOS);
    long costNanos = Math.max(latencyNanos, 2 * source.link().getSendIntervalNanos());
    long intervalNanos =
        Math.max(
            REFRESH_INTERVAL_NANOS,
            INTERVAL_PER_LATENCY * Math.min(costNanos, REFRESH_INTERVAL_NANOS));
    scheduleTickAfter(refreshStartNanos + intervalNanos);
    disagreementStartNanos = null;
    clusterChange = null;
  }

  /** A seed at another address than its member's may be a proxy, which should carry no data. */
  private void shareWithRouter(Source source) {
    Hello hello = source.link().getRemoteHello();
    if (routerLinks != null
        && hello != null
        && hello.clusterId() == getHello().clusterId()
        && source.address().equals(findAddress(hello.diskId()))) {
      if (source.link().getDiskId() == Link.ANY_DISK) {
        mayOpenCoReplicaLinks = hello.admitsFurtherLinks() && !source.link().isPaced();
      }
      routerLinks.adoptLink(source.link());
      if (mayOpenCoReplicaLinks
          && source.link().getClientCount() >= routerConfig.minDeferralClientCount()) {
        mayOpenCoReplicaLinks = false;
        openCoReplicaLinks(source.link(), routerLinks);
      }
    }
  }

  /**
   * Connects to the co-replicas of a seed in a small cluster, which a {@link LinkPlan} would defer.
   * By the first request, the seed may have stalled, or all its clients may begin together.
   */
  private void openCoReplicaLinks(Link seedLink, LinkPool links) {
    Ring current = Objects.requireNonNull(ring);
    if (current.getMembers().size() <= routerConfig.maxDirectLinks()) {
      current.findReplicaSets(seedLink.getDiskId()).stream()
          .flatMap(set -> set.homes().stream())
          .forEach(home -> links.openLink(home.diskId()));
    }
  }

  /** Adopts the reply's ring and addresses, or returns why it does not. */
  private @Nullable String applyReply(Source source, Frame reply) {
    if (reply.status() != Status.OK) {
      return reply.decodeText();
    }
    Topology topology = Topology.decode(reply.body(), ring);
    long clusterId = Objects.requireNonNull(source.link().getRemoteHello()).clusterId();
    if (ring != null && clusterId == 0) {
      if (source.link().getDiskId() == Link.ANY_DISK) {
        return "the handshake preceded the node's first ring";
      }
      // A link of the router stays open, and leads to a member of this client's ring.
      clusterId = topology.ring().getClusterId();
    }
    if (ring != null && clusterId != ring.getClusterId()) {
      String failure =
          "the node belongs to another cluster: clusterId=%016x, expectedClusterId=%016x"
              .formatted(clusterId, ring.getClusterId());
      if (recordDisagreement()) {
        clusterChange = source.address() + ": " + failure;
      }
      return failure;
    }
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

  private void closeSources(String reason) {
    if (idleSource != null) {
      idleSource.close(reason);
    }
    pendingSources.forEach(source -> source.close(reason));
    pendingSources.clear();
  }
}
