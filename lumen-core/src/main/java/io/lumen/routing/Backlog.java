package io.lumen.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/**
 * The unanswered writes, or the unanswered reads, of one router. It decides who gives way when
 * queues wait for credit. While as many queues flow as wait, a slow one is refused what it could
 * not send in time, once it exceeds its share of the memory. Otherwise the producers are slowed.
 */
final class Backlog {
  /** What a queue tells its backlog. */
  interface Queue {
    /**
     * Returns whether it has sent within the last timeout, and does not wait. A producer that is
     * blocked for less must not make its other queues look idle, which would prolong the block.
     */
    boolean isFlowing(long nowNanos);

    /** Returns whether it has recently waited for credit, or is waiting for a route. */
    boolean isWaiting(long nowNanos);

    /** Returns the bytes that its homes answer in this time, at their recent rate. */
    long predictAnsweredBytes(long durationNanos, long nowNanos);
  }

  /** How long a wait for credit, or a send, describes a queue. */
  static final long RECENT_NANOS = SECONDS.toNanos(1);

  private static final int MAX_SLOW_SET_COUNT = 3;

  private static final long MIN_PRODUCER_LIMIT_BYTES = 64 << 10;

  /** For the first timeout of a congestion, so that a pause does not block a light producer. */
  private static final long INITIAL_PRODUCER_LIMIT_BYTES = 1 << 20;

  private final long maxBytes;
  private final long timeoutNanos;
  private final List<Queue> queues = new ArrayList<>();
  private LongConsumer limitListener = unused -> {};
  private IntSupplier routerCount = () -> 1;
  private long pendingBytes;

  /** The part of {@link #pendingBytes} that waits in a {@link WriteChain}. */
  private long heldBytes;

  private long creditWaitNanos;
  private long congestionStartNanos;
  private long producerLimitBytes = Long.MAX_VALUE;
  private int waitingCount;
  private boolean isMostlyFlowing;

  Backlog(long maxBytes, long timeoutNanos, long nowNanos) {
    this.maxBytes = maxBytes;
    this.timeoutNanos = timeoutNanos;
    creditWaitNanos = nowNanos - RECENT_NANOS;
  }

  /**
   * The listener gets each limit on the bytes that blocking producers keep unanswered. The current
   * one replaces that of a failed router.
   */
  void setLimitListener(LongConsumer listener) {
    limitListener = listener;
    listener.accept(producerLimitBytes);
  }

  /** See {@link Router#setRouterCount}. */
  void setRouterCount(IntSupplier count) {
    routerCount = count;
  }

  void addQueue(Queue queue) {
    queues.add(queue);
  }

  void removeQueue(Queue queue) {
    queues.remove(queue);
  }

  void addPendingBytes(long delta) {
    pendingBytes += delta;
  }

  void addHeldBytes(long delta) {
    heldBytes += delta;
  }

  boolean hasRoom(int byteCount) {
    return pendingBytes == 0 || pendingBytes + byteCount <= maxBytes;
  }

  void recordCreditWait(long nowNanos) {
    congestionStartNanos = isCongested(nowNanos) ? congestionStartNanos : nowNanos;
    creditWaitNanos = nowNanos;
  }

  boolean isCongested(long nowNanos) {
    return nowNanos - creditWaitNanos < RECENT_NANOS;
  }

  /** Returns whether most queues wait, so that this router may itself be the limit. */
  boolean isSaturated(long nowNanos) {
    return isCongested(nowNanos) && !isMostlyFlowing;
  }

  /** Returns whether some queues wait, and at least as many flow. */
  boolean mayShed() {
    return isMostlyFlowing && waitingCount > 0;
  }

  /** Returns whether so few queues wait that their homes, and not this router, are the limit. */
  boolean hasFewWaitingQueues() {
    return waitingCount <= MAX_SLOW_SET_COUNT;
  }

  /**
   * Returns whether a queue whose records expire unsent must refuse further ones: it has more than
   * it can send in time, and more than its share. The waiting queues share half of this router's
   * memory. Held writes count for them, because a flowing queue has few.
   */
  boolean mustShed(Queue queue, long unsentBytes, long nowNanos) {
    if (!mayShed()) {
      return false;
    }
    long byteCount = unsentBytes + heldBytes / waitingCount;
    long maxWaitNanos = LatencyEstimator.getMaxWaitNanos(timeoutNanos);
    return byteCount > maxBytes / (2L * waitingCount * routerCount.getAsInt())
        && byteCount > queue.predictAnsweredBytes(maxWaitNanos, nowNanos);
  }

  /** Call it after the queues have sent what they can. */
  void update(long nowNanos) {
    boolean isCongested = isCongested(nowNanos);
    long limitBytes =
        nowNanos - congestionStartNanos < timeoutNanos
            ? INITIAL_PRODUCER_LIMIT_BYTES
            : MIN_PRODUCER_LIMIT_BYTES;
    int flowingCount = 0;
    waitingCount = 0;
    for (int index = 0; isCongested && index < queues.size(); index++) {
      Queue queue = queues.get(index);
      flowingCount += queue.isFlowing(nowNanos) ? 1 : 0;
      waitingCount += queue.isWaiting(nowNanos) ? 1 : 0;
      limitBytes += queue.predictAnsweredBytes(timeoutNanos / 3, nowNanos);
    }
    isMostlyFlowing = flowingCount >= Math.max(1, waitingCount);
    limitBytes = isSaturated(nowNanos) && limitBytes < maxBytes ? limitBytes : Long.MAX_VALUE;
    if (limitBytes != producerLimitBytes) {
      producerLimitBytes = limitBytes;
      limitListener.accept(limitBytes);
    }
  }
}
