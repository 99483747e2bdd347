package io.lumen.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.DecayingSum;
import io.lumen.network.SendWindow;
import io.lumen.protocol.TrafficClass;

/**
 * Grants the credit of one traffic class. All grants together are what the node has answered in the
 * last {@code queueNanos}, so its queues, socket buffers included, drain in about that time for any
 * number of senders, whether disk, CPU or network is the limit. The rest of a burst waits at the
 * senders, where it can still be refused at no cost. See journal/decisions/flow-control.md.
 *
 * <p>Half of the pool is divided by the senders' own rates, so that small senders do not leave it
 * unused. The other half is divided equally, so the rates of waiting senders converge.
 */
public final class CreditPool {
  /** The answers to one commit get the same share, whatever their order. */
  private static final long SHARE_LIFETIME_NANOS = MILLISECONDS.toNanos(25);

  /**
   * Added to the pool, so that a node that has been idle can get busy. Within these bounds it
   * doubles the pool, because the upper one alone would be seconds of a slow node's work.
   */
  private static final int MIN_HEADROOM_BYTES = 64 << 10;

  private static final int MAX_HEADROOM_BYTES = 256 << 10;

  /** A sender on a slow link would queue an equal share for many seconds. */
  private static final int MAX_CREDIT_PER_OWN_BYTE = 4;

  /**
   * Very many senders get up to this multiple of the pool, so that their packets stay efficient.
   */
  private static final int MAX_POOL_MULTIPLE = 3;

  /**
   * While an equal share is below an efficient packet, a sender gets more than that only from this
   * size on. A frame ends with a whole call, so a small excess could double its rate for good.
   */
  private static final int MIN_WEIGHTED_BYTES = SendWindow.EFFICIENT_PACKET_BYTES * 3 / 2;

  /** Rates are averaged over several commits of a saturated disk. */
  private static final int TIME_CONSTANT_PER_QUEUE_TIME = 2;

  private final int initialCreditBytes;
  private final int maxPoolBytes;
  private final DecayingSum allAnsweredBytes;
  private final SenderCounter senders;
  private long latestPoolBytes;
  private long sharedPoolBytes;
  private long shareNanos;

  public CreditPool(TrafficClass trafficClass, int maxPoolBytes, long nowNanos) {
    initialCreditBytes = trafficClass.getInitialCreditBytes();
    this.maxPoolBytes = maxPoolBytes;
    allAnsweredBytes = new DecayingSum(nowNanos);
    senders = new SenderCounter(nowNanos);
    shareNanos = nowNanos;
  }

  int countSenders(long nowNanos) {
    return senders.countSenders(nowNanos);
  }

  /** One connection's part of the pool. */
  public final class Account {
    private final DecayingSum answeredBytes;
    private final SenderCounter.Sender sender = senders.new Sender();

    public Account(long nowNanos) {
      answeredBytes = new DecayingSum(nowNanos);
    }

    /** Returns the number of senders, with this one. */
    public int countSenders(long nowNanos) {
      return sender.countSenders(nowNanos);
    }

    /**
     * Records that requests of {@code byteCount} were served, and returns the new credit, with the
     * equal shares of {@code weight} senders.
     */
    public int grantCredit(int byteCount, int weight, long queueNanos, long nowNanos) {
      sender.recordActivity(weight, nowNanos);
      if (nowNanos - shareNanos >= SHARE_LIFETIME_NANOS) {
        shareNanos = nowNanos;
        sharedPoolBytes = latestPoolBytes;
      }
      long timeConstantNanos = TIME_CONSTANT_PER_QUEUE_TIME * queueNanos;
      latestPoolBytes =
          allAnsweredBytes.addAndGet(byteCount, nowNanos, timeConstantNanos)
              / TIME_CONSTANT_PER_QUEUE_TIME;
      long ownBytes =
          answeredBytes.addAndGet(byteCount, nowNanos, timeConstantNanos)
              / TIME_CONSTANT_PER_QUEUE_TIME;
      long poolBytes = Math.max(sharedPoolBytes, ownBytes);
      long headroomBytes = Math.clamp(poolBytes, MIN_HEADROOM_BYTES, MAX_HEADROOM_BYTES);
      int shareCount = Math.ceilDiv(countSenders(nowNanos), weight);
      long creditBytes = ownBytes / 2 + (poolBytes / 2 + headroomBytes) / shareCount;
      long equalBytes = (poolBytes + headroomBytes) / shareCount;
      if (equalBytes < SendWindow.EFFICIENT_PACKET_BYTES && creditBytes < MIN_WEIGHTED_BYTES) {
        creditBytes = Math.min(creditBytes, SendWindow.EFFICIENT_PACKET_BYTES);
      }
      creditBytes =
          Math.max(
              creditBytes,
              Math.min(
                  SendWindow.EFFICIENT_PACKET_BYTES, MAX_POOL_MULTIPLE * poolBytes / shareCount));
      creditBytes = creditBytes * maxPoolBytes / Math.max(maxPoolBytes, poolBytes + headroomBytes);
      return (int) Math.min(creditBytes, initialCreditBytes + MAX_CREDIT_PER_OWN_BYTE * ownBytes);
    }
  }
}
