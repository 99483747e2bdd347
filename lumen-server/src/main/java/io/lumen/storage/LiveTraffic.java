package io.lumen.storage;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The clients' writes and reads that a store has served, to which background work yields. */
public final class LiveTraffic {
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LongSupplier nanoClock;
  private long writtenBytes;
  private long lastRequestNanos;

  LiveTraffic(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastRequestNanos = nanoClock.getAsLong(); // Clients need some time to find a new process.
  }

  /** Records a request that wrote {@code byteCount} record bytes, which is 0 for a read. */
  void recordRequest(long byteCount) {
    writtenBytes += byteCount;
    lastRequestNanos = nanoClock.getAsLong();
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  public boolean isIdle() {
    return nanoClock.getAsLong() - lastRequestNanos > IDLE_NANOS;
  }
}
