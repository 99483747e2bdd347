package io.lumen.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The unanswered bytes of one traffic class on one connection, and the node's limit on them. */
public final class SendWindow {
  /** Otherwise senders that were busy one after another could later use their grants together. */
  private static final long IDLE_GRANT_LIFETIME_NANOS = SECONDS.toNanos(2);

  /** A smaller packet costs a node much more than its records do. */
  public static final int EFFICIENT_PACKET_BYTES = 16 << 10;

  /** The range of the size of a full frame of small records. */
  private static final int MIN_FULL_FRAME_BYTES = 60 << 10;

  private static final int MAX_FULL_FRAME_BYTES = 64 << 10;

  /**
   * Equally slow homes stay near their credit. Only one that is slower than a quorum exceeds this.
   */
  private static final int MAX_CREDIT_PERCENT = 150;

  private static final long LAG_LIFETIME_NANOS = SECONDS.toNanos(1);

  /**
   * A grant is the node's work of at least this time. Bytes in transit are not in the node's queue,
   * so each such part of the round trip adds one grant.
   */
  private static final long GRANT_NANOS = MILLISECONDS.toNanos(250);

  /** A queue that waits renews its claim at each tick of its router. */
  private static final long CLAIM_LIFETIME_NANOS = MILLISECONDS.toNanos(100);

  /** The part of the unanswered bytes that belongs to one of the queues that share a window. */
  public static final class Share {
    private long pendingBytes;

    public void addPendingBytes(int delta) {
      pendingBytes += delta;
    }
  }

  private final LongSupplier roundTripNanos;
  private final IntSupplier initialCreditBytes;
  private int creditBytes;
  private long grantNanos;
  private long pendingBytes;
  private long waitNanos;
  private boolean wasAwaited;
  private long lagNanos;
  private boolean hasLagged;
  private boolean hasUnreportedWait;

  /** The smallest share that has recently waited for credit. */
  private @Nullable Share claimant;

  private long claimNanos;

  /** No request of this class below this ID is pending; see {@link PendingRequests}. */
  long oldestId;

  SendWindow(IntSupplier initialCreditBytes, LongSupplier roundTripNanos) {
    this.roundTripNanos = roundTripNanos;
    this.initialCreditBytes = initialCreditBytes;
    creditBytes = initialCreditBytes.getAsInt();
  }

  void addPendingBytes(int delta) {
    pendingBytes += delta;
  }

  void setCreditBytes(int byteCount, long nowNanos) {
    creditBytes = byteCount;
    grantNanos = nowNanos;
  }

  /** Makes the next request tell the node that its sender has waited for credit. */
  public void requestWaitReport() {
    hasUnreportedWait = true;
  }

  boolean takeWaitReport() {
    boolean isDue = hasUnreportedWait;
    hasUnreportedWait = false;
    return isDue;
  }

  /**
   * Returns whether the node must lose a copy, and records it if so. A node may exceed its credit
   * until it is late, because it may only have been interrupted. One that has just lost a copy may
   * not: a slow disk would take seconds for what a fast sender adds in that time.
   */
  public boolean checkLag(boolean isLate, long nowNanos) {
    long limitBytes = Math.max(EFFICIENT_PACKET_BYTES, getCreditBytes(nowNanos));
    boolean isLagging =
        pendingBytes > limitBytes * MAX_CREDIT_PERCENT / 100
            && (isLate || (hasLagged && nowNanos - lagNanos < LAG_LIFETIME_NANOS));
    if (isLagging) {
      hasLagged = true;
      lagNanos = nowNanos;
    }
    return isLagging;
  }

  /** Records that a request cannot be sent until this window or another has credit. */
  public void recordWait(long nowNanos) {
    wasAwaited = true;
    waitNanos = nowNanos;
  }

  public boolean wasAwaitedSince(long sinceNanos) {
    return wasAwaited && waitNanos - sinceNanos >= 0;
  }

  public boolean isMostlyHeldByOthers(Share share) {
    return pendingBytes > 2 * share.pendingBytes;
  }

  /** Reserves the next credit for {@code share}, unless a smaller one waits too. */
  public void claimCredit(Share share, long nowNanos) {
    if (!mustYield(share, nowNanos)) {
      claimant = share;
      claimNanos = nowNanos;
    }
  }

  /** Returns whether a share with fewer unanswered bytes than {@code share} waits for credit. */
  public boolean mustYield(Share share, long nowNanos) {
    return claimant != null
        && nowNanos - claimNanos < CLAIM_LIFETIME_NANOS
        && claimant.pendingBytes < share.pendingBytes;
  }

  public long getPendingBytes() {
    return pendingBytes;
  }

  public int getCreditBytes(long nowNanos) {
    if (pendingBytes == 0 && nowNanos - grantNanos > IDLE_GRANT_LIFETIME_NANOS) {
      creditBytes = initialCreditBytes.getAsInt();
    }
    return (int)
        Math.min(Integer.MAX_VALUE, creditBytes * (1 + roundTripNanos.getAsLong() / GRANT_NANOS));
  }

  /**
   * Returns the size up to which frames may be sent, or 0 if the sender must wait. It waits for
   * much of the credit unless all of {@code waitingBytes} fit: if each answer released a frame, the
   * frames of an overloaded node would become ever smaller.
   */
  public int getAvailableBytes(long waitingBytes, long nowNanos) {
    long availableBytes = getCreditBytes(nowNanos) - pendingBytes;
    // A credit below two full frames is sent as a full frame and a smaller one. The answer to the
    // smaller one must permit a send too, or its credit would be unused for a round trip.
    int requiredBytes =
        creditBytes > MAX_FULL_FRAME_BYTES && pendingBytes >= MIN_FULL_FRAME_BYTES
            ? Math.min(creditBytes / 2, creditBytes - MAX_FULL_FRAME_BYTES)
            : creditBytes / 2;
    int minBytes = Math.max(requiredBytes, Math.min(creditBytes, EFFICIENT_PACKET_BYTES));
    return availableBytes >= Math.min(waitingBytes, minBytes) ? (int) availableBytes : 0;
  }
}
