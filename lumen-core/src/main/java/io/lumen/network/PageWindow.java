package io.lumen.network;

/**
 * Bounds what concurrent readers have in flight, each of which waits for one page at a time. The
 * size approaches what the link delivers within the target latency. Its unit is the caller's.
 * Thread-safe.
 *
 * <p>An estimate derives from the size of its own page, so late feedback causes no overshoot.
 */
public final class PageWindow {
  private static final double MAX_GROWTH_FACTOR = 2;

  /** A page that has waited for an unavailable node says little about the link. */
  private static final double MIN_GROWTH_FACTOR = 0.25;

  private final int minSize;
  private final long targetLatencyNanos;
  private double size;

  /**
   * It starts at {@code minSize}, which keeps pages useful if their size does not cause the
   * latency.
   */
  public PageWindow(int minSize, long targetLatencyNanos) {
    this.minSize = minSize;
    this.targetLatencyNanos = targetLatencyNanos;
    size = minSize;
  }

  /** Returns the share of one of {@code readerCount} readers, from 1 to {@code maxPageSize}. */
  public synchronized int getPageSize(int readerCount, int maxPageSize) {
    return (int) Math.max(1, Math.min(size / readerCount, maxPageSize));
  }

  /**
   * Records a page that has arrived or failed.
   *
   * @param isFull whether {@code pageSize} has limited it; only then can the window grow
   */
  public synchronized void recordPage(
      int readerCount, int pageSize, boolean isFull, long latencyNanos) {
    double factor = (double) targetLatencyNanos / Math.max(1, latencyNanos);
    factor = Math.max(MIN_GROWTH_FACTOR, Math.min(factor, MAX_GROWTH_FACTOR));
    double change = factor * pageSize - size / readerCount;
    if (factor < 1 ? change < 0 : isFull && change > 0) {
      size = Math.max(minSize, size + change);
    }
  }
}
