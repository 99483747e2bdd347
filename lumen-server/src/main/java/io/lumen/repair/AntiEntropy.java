package io.lumen.repair;

import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.peer.VotingState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Runs {@link BackgroundRepair} twice. The frequent rounds trust the stored digests and the
 * watermarks. The rare <em>audit</em> rounds check both: a keyed pull shows records that were
 * constructed to cancel in the digests, and a pull without watermarks whatever else differs.
 */
public final class AntiEntropy {
  /** Two successive rounds compare every record, changing or not, so within 5 minutes. */
  private static final long AUDIT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final List<BackgroundRepair> repairs;

  public AntiEntropy(
      NodeContext context,
      VotingState voting,
      PeerLinks links,
      long roundIntervalNanos,
      RandomGenerator random) {
    repairs =
        List.of(
            new BackgroundRepair(context, voting, links, () -> roundIntervalNanos, false, random),
            new BackgroundRepair(context, voting, links, () -> AUDIT_INTERVAL_NANOS, true, random));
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
