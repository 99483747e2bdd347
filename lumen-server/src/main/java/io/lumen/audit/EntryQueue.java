package io.lumen.audit;

import io.lumen.audit.EntryLimiter.Limit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The entries that wait for the writer. Thread-safe; no method does I/O.
 *
 * <p>Invariant: every entry is either queued, or counted in a summary of its {@link EntryLimiter}.
 */
final class EntryQueue {
  private record Kind(String principal, String action, String result) {}

  private final long maxBytes;
  private final Map<Kind, EntryLimiter> limiters = new HashMap<>();
  private List<AuditEntry> entries = new ArrayList<>();
  private long byteCount;
  private long summarizedCount;

  EntryQueue(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether the entry has made the queue nonempty. */
  synchronized boolean addEntry(AuditEntry entry, Limit limit, long nowMillis) {
    String principal = entry.origin().principal();
    // A client chooses among the actions and results, so the large burst must not multiply by them.
    Kind kind =
        limit.equals(Limit.RECORD_CHANGES)
            ? new Kind(principal, "", "")
            : new Kind(principal, entry.event().action(), entry.event().result());
    EntryLimiter limiter = limiters.computeIfAbsent(kind, _ -> new EntryLimiter(limit, nowMillis));
    // A bulk delete leaves half of the queue to the other entries.
    long availableBytes = entry.event().key() == null ? maxBytes : maxBytes / 2;
    if (byteCount >= availableBytes || !limiter.tryAdmit(entry.estimateLineBytes(), nowMillis)) {
      limiter.summarizeEntry(entry);
      summarizedCount++;
      return false;
    }
    byteCount += entry.estimateBytes();
    entries.add(entry);
    return entries.size() == 1;
  }

  /** Queues the summaries for which there are permits; with {@code isFinal}, all. */
  synchronized void addSummaries(long nowMillis, boolean isFinal) {
    limiters.values().forEach(limiter -> limiter.takeSummaries(nowMillis, isFinal, entries::add));
    limiters.values().removeIf(limiter -> limiter.isIdle(nowMillis));
  }

  synchronized List<AuditEntry> takeEntries() {
    List<AuditEntry> taken = entries;
    entries = new ArrayList<>();
    byteCount = 0;
    return taken;
  }

  synchronized long getSummarizedCount() {
    return summarizedCount;
  }
}
