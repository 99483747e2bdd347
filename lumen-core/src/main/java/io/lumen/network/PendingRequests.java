package io.lumen.network;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.TrafficClass;
import java.util.EnumMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered requests of one connection, in a ring buffer indexed by request ID.
 *
 * <p>Invariant: every unanswered ID is in {@code [oldestId, nextId)}, and {@code oldestId} is
 * unanswered unless the buffer is empty.
 */
final class PendingRequests {
  private static final int INITIAL_CAPACITY = 16;

  private @Nullable ReplyHandler[] handlers = new ReplyHandler[INITIAL_CAPACITY];
  private TrafficClass[] classes = new TrafficClass[INITIAL_CAPACITY];
  private long[] sendNanos = new long[INITIAL_CAPACITY];
  private int[] byteCounts = new int[INITIAL_CAPACITY];
  private final EnumMap<TrafficClass, SendWindow> windows = new EnumMap<>(TrafficClass.class);
  private final Function<TrafficClass, SendWindow> windowFactory;
  private long oldestId = 1;
  private long nextId = 1;

  /** See {@link Link#getClientCount}. */
  int clientCount;

  private long minRoundTripNanos;
  private long minLatencyNanos = Long.MAX_VALUE;

  PendingRequests(ToIntFunction<TrafficClass> initialCreditBytes) {
    windowFactory =
        trafficClass ->
            new SendWindow(
                () -> initialCreditBytes.applyAsInt(trafficClass), () -> minRoundTripNanos);
  }

  /** Returns the ID of the new request. */
  long add(FrameType type, int byteCount, ReplyHandler handler, long nowNanos) {
    if (nextId - oldestId == handlers.length) {
      grow();
    }
    int slot = getSlot(nextId);
    handlers[slot] = handler;
    classes[slot] = type.getTrafficClass();
    sendNanos[slot] = nowNanos;
    byteCounts[slot] = byteCount;
    getWindow(classes[slot]).addPendingBytes(byteCount);
    return nextId++;
  }

  /** Removes a request and returns its handler, or null if it is not pending. */
  @Nullable ReplyHandler remove(long id) {
    ReplyHandler handler = releaseCredit(id);
    if (handler != null) {
      handlers[getSlot(id)] = null;
    }
    while (oldestId < nextId && handlers[getSlot(oldestId)] == null) {
      oldestId++;
    }
    return handler;
  }

  /** As {@link #remove}, but the request stays pending, in no traffic class that has credit. */
  @Nullable ReplyHandler releaseCredit(long id) {
    if (!isPending(id)) {
      return null;
    }
    int slot = getSlot(id);
    getWindow(classes[slot]).addPendingBytes(-byteCounts[slot]);
    byteCounts[slot] = 0;
    classes[slot] = TrafficClass.CONTROL;
    return handlers[slot];
  }

  /** A reply grants credit for the traffic class of its request, or counts the clients. */
  void recordGrant(Frame reply, long nowNanos) {
    long id = reply.requestId();
    if (!isPending(id)) {
      return;
    }
    minLatencyNanos = Math.min(minLatencyNanos, nowNanos - sendNanos[getSlot(id)]);
    minRoundTripNanos = Math.min(minRoundTripNanos, minLatencyNanos);
    if (classes[getSlot(id)] != TrafficClass.CONTROL) {
      getWindow(classes[getSlot(id)]).setCreditBytes(reply.getCreditBytes(), nowNanos);
    } else if (byteCounts[getSlot(id)] > 0) {
      // A request with a partial reply has no bytes, and its further replies still state credit.
      clientCount = reply.allowance();
    }
  }

  SendWindow getWindow(TrafficClass trafficClass) {
    return windows.computeIfAbsent(trafficClass, windowFactory);
  }

  private boolean isPending(long id) {
    return id >= oldestId && id < nextId && handlers[getSlot(id)] != null;
  }

  boolean isReplication(long id) {
    return isPending(id) && classes[getSlot(id)] == TrafficClass.REPLICA_WRITE;
  }

  long getOldestAgeNanos(TrafficClass trafficClass, long nowNanos) {
    SendWindow window = getWindow(trafficClass);
    long id = Math.max(window.oldestId, oldestId);
    while (id < nextId && (!isPending(id) || classes[getSlot(id)] != trafficClass)) {
      id++;
    }
    window.oldestId = id;
    return id == nextId ? 0 : nowNanos - sendNanos[getSlot(id)];
  }

  /** Sets the first estimate, which a faster reply lowers. A late one may only show a busy node. */
  void setRoundTripNanos(long nanos) {
    minRoundTripNanos = nanos;
  }

  long getMinRoundTripNanos() {
    return minRoundTripNanos;
  }

  long getMinLatencyNanos() {
    return minLatencyNanos == Long.MAX_VALUE ? 0 : minLatencyNanos;
  }

  boolean isEmpty() {
    return oldestId == nextId;
  }

  long getOldestId() {
    return oldestId;
  }

  long getOldestAgeNanos(long nowNanos) {
    return isEmpty() ? 0 : nowNanos - sendNanos[getSlot(oldestId)];
  }

  /** Returns the body size of the oldest request, or 0 if it has a partial reply. */
  int getOldestBodyBytes() {
    return isEmpty() ? 0 : Math.max(0, byteCounts[getSlot(oldestId)] - Frame.HEADER_BYTES);
  }

  private int getSlot(long id) {
    return (int) (id & (handlers.length - 1));
  }

  private void grow() {
    handlers = repeatTwice(handlers, new ReplyHandler[2 * handlers.length], handlers.length);
    classes = repeatTwice(classes, new TrafficClass[2 * classes.length], classes.length);
    byteCounts = repeatTwice(byteCounts, new int[2 * byteCounts.length], byteCounts.length);
    sendNanos = repeatTwice(sendNanos, new long[2 * sendNanos.length], sendNanos.length);
  }

  /** With one more mask bit, each ID maps to its old slot in one of the two halves. */
  private static <A> A repeatTwice(A source, A target, int length) {
    System.arraycopy(source, 0, target, 0, length);
    System.arraycopy(source, 0, target, length, length);
    return target;
  }
}
