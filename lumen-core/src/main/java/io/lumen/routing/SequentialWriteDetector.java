package io.lumen.routing;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides which writes of one sender, a thread or a connection, are <em>awaited</em>: the sender
 * writes nothing else until it has the answer. Homes do not delay such a write for a larger commit.
 * See journal/decisions/awaited-writes.md.
 */
public final class SequentialWriteDetector {
  /**
   * A sender that waits for larger writes changes its homes' write rate by enough for their own
   * probes to detect it.
   */
  static final int MAX_AWAITED_RECORDS = 16;

  /** A stream whose writes happen not to overlap for a moment must remain a stream. */
  static final int MIN_SEQUENTIAL_WRITES = 4;

  private final AtomicInteger unansweredCount = new AtomicInteger();

  /** The consecutive writes that overlapped no earlier one, up to the minimum. */
  private int sequentialCount = MIN_SEQUENTIAL_WRITES;

  /** Records a write of {@code recordCount}, and returns whether it is awaited. Sender's thread. */
  public boolean startWrite(int recordCount) {
    boolean overlaps = unansweredCount.getAndIncrement() > 0;
    sequentialCount = overlaps ? 0 : Math.min(sequentialCount + 1, MIN_SEQUENTIAL_WRITES);
    return sequentialCount == MIN_SEQUENTIAL_WRITES && recordCount <= MAX_AWAITED_RECORDS;
  }

  /** Call it on any thread, once for each write, before the sender gets the answer. */
  public void finishWrite() {
    unansweredCount.decrementAndGet();
  }
}
