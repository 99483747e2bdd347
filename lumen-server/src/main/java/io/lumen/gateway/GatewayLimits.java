package io.lumen.gateway;

import io.lumen.protocol.Limits;

/**
 * The memory of a {@link RecordGateway}, for all its connections together.
 *
 * @param inputBytes the limit on buffered input
 * @param writeBytes the limit on the records of writes in flight
 * @param replyBytes the limit on the results of reads in flight plus the unsent replies
 * @param socketBytes the limit on the kernel's buffers of the sockets
 * @param maxResultBytes the largest result of one read
 */
public record GatewayLimits(
    long inputBytes, long writeBytes, long replyBytes, long socketBytes, int maxResultBytes) {
  /** The buffer of the one request that is exempt from {@code inputBytes}. */
  private static final int EXEMPT_INPUT_BYTES = Limits.MAX_REQUEST_BYTES / 2 * 3;

  /** Returns the input beyond which a connection is closed, because pausing it had no effect. */
  public long getMaxInputBytes() {
    return 2 * inputBytes + EXEMPT_INPUT_BYTES;
  }

  /** Returns the bound on all input, including the one read that every connection is granted. */
  public long getMaxTotalInputBytes() {
    return getMaxInputBytes() + 2 * inputBytes;
  }

  /** Returns the unsent bytes beyond which a connection is closed at once. */
  public long getMaxUnsentBytes() {
    return replyBytes / 4 * 5;
  }

  /** Returns the most bytes of writes in flight; a request above the limit runs alone. */
  public long getMaxPendingBytes() {
    return writeBytes + Limits.MAX_REQUEST_BYTES;
  }
}
