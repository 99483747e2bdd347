package io.lumen.network;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Validates and hashes the {@code REPLICATE} frames of one {@link SocketRead}, while they are in
 * the cache of its worker. It only saves work: the event loop indexes the frames that it leaves
 * out, and so reports the malformed ones.
 */
final class FrameIndexer {
  /** A frame offset that no input reaches. */
  static final int UNKNOWN_OFFSET = Integer.MAX_VALUE;

  private final Supplier<@Nullable RecordBatch> batches;
  private final Map<Integer, RecordBatch> batchesByFrameEnd = new HashMap<>();
  private int frameOffset = UNKNOWN_OFFSET;

  FrameIndexer(Supplier<@Nullable RecordBatch> batches) {
    this.batches = batches;
  }

  void setFirstFrameOffset(int offset) {
    frameOffset = offset;
  }

  /** Indexes the further complete frames before the position of the little-endian buffer. */
  void indexFrames(ByteBuffer input) {
    try {
      while (input.position() - frameOffset >= Frame.HEADER_BYTES) {
        int size = Frame.readSize(input, frameOffset, Frame.MAX_BODY_BYTES);
        if (size > input.position() - frameOffset) {
          return;
        }
        Frame frame = Frame.decode(input, frameOffset);
        frameOffset += size;
        RecordBatch batch = frame.type() == FrameType.REPLICATE ? batches.get() : null;
        if (batch != null) {
          batchesByFrameEnd.put(frameOffset, batch.wrapRecords(frame.body()));
        }
      }
    } catch (ProtocolException e) {
      frameOffset = UNKNOWN_OFFSET;
    }
  }

  @Nullable RecordBatch findBatch(int frameEnd) {
    return batchesByFrameEnd.get(frameEnd);
  }
}
