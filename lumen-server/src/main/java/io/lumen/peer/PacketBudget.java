package io.lumen.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.Link;
import io.lumen.protocol.Frame;

/**
 * Divides the packets that a node's event loop can afford equally among its senders, as a minimum
 * interval between the packets of each. A packet costs as much CPU as dozens of records, which
 * credit in bytes does not limit. See journal/decisions/send-interval.md.
 *
 * <p>The budget is unlimited while the loop has idle time. It depends on no measured cost of a
 * packet, so a loop that is busy for another reason delays a few senders by milliseconds at most.
 */
public final class PacketBudget {
  /** A tenth of the default deadline. */
  static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** Up to this utilization of the event loop, the budget is unlimited. */
  private static final double UNPACED_UTILIZATION = 0.4;

  /** A saturated loop admits one packet in this much CPU time, which is 5 times a cold packet's. */
  private static final long SATURATED_CPU_NANOS_PER_PACKET = MILLISECONDS.toNanos(1);

  /** The budget shrinks within a sample or two, and grows over several. */
  private static final double RISING_SAMPLE_WEIGHT = 0.5;

  private static final double FALLING_SAMPLE_WEIGHT = 0.2;

  /** A co-replica whose packets are this much cheaper has half of the pressure, or less. */
  private static final int BUSIEST_HOME_RATIO = 4;

  final SenderCounter senders;
  private double utilization;
  private double nanosPerPacket;
  private double previousNanosPerPacket;

  PacketBudget(long nowNanos) {
    senders = new SenderCounter(nowNanos);
  }

  /**
   * Records one sample of the event loop.
   *
   * @param utilization the fraction of the time in which it ran or waited for a CPU
   * @param cpuShare the fraction of that in which it ran; low under a quota or beside other work
   */
  public void recordSample(double utilization, double cpuShare) {
    this.utilization = utilization;
    double pressure =
        Math.clamp((utilization - UNPACED_UTILIZATION) / (1 - UNPACED_UTILIZATION), 0, 1);
    double targetNanos =
        Math.min(
            (double) MAX_INTERVAL_NANOS,
            pressure * pressure * SATURATED_CPU_NANOS_PER_PACKET / Math.max(cpuShare, 0.02));
    double weight = targetNanos > nanosPerPacket ? RISING_SAMPLE_WEIGHT : FALLING_SAMPLE_WEIGHT;
    previousNanosPerPacket = nanosPerPacket;
    nanosPerPacket += weight * (targetNanos - nanosPerPacket);
  }

  /** Returns the event loop's utilization in the last sample. */
  public double getUtilization() {
    return utilization;
  }

  /**
   * Returns {@link Frame#encodeLoad} for this node. A sender that has no link to the co-replicas
   * cannot tell one slow node from three, and handshakes with three would only slow them further.
   */
  int encodeLoad(PeerLinks links) {
    int idlerMajority = 0;
    // The co-replicas take their samples at other times, so their reports are up to one older.
    double lastingNanos = Math.min(nanosPerPacket, previousNanosPerPacket);
    if (lastingNanos >= 1) {
      for (long diskId : links.getCoReplicaDiskIds()) {
        Link link = links.getLink(diskId);
        if (link.isEstablished()) {
          idlerMajority += BUSIEST_HOME_RATIO * link.getPacketNanos() < lastingNanos ? 1 : -1;
        }
      }
    }
    return Frame.encodeLoad((long) nanosPerPacket, idlerMajority > 0);
  }

  /** Returns the time in which each of the other senders may send one packet. */
  long getIntervalNanos(int senderCount) {
    return Math.min(MAX_INTERVAL_NANOS, (long) ((senderCount - 1) * nanosPerPacket));
  }
}
