package io.lumen.network;

import io.lumen.protocol.ProtocolException;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the buffers of a node's accepted connections: half of the limit is for incomplete frames,
 * and half for unsent replies. A connection fails if it exceeds either, or if its frame stays
 * incomplete for 10 to 20 s.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The check cannot fail.
public final class ClientBufferLimiter {
  private static final int TIMEOUT_SECONDS = 10;

  /** Frames up to this size may use the half of the limit that larger ones cannot. */
  private static final int SMALL_FRAME_BYTES = 128 << 10;

  private static final int MAX_QUEUED_REPLY_BYTES = 4 << 20;

  /** The bound on each connection once all of them use half of the memory for replies. */
  private static final int REDUCED_QUEUED_REPLY_BYTES = 16 << 10;

  /** The memory that the connections of one event loop share. Not thread-safe. */
  public static final class Budget {
    private final long maxBytesPerDirection;
    private long inputBytes;
    private long replyBytes;

    public Budget(long maxTotalBytes) {
      maxBytesPerDirection = maxTotalBytes / 2;
    }
  }

  private final Budget budget;
  private final Channel channel;
  private int heldBytes;
  private long replyBytes;
  private long progressCount;
  private boolean isCheckScheduled;

  ClientBufferLimiter(Channel channel, Budget budget) {
    this.channel = channel;
    this.budget = budget;
  }

  /** Records the unsent replies; returns whether the connection's requests must wait for them. */
  boolean onOutput(long byteCount) {
    boolean isGrowing = byteCount > Math.max(replyBytes, SMALL_FRAME_BYTES);
    budget.replyBytes += byteCount - replyBytes;
    replyBytes = byteCount;
    if (isGrowing && budget.replyBytes > budget.maxBytesPerDirection) {
      // In a later task, because the caller is in the middle of a frame.
      channel.eventLoop().execute(this::closeAtOnce);
    }
    return byteCount
        > (budget.replyBytes > budget.maxBytesPerDirection / 2
            ? REDUCED_QUEUED_REPLY_BYTES
            : MAX_QUEUED_REPLY_BYTES);
  }

  /** Records how much of an incomplete frame is buffered; throws if that is too much. */
  void onInput(boolean hasCompletedFrame, int byteCount) {
    progressCount += hasCompletedFrame ? 1 : 0;
    budget.inputBytes += byteCount - heldBytes;
    heldBytes = byteCount;
    long limitBytes =
        byteCount <= SMALL_FRAME_BYTES
            ? budget.maxBytesPerDirection
            : budget.maxBytesPerDirection / 2;
    if (byteCount > 0 && budget.inputBytes > limitBytes) {
      throw new ProtocolException(
          "Too many incomplete frames: totalBytes=%d, limitBytes=%d"
              .formatted(budget.inputBytes, limitBytes));
    }
    scheduleCheck();
  }

  /** Bypasses the TLS handler, which would keep the replies until its close_notify is sent. */
  private void closeAtOnce() {
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  private void scheduleCheck() {
    if (heldBytes > 0 && !isCheckScheduled) {
      isCheckScheduled = true;
      long previousCount = progressCount;
      channel
          .eventLoop()
          .schedule(() -> checkProgress(previousCount), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void checkProgress(long previousCount) {
    isCheckScheduled = false;
    if (heldBytes > 0 && progressCount == previousCount) {
      var failure = new ProtocolException("Frame incomplete after " + TIMEOUT_SECONDS + " s");
      channel.pipeline().fireExceptionCaught(failure);
    } else {
      scheduleCheck();
    }
  }
}
