package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.SendWindow;
import io.lumen.protocol.TrafficClass;
import io.lumen.quorum.HomeGroup;

/** How much one queue may send on a route, and when it last waited for credit. */
final class CreditGate {
  /** The frames that one credit is divided into, so that their hops overlap. */
  private static final int PIPELINED_FRAME_COUNT = 4;

  /** A burst waits for less, while the credit of homes with spare capacity grows. */
  private static final long MIN_REPORTED_WAIT_NANOS = MILLISECONDS.toNanos(100);

  private final OperationKind kind;
  private final Destination destination;
  private final RouteSelector routes;
  private final Backlog backlog;
  private long lastWaitNanos;

  /** {@code initialWaitNanos} precedes the start of every request. */
  CreditGate(
      OperationKind kind,
      Destination destination,
      RouteSelector routes,
      Backlog backlog,
      long initialWaitNanos) {
    this.kind = kind;
    this.destination = destination;
    this.routes = routes;
    this.backlog = backlog;
    lastWaitNanos = initialWaitNanos;
  }

  /**
   * Returns the bytes that the nodes on the route accept. A third home need not accept any.
   *
   * @param isQueueIdle whether the queue has no started operation
   */
  int getAvailableBytes(int route, long waitingBytes, boolean isQueueIdle, long nowNanos) {
    HomeGroup homes = destination.homes();
    TrafficClass trafficClass = routes.getTrafficClass(route);
    if (route == Operation.DIRECT) {
      return homes.findQuorumCredit(
          destination.coordinator().findWritableMask(homes), trafficClass, waitingBytes, nowNanos);
    }
    // The home may also coordinate a slow replica set, whose frames would hold all the credit.
    SendWindow window = homes.getLink(route).getWindow(trafficClass);
    long requiredBytes = Math.min(waitingBytes, getPipelinedFrameBytes(route, nowNanos));
    return isQueueIdle
        ? window.getCreditBytes(nowNanos)
        : window.getAvailableBytes(requiredBytes, nowNanos);
  }

  /** Tells the backlog and the homes that an operation waits for the credit of this route. */
  void recordWait(Operation operation, int route, long waitingBytes, long nowNanos) {
    lastWaitNanos = nowNanos;
    backlog.recordCreditWait(nowNanos);
    if (kind == OperationKind.WRITE) {
      HomeGroup homes = destination.homes();
      if (nowNanos - operation.startNanos >= MIN_REPORTED_WAIT_NANOS) {
        homes.recordCreditWait(
            route == Operation.DIRECT ? homes.getAllMask() : 1 << route,
            routes.getTrafficClass(route));
      }
      if (route == Operation.DIRECT) {
        homes.recordQuorumCreditWait(waitingBytes, nowNanos);
      }
    }
  }

  boolean hasWaitedSince(long startNanos) {
    return lastWaitNanos - startNanos >= 0;
  }

  /**
   * Returns the largest frame of a standing queue. A coordinator replicates a frame only once it
   * has received all of it, so if one frame took all the credit, its inbound and outbound links
   * would be idle in turn.
   */
  int getPipelinedFrameBytes(int route, long nowNanos) {
    if (kind != OperationKind.WRITE || route == Operation.DIRECT) {
      return Integer.MAX_VALUE;
    }
    SendWindow window = destination.homes().getLink(route).getWindow(routes.getTrafficClass(route));
    return Math.max(
        SendWindow.EFFICIENT_PACKET_BYTES, window.getCreditBytes(nowNanos) / PIPELINED_FRAME_COUNT);
  }
}
