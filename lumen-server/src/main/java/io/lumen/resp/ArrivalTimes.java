package io.lumen.resp;

import io.lumen.gateway.AdmissionClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The time of the {@link AdmissionClock} at which each part of the buffered input arrived. */
final class ArrivalTimes {
  /** Bounds the number of parts. A part has the time of its last byte, so none expires early. */
  private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Part(long endOffset, long arrivalNanos) {}

  private final List<Part> earlierParts = new ArrayList<>();
  private long endOffset;
  private long lastArrivalNanos;

  void recordInput(int byteCount, long clockNanos) {
    if (clockNanos / RESOLUTION_NANOS != lastArrivalNanos / RESOLUTION_NANOS) {
      earlierParts.add(new Part(endOffset, lastArrivalNanos));
    }
    endOffset += byteCount;
    lastArrivalNanos = clockNanos;
  }

  /** Treats all buffered input as having arrived at {@code clockNanos}. */
  void restartWaits(long clockNanos) {
    earlierParts.clear();
    lastArrivalNanos = clockNanos;
  }

  /** Returns whether the last {@code byteCount} bytes arrived together. */
  boolean isOnePart(int byteCount) {
    return findArrivalNanos(byteCount - 1) == lastArrivalNanos;
  }

  /**
   * Returns the arrival of the byte that {@code laterByteCount} follow, and forgets earlier ones.
   */
  long findArrivalNanos(int laterByteCount) {
    while (!earlierParts.isEmpty()
        && earlierParts.getFirst().endOffset() < endOffset - laterByteCount) {
      earlierParts.removeFirst();
    }
    return earlierParts.isEmpty() ? lastArrivalNanos : earlierParts.getFirst().arrivalNanos();
  }
}
