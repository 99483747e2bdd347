package io.lumen.membership;

import io.lumen.membership.Message.Origin;
import io.lumen.network.Address;
import io.lumen.network.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Pushes recent changes to random nodes for a fixed number of rounds, and is idle otherwise.
 *
 * <p>A change costs each node {@code FANOUT * ROUND_COUNT} datagrams at any cluster size, shared
 * with concurrent changes. {@link AntiEntropy} reaches the few nodes that this misses.
 */
final class RumorSpreader {
  private static final int FANOUT = 3;
  private static final int ROUND_COUNT = 3;
  private static final int MAX_DATAGRAMS_PER_TARGET = 4;

  private final MembershipConfig config;
  private final Scheduler scheduler;
  private final NodeTable table;
  private final LocalNode localNode;
  private final Outbox outbox;
  private final RandomGenerator random;
  private final Map<Peer, Integer> remainingRounds = new LinkedHashMap<>();
  private boolean isActive;

  RumorSpreader(
      MembershipConfig config,
      Scheduler scheduler,
      NodeTable table,
      LocalNode localNode,
      Outbox outbox,
      RandomGenerator random) {
    this.config = config;
    this.scheduler = scheduler;
    this.table = table;
    this.localNode = localNode;
    this.outbox = outbox;
    this.random = random;
  }

  /** Spreads the peer's current record. The first round after an idle period is immediate. */
  void spread(Peer peer) {
    remainingRounds.put(peer, ROUND_COUNT);
    if (!isActive) {
      isActive = true;
      scheduler.execute(this::runRound);
    }
  }

  private void runRound() {
    isActive = !remainingRounds.isEmpty();
    if (!isActive) {
      return;
    }
    // The least-sent records go first, so that a backlog does not delay a new verdict.
    List<Peer> queue = new ArrayList<>(remainingRounds.keySet()).reversed();
    queue.sort(Comparator.comparingInt(peer -> -remainingRounds.getOrDefault(peer, 0)));
    List<NodeRecord> records = queue.stream().map(peer -> peer.record).toList();
    int sentCount =
        outbox.sendRecords(selectTargets(), Origin.RUMOR, records, MAX_DATAGRAMS_PER_TARGET);
    for (Peer peer : queue.subList(0, sentCount)) {
      remainingRounds.computeIfPresent(peer, (_, count) -> count > 1 ? count - 1 : null);
    }
    scheduler.schedule(config.gossipIntervalNanos(), this::runRound);
  }

  private List<Address> selectTargets() {
    List<Peer> livePeers = table.getLivePeers();
    return RandomSample.select(livePeers, FANOUT + 1, random).stream()
        .filter(peer -> peer.record.diskId() != localNode.getRecord().diskId())
        .limit(FANOUT)
        .map(peer -> peer.record.address())
        .toList();
  }
}
