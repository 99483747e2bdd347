package io.lumen.peer;

import io.lumen.network.Scheduler;
import io.lumen.protocol.TrafficClass;
import java.util.EnumMap;
import java.util.Map;

/** The credit of one node: a {@link CreditPool} for each traffic class. */
public final class Credits {
  private final Scheduler scheduler;
  private final QueueTime queueTime;
  private final int maxPoolBytes;
  private final Map<TrafficClass, CreditPool> pools = new EnumMap<>(TrafficClass.class);

  Credits(Scheduler scheduler, QueueTime queueTime, int maxPoolBytes) {
    this.scheduler = scheduler;
    this.queueTime = queueTime;
    this.maxPoolBytes = maxPoolBytes;
  }

  /** The accounts of one connection. */
  final class Accounts {
    private final Map<TrafficClass, CreditPool.Account> accounts =
        new EnumMap<>(TrafficClass.class);

    /** See {@link CreditPool.Account#grantCredit}. */
    int grantCredit(TrafficClass trafficClass, int byteCount) {
      return getAccount(trafficClass)
          .grantCredit(
              byteCount,
              queueTime.getNanos(trafficClass),
              queueTime.getLimitBytes(trafficClass),
              scheduler.getNanos());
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
