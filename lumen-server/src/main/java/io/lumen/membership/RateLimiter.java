package io.lumen.membership;

import io.lumen.network.Scheduler;

/** Permits an action at most once per interval. The first attempt succeeds. */
public final class RateLimiter {
  private final Scheduler scheduler;
  private final long intervalNanos;
  private long nextPermitNanos;

  public RateLimiter(Scheduler scheduler, long intervalNanos) {
    this.scheduler = scheduler;
    this.intervalNanos = intervalNanos;
    this.nextPermitNanos = scheduler.getNanos();
  }

  public boolean tryAcquire() {
    long nowNanos = scheduler.getNanos();
    if (nowNanos - nextPermitNanos < 0) {
      return false;
    }
    nextPermitNanos = nowNanos + intervalNanos;
    return true;
  }
}
