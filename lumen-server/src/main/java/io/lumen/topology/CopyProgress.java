package io.lumen.topology;

import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Detects the new homes of a joint epoch whose gossiped copy step count has stopped rising. */
public final class CopyProgress {
  /** The interval at which a new home gossips its step count. */
  public static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  static final int TIMEOUT_SECONDS = 60;

  /** A longer gap between two samples is a pause of this node, and no evidence about another. */
  private static final long MAX_SAMPLE_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * This many runs may count from a lower number, as those of release 0.3.0 do. A later run must
   * exceed the highest count, or a crash loop would look like progress.
   */
  private static final int MAX_RUN_COUNT = 4;

  private static final class Entry {
    long runId;
    int runCount;
    int highestStepCount;
    long stallNanos;
    boolean isCrashLooping;
  }

  private final Map<Member, Entry> entries = new LinkedHashMap<>();
  private long lastSampleNanos;

  void onRingChanged(Ring ring) {
    entries.clear();
    ring.findCopiedSets().keySet().forEach(home -> entries.put(home, new Entry()));
  }

  void recordSample(MembershipView view, long nowNanos) {
    long elapsedNanos = Math.clamp(nowNanos - lastSampleNanos, 0, MAX_SAMPLE_GAP_NANOS);
    lastSampleNanos = nowNanos;
    entries.forEach(
        (home, entry) -> {
          NodeInfo node = view.find(home.diskId());
          // A DOWN home has a timeout of its own, and this node may be the one that is cut off.
          // In a crash loop that timeout never expires.
          if (node != null && (node.state() != NodeState.DOWN || entry.isCrashLooping)) {
            updateEntry(entry, node, elapsedNanos);
          }
        });
  }

  private static void updateEntry(Entry entry, NodeInfo node, long elapsedNanos) {
    if (node.runId() != entry.runId && entry.runCount < MAX_RUN_COUNT) {
      entry.runId = node.runId();
      entry.runCount++;
      entry.highestStepCount = 0;
    }
    entry.isCrashLooping |= node.runId() != entry.runId;
    int stepCount = node.report().copyStepCount();
    entry.stallNanos = stepCount > entry.highestStepCount ? 0 : entry.stallNanos + elapsedNanos;
    entry.highestStepCount = Math.max(entry.highestStepCount, stepCount);
  }

  /** Returns whether the home has had more than {@link #MAX_RUN_COUNT} runs in this epoch. */
  boolean isCrashLooping(Member home) {
    Entry entry = entries.get(home);
    return entry != null && entry.isCrashLooping;
  }

  boolean isStalled(Member home) {
    Entry entry = entries.get(home);
    return entry != null
        && entry.stallNanos + REPORT_INTERVAL_NANOS >= TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
  }
}
