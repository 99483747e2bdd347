package io.lumen.topology;

import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.ring.RingChanges;
import io.lumen.topology.Planner.Plan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes ring changes, by itself and on an operator's request. Any node may propose; to keep
 * proposals from colliding, only the first few live members do so unasked, each after the one
 * before it has had time to.
 */
public final class RingChanger {
  private static final Logger LOG = LoggerFactory.getLogger(RingChanger.class);
  private static final int PROPOSER_COUNT = 3;
  private static final long RANK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long REQUEST_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long BLOCKED_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Puts a forced epoch above any that the lost acceptors may have chosen. */
  private static final int MIN_FORCED_EPOCH_STEP = 1000;

  /** The step is random, so that two rings forced at once differ in epoch, and the higher wins. */
  private static final int MAX_FORCED_EPOCH_STEP = 1_000_000;

  private final NodeContext context;
  private final PeerLinks links;
  private final RingKeeper keeper;
  private final Proposer proposer;
  private final RandomGenerator random;
  private final long evictionDelayNanos;

  /** The time of the last request to remove each name. */
  private final Map<String, Long> removalRequests = new LinkedHashMap<>();

  private long ringSinceNanos;
  private long lastIdleNanos;
  private long nextPlanNanos;

  /** The last time at which eviction was suspended, or this node did not check it. */
  private long evictionSuspendedNanos;

  private int attemptCount;
  private String obstacle = "";

  public RingChanger(
      NodeContext context,
      PeerLinks links,
      RingKeeper keeper,
      RandomGenerator random,
      long evictionDelayNanos) {
    this.context = context;
    this.links = links;
    this.keeper = keeper;
    this.evictionDelayNanos = evictionDelayNanos;
    this.random = random;
    proposer = new Proposer(context, links, keeper, random);
    evictionSuspendedNanos = context.scheduler.getNanos();
  }

  public void onRingChanged() {
    proposer.onRingChanged();
    ringSinceNanos = context.scheduler.getNanos();
    lastIdleNanos = ringSinceNanos;
    nextPlanNanos = ringSinceNanos;
    obstacle = "";
  }

  public void tick(long nowNanos) {
    Ring ring = context.getRing();
    if (ring == null || proposer.isBusy() || nowNanos - nextPlanNanos < 0) {
      return;
    }
    removalRequests
        .values()
        .removeIf(requestNanos -> nowNanos - requestNanos > REQUEST_LIFETIME_NANOS);
    int rank = removalRequests.isEmpty() ? findRank(ring) : 0;
    if (rank == PROPOSER_COUNT) {
      evictionSuspendedNanos = nowNanos;
    }
    Plan plan = rank == PROPOSER_COUNT ? Plan.NONE : planNext(ring, nowNanos);
    Ring next = plan.ring();
    if (!plan.obstacle().isEmpty() && !plan.obstacle().equals(obstacle) && rank == 0) {
      LOG.info("The next ring epoch is waiting: {}", plan.obstacle());
    }
    obstacle = plan.obstacle();
    if (next == null) {
      lastIdleNanos = nowNanos;
      // Allocating a ring takes milliseconds, so a change that cannot begin is retried less often.
      nextPlanNanos = nowNanos + (ring.isStable() && !obstacle.isEmpty() ? BLOCKED_RETRY_NANOS : 0);
    } else if (nowNanos - lastIdleNanos >= rank * RANK_DELAY_NANOS) {
      proposer.propose(ring, next);
    } else {
      nextPlanNanos = lastIdleNanos + rank * RANK_DELAY_NANOS;
    }
  }

  /** Returns how many live members precede this node, up to {@link #PROPOSER_COUNT}. */
  private int findRank(Ring ring) {
    int rank = 0;
    for (Member member : ring.getMembers()) {
      if (member.diskId() == context.getDiskId() || rank == PROPOSER_COUNT) {
        return rank;
      }
      NodeInfo node = context.getView().find(member.diskId());
      rank += node != null && node.state() == NodeState.ALIVE ? 1 : 0;
    }
    return PROPOSER_COUNT;
  }

  private Plan planNext(Ring ring, long nowNanos) {
    var planner = new Planner(ring, takeCensus(ring));
    if (planner.isEvictionSuspended()) {
      evictionSuspendedNanos = nowNanos;
    }
    // The delay starts again when a mass outage ends, or the last node to return would be evicted.
    long minDownNanos =
        nowNanos - evictionSuspendedNanos < evictionDelayNanos
            ? Long.MAX_VALUE
            : evictionDelayNanos;
    return ring.isStable()
        ? planner.planStable(
            removalRequests.keySet(), minDownNanos, attemptCount++ & Integer.MAX_VALUE)
        : planner.planJoint(nowNanos - ringSinceNanos);
  }

