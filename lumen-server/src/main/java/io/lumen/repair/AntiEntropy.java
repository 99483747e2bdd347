package io.lumen.repair;

import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.peer.VotingState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Runs {@link BackgroundRepair} twice: often with the stored digests, and rarely with keyed ones.
 * Those take a scan, but also show records that were constructed to cancel in the stored digests.
 */
public final class AntiEntropy {
  /** This, a round's two scans of 100 s and its delay by gaps fit in the promised 10 minutes. */
  private static final long KEYED_ROUND_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final List<BackgroundRepair> repairs;

  public AntiEntropy(
      NodeContext context,
      VotingState voting,
      PeerLinks links,
      long roundIntervalNanos,
      RandomGenerator random) {
    repairs =
        List.of(
            new BackgroundRepair(context, voting, links, roundIntervalNanos, null),
            new BackgroundRepair(context, voting, links, KEYED_ROUND_INTERVAL_NANOS, random));
  }

  public void onGap() {
    repairs.forEach(BackgroundRepair::onGap);
  }

  public void onRingChanged() {
    repairs.forEach(BackgroundRepair::onRingChanged);
  }

  public void tick(long nowNanos) {
    repairs.forEach(repair -> repair.tick(nowNanos));
  }
}
