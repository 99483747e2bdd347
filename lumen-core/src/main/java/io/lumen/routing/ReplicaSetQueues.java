package io.lumen.routing;

import io.lumen.network.SendWindow;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The queues for one replica set: one for each kind of operation that it has been sent. */
final class ReplicaSetQueues {
  private static final int KIND_COUNT = OperationKind.values().length;
  private static final List<OperationKind> RELAYED_KINDS =
      Stream.of(OperationKind.values()).filter(OperationKind::isRelayed).toList();

  final Destination destination;
  final ReplicaSetState state;

  private final QueueEnvironment environment;
  private final @Nullable OperationQueue[] queues = new OperationQueue[KIND_COUNT];
  private boolean isActive;

  ReplicaSetQueues(Destination destination, ReplicaSetState state, QueueEnvironment environment) {
    this.destination = destination;
    this.state = state;
    this.environment = environment;
  }

  int getSetIndex() {
    return destination.homes().getReplicaSet().index();
  }

  @SuppressWarnings("EnumOrdinal") // An array is iterated without an allocation.
  OperationQueue getQueue(OperationKind kind) {
    OperationQueue queue = queues[kind.ordinal()];
    if (queue == null) {
      queue = new OperationQueue(kind, destination, state, environment);
      queues[kind.ordinal()] = queue;
      environment.getBacklog(kind.isWrite()).addQueue(queue);
    }
    return queue;
  }

  /** Call it when adding work. Returns true if there was none at the last processing. */
  boolean activate() {
    boolean wasActive = isActive;
    isActive = true;
    return !wasActive;
  }

  /** Returns whether a flush has anything to send. */
  boolean hasDueWork(long nowNanos) {
    for (OperationQueue queue : queues) {
      if (queue != null && (queue.hasDueOperation() || maySendBatches(queue, nowNanos))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the queue has batches that fill a packet, or can share that of another queue,
   * or have waited for the interval that their node grants. The sends of other queues, which may
   * have a shorter interval, delay a batch by one interval at most.
   */
  private boolean maySendBatches(OperationQueue queue, long nowNanos) {
    long unsentBytes = queue.getUnsentBytes();
    if (unsentBytes == 0 || unsentBytes >= SendWindow.EFFICIENT_PACKET_BYTES) {
      return unsentBytes > 0;
    }
    long idleNanos = Long.MAX_VALUE;
    for (OperationQueue other : queues) {
      idleNanos =
          other == null ? idleNanos : Math.min(idleNanos, nowNanos - other.getLastSendNanos());
    }
    return idleNanos <= 0
        || Math.max(idleNanos, queue.getUnsentWaitNanos(nowNanos)) >= queue.getSendIntervalNanos();
  }

  /** Returns the time that a tick should resolve: the shortest latency or granted interval. */
  long getTimeScaleNanos() {
    long minNanos = Long.MAX_VALUE;
    for (OperationQueue queue : queues) {
      if (queue != null) {
        long intervalNanos = queue.getSendIntervalNanos();
        minNanos =
            Math.min(
                minNanos, intervalNanos > 0 ? intervalNanos : queue.getSustainedLatencyNanos());
      }
    }
    return minNanos;
  }

  /** See {@link OperationQueue#processOperations}. */
  boolean processOperations(long flushNanos, long nowNanos) {
    isActive = false;
    for (OperationQueue queue : queues) {
      isActive |=
          queue != null
              && queue.processOperations(maySendBatches(queue, nowNanos), flushNanos, nowNanos);
    }
    return isActive;
  }

  /** Returns whether operations that these homes should relay wait for credit or a route. */
  boolean isLateRelay(long nowNanos) {
    return RELAYED_KINDS.stream()
        .map(this::findQueue)
        .anyMatch(queue -> queue != null && queue.isWaiting(nowNanos));
  }

  /**
   * Returns whether these homes are saturated and a queue still waits for them. Records that a late
   * relay hands back are old when they arrive, which alone looks like saturation.
   */
  boolean isCongested(long nowNanos) {
    return state.isSaturated(nowNanos)
        && Arrays.stream(queues).anyMatch(queue -> queue != null && queue.isWaiting(nowNanos));
  }

  boolean hasQueue(OperationKind kind) {
    return findQueue(kind) != null;
  }

  /** Hands back the operations that these homes should relay. */
  @SuppressWarnings("EnumOrdinal") // See getQueue.
  void closeRelayedQueues() {
    for (OperationKind kind : RELAYED_KINDS) {
      OperationQueue queue = findQueue(kind);
      if (queue != null) {
        queues[kind.ordinal()] = null;
        queue.close();
      }
    }
  }

  @SuppressWarnings("EnumOrdinal") // See getQueue.
  private @Nullable OperationQueue findQueue(OperationKind kind) {
    return queues[kind.ordinal()];
  }

  /** Hands all operations back, because the homes have changed. */
  void close() {
    for (OperationQueue queue : queues) {
      if (queue != null) {
        queue.close();
      }
    }
  }
}
