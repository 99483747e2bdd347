package io.lumen.repair;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import java.util.List;
import java.util.function.Consumer;

/** One request of a {@link Pull}, and its reply. */
interface Exchange {
  FrameType getType();

  /** Takes intervals from their queue, and returns the number of records that it scans. */
  long buildRequest(ByteSink request);

  /** Returns the intervals that {@link #buildRequest} has taken. */
  List<Interval> getIntervals();

  /** Passes false to {@code completion} if the request must be repeated. */
  void applyReply(ByteSource reply, Consumer<Boolean> completion);

  void requeueIntervals();

  /** Returns how long the source has held the request, if its reply says so. */
  default long getSourceNanos() {
    return 0;
  }
}
