package io.lumen.peer;

import io.lumen.network.Scheduler;
import io.lumen.protocol.TrafficClass;
import io.lumen.quorum.HomeGroup;
import java.util.EnumMap;
import java.util.Map;

/** The credit of one node: a {@link CreditPool} for each traffic class, and its packets. */
public final class Credits {
  /** A sender repeats a report within this time, for as long as it is true. */
  private static final long REPORT_LIFETIME_NANOS = 4 * HomeGroup.REPORT_INTERVAL_NANOS;

  public final PacketBudget packetBudget;

  private final Scheduler scheduler;
  private final QueueTime queueTime;
  private final int maxPoolBytes;
  private final Map<TrafficClass, CreditPool> pools = new EnumMap<>(TrafficClass.class);
  private long anyWaitNanos;
  private int clientCount;

  Credits(Scheduler scheduler, QueueTime queueTime, int maxPoolBytes) {
    this.scheduler = scheduler;
    this.queueTime = queueTime;
    this.maxPoolBytes = maxPoolBytes;
    packetBudget = new PacketBudget(scheduler.getNanos());
    anyWaitNanos = scheduler.getNanos() - REPORT_LIFETIME_NANOS;
  }

  /** Counts the open connections of clients, which each reply without credit reports. */
  public void addClients(int delta) {
    clientCount += delta;
  }

  int getClientCount() {
    return clientCount;
  }

  /**
   * Returns how many senders forward writes to this node. Its co-replicas coordinate for about as
   * many, who must not share the credit of one direct client. Forwarded reads do not count, because
   * direct clients send them too.
   */
  private int countForwardingSenders() {
    CreditPool pool = pools.get(TrafficClass.FORWARDED_WRITE);
    return pool == null ? 0 : pool.countSenders(scheduler.getNanos());
  }

  /** The accounts of one connection. */
  public final class Accounts {
    private final Map<TrafficClass, CreditPool.Account> accounts =
        new EnumMap<>(TrafficClass.class);
    private final SenderCounter.Sender sender = packetBudget.senders.new Sender();
    private long waitNanos = scheduler.getNanos() - REPORT_LIFETIME_NANOS;
    private long missedCopyNanos = waitNanos;

    /** A new connection counts as a sender, because its first requests are about to arrive. */
    Accounts() {
      sender.recordActivity(1, scheduler.getNanos());
    }

    /** See {@link PacketBudget}. */
    long getSendIntervalNanos() {
      return packetBudget.getIntervalNanos(sender.countSenders(scheduler.getNanos()));
    }

    /** Records that this sender's writes wait for credit. */
    public void recordWait() {
      waitNanos = scheduler.getNanos();
      anyWaitNanos = waitNanos;
    }

    /** Records that this sender has left this node out of some writes. */
    public void recordMissedCopies() {
      missedCopyNanos = scheduler.getNanos();
    }

    /** See {@link CreditPool.Account#grantCredit}. */
    int grantCredit(TrafficClass trafficClass, int byteCount, boolean isCoordinator) {
      long nowNanos = scheduler.getNanos();
      sender.recordActivity(1, nowNanos);
      int weight =
          isCoordinator && !trafficClass.isForwarded() ? Math.max(1, countForwardingSenders()) : 1;
      int creditBytes =
          getAccount(trafficClass)
              .grantCredit(byteCount, weight, queueTime.getNanos(trafficClass), nowNanos);
      return trafficClass == TrafficClass.REPLICA_WRITE && mustYield(nowNanos)
          ? Math.min(creditBytes, trafficClass.getInitialCreditBytes())
          : creditBytes;
    }

    /** A sender whose writes succeed without this node leaves it to those whose writes wait. */
    private boolean mustYield(long nowNanos) {
      return nowNanos - anyWaitNanos < REPORT_LIFETIME_NANOS
          && nowNanos - waitNanos >= REPORT_LIFETIME_NANOS
          && nowNanos - missedCopyNanos < REPORT_LIFETIME_NANOS;
    }

    int countSenders(TrafficClass trafficClass) {
      return getAccount(trafficClass).countSenders(scheduler.getNanos());
    }

    private CreditPool.Account getAccount(TrafficClass trafficClass) {
      CreditPool.Account account = accounts.get(trafficClass);
      if (account == null) {
        long nowNanos = scheduler.getNanos();
        CreditPool pool =
            pools.computeIfAbsent(trafficClass, it -> new CreditPool(it, maxPoolBytes, nowNanos));
        account = pool.new Account(nowNanos);
        accounts.put(trafficClass, account);
      }
      return account;
    }
  }
}
