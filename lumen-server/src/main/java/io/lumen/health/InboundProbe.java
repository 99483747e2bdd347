package io.lumen.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.Link;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import java.util.List;

/**
 * Tests whether this home's link has spare capacity, by downloading padding from a co-replica, and
 * from the next one after a failure. A link that delivers the rate of all copies from one peer is
 * not too slow, whatever the path from a coordinator does. The event loop owns it.
 */
final class InboundProbe {
  static final int MAX_PADDING_BYTES = 1 << 20;

  /** Requests double from this size, so that the first late one ends the test of a slow link. */
  private static final int MIN_PADDING_BYTES = 16 << 10;

  /** A test downloads as many bytes as the copies of this time have. */
  private static final long TEST_NANOS = MILLISECONDS.toNanos(500);

  /** Covers jitter, and the queues of both event loops. */
  private static final long TOLERANCE_NANOS = MILLISECONDS.toNanos(200);

  private final NodeContext context;
  private final PeerLinks links;
  private int testCount;
  private long passedCount;

  InboundProbe(NodeContext context, PeerLinks links) {
    this.context = context;
    this.links = links;
  }

  /** Returns how many tests have reached their rate in this run. */
  long getPassedCount() {
    return passedCount;
  }

  /**
   * The size of a copy is the mean of the {@code receivedCount} latest ones, which have {@code
   * receivedBytes}. Only without any is it the mean of the stored records.
   */
  void startTest(double copiesPerNano, long receivedCount, long receivedBytes) {
    List<Link> peers =
        links.getCoReplicaDiskIds().stream()
            .map(links::getLink)
            .filter(Link::isEstablished)
            .toList();
    long recordCount = receivedCount > 0 ? receivedCount : context.store.getRecordCount();
    long recordBytes = receivedCount > 0 ? receivedBytes : context.store.getRecordBytes();
    if (!peers.isEmpty() && recordCount > 0 && copiesPerNano > 0) {
      double bytesPerNano = copiesPerNano * recordBytes / recordCount;
      requestPadding(
          peers.get(Math.floorMod(testCount++ - passedCount, peers.size())),
          bytesPerNano,
          MIN_PADDING_BYTES,
          (long) (bytesPerNano * TEST_NANOS),
          context.scheduler.getNanos() + TOLERANCE_NANOS);
    }
  }

  /** {@code dueNanos} is the deadline of the previous request. */
  private void requestPadding(
      Link link, double bytesPerNano, int byteCount, long remainingBytes, long dueNanos) {
    long deadlineNanos = dueNanos + link.getMinRoundTripNanos() + (long) (byteCount / bytesPerNano);
    link.send(
        FrameType.CHECK_PATH,
        new ByteSink().putInt(byteCount).toBuffer(),
        (_, reply) -> {
          if (reply == null
              || reply.status() != Status.OK
              || context.scheduler.getNanos() - deadlineNanos > 0) {
            return;
          }
          if (byteCount >= remainingBytes) {
            passedCount++;
          } else if (link.isEstablished()) {
            long nextRemainingBytes = remainingBytes - byteCount;
            int nextByteCount =
                (int) Math.min(Math.min(2 * byteCount, MAX_PADDING_BYTES), nextRemainingBytes);
            requestPadding(link, bytesPerNano, nextByteCount, nextRemainingBytes, deadlineNanos);
          }
        });
  }
}
