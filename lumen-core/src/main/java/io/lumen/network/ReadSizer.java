package io.lumen.network;

import io.netty.channel.Channel;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.BooleanSupplier;

/**
 * Sizes each read of a socket by the previous one, and by the memory that is left for input.
 *
 * <p>Netty keeps the allocator of a channel's first read for good. So the instance is installed
 * before the handshakes, and later handlers change its limits instead of replacing it.
 */
public final class ReadSizer extends DefaultMaxMessagesRecvByteBufAllocator {
  /** A read of this size stays in the L2 cache until its records are in the table. */
  static final int MAX_READ_BYTES = 128 << 10;

  static final int MIN_READ_BYTES = 2 << 10;

  private static final int DEFAULT_READS_PER_TURN = 8;
  private static final int GROWTH_FACTOR = 4;

  private BooleanSupplier hasRoom = () -> true;

  private ReadSizer() {
    super(DEFAULT_READS_PER_TURN);
  }

  /** Returns the channel's instance, which the first call installs. */
  public static ReadSizer forChannel(Channel channel) {
    if (!(channel.config().getRecvByteBufAllocator() instanceof ReadSizer)) {
      channel.config().setRecvByteBufAllocator(new ReadSizer());
    }
    return channel.config().getRecvByteBufAllocator();
  }

  /** Reads have the smallest size while {@code condition} is false. */
  public void setLargeReadCondition(BooleanSupplier condition) {
    hasRoom = condition;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      private int nextReadBytes = MIN_READ_BYTES;

      // The size falls slowly, so that a short read does not split the next burst.
      @Override
      public void lastBytesRead(int byteCount) {
        super.lastBytesRead(byteCount);
        int expectedBytes =
            Integer.highestOneBit(Math.max(GROWTH_FACTOR * byteCount, nextReadBytes / 2));
        nextReadBytes = Math.max(MIN_READ_BYTES, Math.min(expectedBytes, MAX_READ_BYTES));
      }

      @Override
      public int guess() {
        return hasRoom.getAsBoolean() ? nextReadBytes : MIN_READ_BYTES;
      }
    };
  }
}
