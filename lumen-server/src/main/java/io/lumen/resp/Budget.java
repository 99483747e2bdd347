package io.lumen.resp;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * A node-wide limit on the bytes of requests in flight, which delays commands and refuses none.
 *
 * <p>While the budget is exhausted, a connection may still run one single-record command at a time,
 * so busy pipelines cannot starve other clients. The limit is therefore exceeded by at most one
 * large request, and one record per connection.
 */
final class Budget {
  /** One connection's share of the budget, as a divisor. */
  private static final int CONNECTION_SHARE = 4;

  private final long maxByteCount;
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private long usedByteCount;

  Budget(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /** Returns whether a connection that holds {@code heldByteCount} may add to its pipeline. */
  boolean canExtend(long heldByteCount) {
    return heldByteCount < maxByteCount / CONNECTION_SHARE
        && usedByteCount < maxByteCount
        && waiters.isEmpty();
  }

  /**
   * Returns whether a connection with nothing in flight may start a command. If not, {@code waiter}
   * runs whenever it is worth asking again.
   */
  boolean canStart(int recordCount, Runnable waiter) {
    if (recordCount > 1 && usedByteCount >= maxByteCount) {
      waiters.add(waiter);
      return false;
    }
    removeWaiter(waiter);
    return true;
  }

  void removeWaiter(Runnable waiter) {
    if (!waiters.isEmpty()) {
      waiters.remove(waiter);
    }
  }

  void reserve(long byteCount) {
    usedByteCount += byteCount;
  }

  /** Waiters must only schedule their work. */
  void release(long byteCount) {
    usedByteCount -= byteCount;
    if (usedByteCount < maxByteCount) {
      waiters.forEach(Runnable::run);
    }
  }
}
