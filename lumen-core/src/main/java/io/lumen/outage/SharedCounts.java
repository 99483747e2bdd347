package io.lumen.outage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.LumenException;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Outcome;
import io.lumen.routing.ByteSemaphore;
import io.lumen.routing.Router;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Answers COUNT_SILENT on a node, so that all who ask the same thing share one pass. A caller
 * polls, because a pass can outlast a request. A result stays until its callers have fetched it, or
 * it expires. While all entries are taken, a caller gets no ticket, and polls again.
 *
 * <p>Invariant: a caller gets only the result of a pass that began after its first request, or
 * within its query's maximum age. Passes are numbered, and its <em>ticket</em> is the number of the
 * last one that had begun by then.
 */
public final class SharedCounts {
  /** The ticket of a first request. */
  public static final long NO_TICKET = Long.MAX_VALUE;

  /** A pass begins this long after its first request, so that simultaneous viewers share it. */
  static final long START_DELAY_NANOS = MILLISECONDS.toNanos(40);

  private static final int MAX_QUERY_COUNT = 8;

  /** Covers a caller's poll interval, and a round trip of 1 s. */
  private static final long RESULT_EXPIRY_NANOS = CountRequest.MAX_POLL_NANOS + SECONDS.toNanos(1);

  /** The first byte of a reply. */
  enum State {
    /** The ticket follows. */
    PENDING,
    /** The {@link PrefixCounts} follow. */
    COUNTED,
    /** The {@link Outcome} follows. */
    FAILED,
    TOO_MANY_PREFIXES
  }

  private final Router router;
  private final ByteSemaphore passes;

  /** By the encoded query, in the order of their last use. */
  private final Map<ByteBuffer, Entry> entries = new LinkedHashMap<>(MAX_QUERY_COUNT, 0.75f, true);

  private long passCount;

  private static final class Entry {
    boolean isRunning;
    long resultPassNumber;
    long resultStartNanos;
    long resultEndNanos;

    /** The callers who have a ticket, and have not fetched a result. */
    int waiterCount;

    ByteBuffer result = Frame.EMPTY_BODY;
  }

  public SharedCounts(Router router) {
    this.router = router;
    passes = new ByteSemaphore(router.getEnvironment().scheduler(), router.getMaxResultBytes());
  }

  /** Returns the reply to a request with this body. */
  public ByteBuffer pollCount(ByteBuffer body) {
    var source = new ByteSource(body);
    long sentTicket = source.getLong();
    // A higher ticket is from an earlier run of this node.
    long ticket = Math.max(0, Math.min(sentTicket, passCount));
    SilentQuery query = SilentQuery.decode(source);
    ByteBuffer key = query.encode(new ByteSink()).toBuffer();
    Entry entry = entries.get(key);
    boolean isWaiter = entry != null && sentTicket != NO_TICKET;
    if (entry == null) {
      if (!tryMakeRoom()) {
        return createReply(State.PENDING).putLong(NO_TICKET).toBuffer();
      }
      entry = new Entry();
      entries.put(key, entry);
    }
    if (entry.resultPassNumber > 0
        && (!isOlderThanTicket(entry.resultPassNumber, ticket)
            || getNanos() - entry.resultStartNanos < SECONDS.toNanos(query.maxAgeSeconds()))) {
      entry.waiterCount -= isWaiter ? 1 : 0;
      return entry.result.duplicate().order(ByteOrder.LITTLE_ENDIAN);
    } else if (!entry.isRunning) {
      entry.waiterCount = isAwaited(entry) ? entry.waiterCount : 0;
      schedulePass(entry, query);
    }
    entry.waiterCount += isWaiter ? 0 : 1;
    return createReply(State.PENDING).putLong(ticket).toBuffer();
  }

  private boolean isAwaited(Entry entry) {
    return entry.waiterCount > 0 && getNanos() - entry.resultEndNanos < RESULT_EXPIRY_NANOS;
  }

  private long getNanos() {
    return router.getEnvironment().scheduler().getNanos();
  }

  private static boolean isOlderThanTicket(long passNumber, long ticket) {
    return passNumber <= ticket;
  }

  private boolean tryMakeRoom() {
    if (entries.size() == MAX_QUERY_COUNT) {
      entries.values().stream()
          .filter(it -> !it.isRunning && !isAwaited(it))
          .findFirst()
          .ifPresent(entries.values()::remove);
    }
    return entries.size() < MAX_QUERY_COUNT;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The entry takes any failure.
  private void schedulePass(Entry entry, SilentQuery query) {
    entry.isRunning = true;
    long maxBytes = PrefixCounts.computeMaxHeapBytes(query.prefixLength());
    router
        .getEnvironment()
        .scheduler()
        .schedule(
            START_DELAY_NANOS, () -> passes.runTask(() -> startPass(entry, query), () -> maxBytes));
  }

  private CompletableFuture<PrefixCounts> startPass(Entry entry, SilentQuery query) {
    long passNumber = ++passCount;
    long startNanos = getNanos();
    return CountingPass.countKeys(router, query)
        .whenComplete(
            (counts, failure) -> {
              entry.isRunning = false;
              entry.resultPassNumber = passNumber;
              entry.resultStartNanos = startNanos;
              entry.resultEndNanos = getNanos();
              entry.result =
                  (failure == null
                          ? counts.encode(createReply(State.COUNTED))
                          : encodeFailure(LumenException.unwrap(failure)))
                      .toBuffer();
            });
  }

  static ByteSink encodeFailure(Throwable failure) {
    if (failure instanceof PrefixCounts.TooManyPrefixesException) {
      return createReply(State.TOO_MANY_PREFIXES);
    } else if (!(failure instanceof LumenException)) {
      System.getLogger(SharedCounts.class.getName())
          .log(System.Logger.Level.ERROR, "A count of silent keys failed unexpectedly", failure);
    }
    Outcome outcome = failure instanceof LumenException e ? e.getOutcome() : Outcome.UNAVAILABLE;
    return createReply(State.FAILED).putByte(outcome.ordinal());
  }

  private static ByteSink createReply(State state) {
    return new ByteSink().putByte(state.ordinal());
  }
}
