package io.lumen.mirror;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.function.LongSupplier;

/** Follows the wall clock's forward steps and ignores backward ones, so no age is too low. */
final class MonotonicWallClock {
  private final LongSupplier unixMillis;
  private final LongSupplier nanos;
  private long offsetMillis = Long.MIN_VALUE;

  MonotonicWallClock() {
    this(System::currentTimeMillis, System::nanoTime);
  }

  MonotonicWallClock(LongSupplier unixMillis, LongSupplier nanos) {
    this.unixMillis = unixMillis;
    this.nanos = nanos;
  }

  synchronized long getUnixMillis() {
    long wallMillis = unixMillis.getAsLong();
    long monotonicMillis = NANOSECONDS.toMillis(nanos.getAsLong());
    offsetMillis = Math.max(offsetMillis, wallMillis - monotonicMillis);
    return monotonicMillis + offsetMillis;
  }
}
