package io.lumen.storage;

import io.lumen.network.BusyWait;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One node of a queue lock on all shards. Its holder passes the shards in ascending order, and
 * enters each only after the previous ticket has left it. So several threads work on different
 * shards at once, and each shard sees them in the same order.
 */
final class ShardTicket {
  private final @Nullable ShardTicket previous;
  private volatile int passedShardCount;

  /** The holder of the next ticket, while it sleeps. */
  private volatile @Nullable Thread waiter;

  ShardTicket(@Nullable ShardTicket previous) {
    this.previous = previous;
  }

  /** Waits until the earlier tickets have left the shards below {@code endShard}. */
  void enterShards(int endShard) {
    if (previous != null && previous.passedShardCount < endShard) {
      previous.waitUntilPassed(endShard);
    }
  }

  /** Leaves the entered shards below {@code endShard}. */
  void leaveShards(int endShard) {
    passedShardCount = endShard;
    LockSupport.unpark(waiter);
  }

  private void waitUntilPassed(int shardCount) {
    if (BusyWait.tryWaitUntil(() -> passedShardCount >= shardCount)) {
      return;
    }
    waiter = Thread.currentThread();
    while (passedShardCount < shardCount) {
      LockSupport.park(this);
    }
    waiter = null;
  }
}
