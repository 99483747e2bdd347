package io.lumen.repair;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.storage.ChangeReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** One request of a {@link Pull}, and its reply. */
interface Exchange {
  /**
   * Takes its intervals when it is created, and reads the table on any thread before it is built.
   */
  interface Scan extends Exchange, Consumer<ChangeReader> {
    /** Returns the records of {@code reply}, which may be stored before {@link #applyReply}. */
    FetchedRecords findRecords(ByteBuffer reply);
  }

  FrameType getType();

  /**
   * Writes the request, and returns the number of records that it has scanned. It takes intervals
   * from their queue, unless it is a {@link Scan}.
   */
  long buildRequest(ByteSink request);

  /** Returns the intervals of the request. */
  List<Interval> getIntervals();

  /** Passes false to {@code completion} if the request must be repeated. */
  void applyReply(ByteSource reply, Consumer<Boolean> completion);

  void requeueIntervals();

  /** Returns how long the source has held the request, if its reply says so. */
  default long getSourceNanos() {
    return 0;
  }
}