  private Census takeCensus(Ring ring) {
    return new Census(ring, context.getView(), context.scheduler.getNanos(), links::checkReachable);
  }

  /** Creates the first ring from the nodes that have met, if they are as many as requested. */
  public void handleInitialize(Call call, Frame frame) {
    int nodeCount = new ByteSource(frame.body()).getInt();
    List<Member> nodes =
        context.getView().getNodes().stream()
            .filter(node -> node.state() != NodeState.DOWN)
            .map(node -> new Member(node.name(), node.rack(), node.diskId()))
            .toList();
    if (context.getRing() != null) {
      call.refuse("the cluster is already initialized: epoch=" + context.getEpoch());
    } else if (nodes.size() != nodeCount) {
      call.refuse("%d nodes were expected, but %d have met".formatted(nodeCount, nodes.size()));
    } else {
      Ring ring;
      try {
        ring = RingChanges.create(nodes);
      } catch (IllegalArgumentException e) {
        call.refuse(String.valueOf(e.getMessage()));
        return;
      }
      keeper.announce(ring);
      call.reply(Status.OK);
    }
  }

  /** Registers a removal, and replies with what it is waiting for: nothing once it is final. */
  public void handleRemove(Call call, Frame frame) {
    String name = frame.decodeText();
    Ring ring = context.getRing();
    Member member = ring == null ? null : takeCensus(ring).findMember(name);
    if (ring == null) {
      call.refuse("the node has no ring yet");
    } else if (member == null && !ring.isEvicted(name)) {
      if (ring.getFormerMembers().stream().anyMatch(former -> former.name().equals(name))) {
        removalRequests.remove(name);
        // The operator switches the machine off next.
        call.reply(
            Frame.encodeText(
                keeper.checkRingStored()
                    ? ""
                    : "storing epoch %d in two racks".formatted(ring.getEpoch())));
      } else {
        call.refuse("the ring of epoch %d has no node named '%s'".formatted(ring.getEpoch(), name));
      }
    } else if (member != null
        && ring.getMembers().stream().filter(it -> it.rack().equals(member.rack())).count() == 1) {
      call.refuse(
          "%s is the last node of rack %s; add another first".formatted(name, member.rack()));
    } else {
      removalRequests.put(name, context.scheduler.getNanos());
      call.reply(Frame.encodeText(obstacle.isEmpty() ? "agreeing on the next epoch" : obstacle));
    }
  }

  /** Takes a recovery one step further, and replies with what it is waiting for. */
  public void handleRecover(Call call) {
    Ring ring = context.getRing();
    if (ring == null) {
      call.refuse("the node has no ring yet");
    } else {
      call.reply(Frame.encodeText(advanceRecovery(ring)));
    }
  }

  private String advanceRecovery(Ring ring) {
    Census census = takeCensus(ring);
    if (!census.getUnreachedNames().isEmpty()) {
      // Each may show that a member's disk is lost, and may hold records for the merge.
      return "connecting to " + String.join(", ", census.getUnreachedNames());
    }
    List<Member> acceptors = ring.getAcceptors();
    boolean canChoose =
        2 * acceptors.stream().filter(it -> !census.isGone(it, 0)).count() > acceptors.size();
    if (!ring.isStable() && canChoose) {
      return "waiting for the ring change of epoch " + ring.getEpoch();
    }
    Ring stable = ring.isStable() ? ring : RingChanges.abort(ring);
    int epoch =
        ring.getEpoch()
            + (canChoose ? 1 : random.nextInt(MIN_FORCED_EPOCH_STEP, MAX_FORCED_EPOCH_STEP));
    Plan plan = new Planner(stable, takeCensus(stable)).planRecovery(epoch, !canChoose);
    Ring next = plan.ring();
    if (next == null) {
      return plan.obstacle();
    }
    if (!canChoose) {
      LOG.warn("Forcing epoch {} on an operator's request: most acceptors are gone", epoch);
      keeper.announce(next);
    } else if (!proposer.isBusy()) {
      proposer.propose(ring, next);
    }
    return "agreeing on epoch " + epoch;
  }
}
