package io.lumen.audit;

import io.lumen.audit.AuditEntry.Event;
import io.lumen.audit.AuditEntry.Origin;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A token bucket for the entries of one kind, as {@link EntryQueue} groups them. Entries beyond it
 * are merged into one summary for each host, which has their count but no key. Not thread-safe.
 *
 * <p>Invariant: a summary takes a permit like any other line, so no flood exceeds the {@link
 * Limit}, and no flood takes the permits of another kind.
 */
final class EntryLimiter {
  /** The address of a summary for all hosts beyond {@link #MAX_SUMMARY_COUNT}. */
  static final String OTHER_HOSTS = "other";

  static final int MAX_SUMMARY_COUNT = 32;

  /** A line takes one permit, or proportionally more if it is longer than this. */
  static final int PERMIT_BYTES = 200;

  /** Has {@code burstCount} permits at once, and one more in each {@code intervalMillis}. */
  record Limit(int burstCount, long intervalMillis) {
    /** 100 MB of deletes and resets, which is about a seventh of the log's files. */
    static final Limit RECORD_CHANGES = new Limit(500_000, 100);

    /** Under 2 MB a day. */
    static final Limit REQUESTS = new Limit(1_000, 10_000);

    static final Limit REFUSALS = new Limit(100, 10_000);
  }

  private record Subject(Origin origin, Event event) {}

  private final Limit limit;
  private final Map<Subject, AuditEntry> summaries = new LinkedHashMap<>();

  /** The time at which the bucket is full again. */
  private long refilledMillis;

  EntryLimiter(Limit limit, long nowMillis) {
    this.limit = limit;
    refilledMillis = nowMillis;
  }

  /** Takes the permits for a new entry. Summaries come first, or a flood would starve them. */
  boolean tryAdmit(int lineBytes, long nowMillis) {
    return summaries.isEmpty() && tryTakePermits(Math.max(lineBytes, PERMIT_BYTES), nowMillis);
  }

  private boolean tryTakePermits(int lineBytes, long nowMillis) {
    long nextMillis =
        Math.max(refilledMillis, nowMillis) + limit.intervalMillis() * lineBytes / PERMIT_BYTES;
    if (nextMillis - nowMillis > limit.burstCount() * limit.intervalMillis()) {
      return false;
    }
    refilledMillis = nextMillis;
    return true;
  }

  /** Adds an entry to its summary, which keeps the time of its first entry. */
  void summarizeEntry(AuditEntry entry) {
    Origin origin = entry.origin();
    Event event = entry.event();
    var subject =
        new Subject(
            origin.withAddress(origin.host(), 0),
            new Event(event.action(), event.result(), event.target()));
    if (summaries.size() >= MAX_SUMMARY_COUNT && !summaries.containsKey(subject)) {
      subject =
          new Subject(
              origin.withAddress(OTHER_HOSTS, 0), new Event(event.action(), event.result(), null));
    }
    summaries.merge(
        subject,
        new AuditEntry(entry.time(), subject.origin(), subject.event(), 1),
        (first, _) ->
            new AuditEntry(first.time(), first.origin(), first.event(), first.count() + 1));
  }

  /** Removes the oldest summaries for which there are permits; with {@code isFinal}, all. */
  void takeSummaries(long nowMillis, boolean isFinal, Consumer<AuditEntry> consumer) {
    var iterator = summaries.values().iterator();
    while (iterator.hasNext() && (isFinal || tryTakePermits(PERMIT_BYTES, nowMillis))) {
      consumer.accept(iterator.next());
      iterator.remove();
    }
  }

  /** Returns whether the state equals that of a new limiter. */
  boolean isIdle(long nowMillis) {
    return summaries.isEmpty() && refilledMillis <= nowMillis;
  }
}
