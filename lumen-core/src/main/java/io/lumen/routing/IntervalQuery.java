package io.lumen.routing;

import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import java.nio.ByteBuffer;
import java.util.function.LongFunction;

/**
 * A request that a quorum of homes answers for the start of the positions {@code [from, to)}. Its
 * body is the part of that interval in one replica set, then {@code parameters}. A reply begins
 * with the end of what it covers.
 *
 * @param replyBytes the usual size of a reply
 * @param collectorFactory gets the end of the requested part, once for each attempt
 * @param skippedHomeMask the homes that the first attempt omits, if the others are a quorum
 */
public record IntervalQuery<C extends IntervalQuery.Collector>(
    FrameType type,
    long from,
    long to,
    ByteBuffer parameters,
    int replyBytes,
    LongFunction<C> collectorFactory,
    int skippedHomeMask) {
  /** Creates a query that goes to every voting home. */
  public IntervalQuery(
      FrameType type,
      long from,
      long to,
      ByteBuffer parameters,
      int replyBytes,
      LongFunction<C> collectorFactory) {
    this(type, from, to, parameters, replyBytes, collectorFactory, 0);
  }

  /** Receives the replies of one attempt. */
  public interface Collector {
    /** {@code reply} is valid only during the call, and covers the positions before {@code end}. */
    void addReply(long end, ByteSource reply);
  }
}
