package io.lumen.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FrameReaderTest {
  private static final int FRAME_COUNT = 50;

  private int acceptedCount;

  @Property(seed = "1", tries = 500)
  void deliversEveryFrameInOrderForAnySplitAndAnyPauses(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    List<Frame> expected = new ArrayList<>();
    List<Integer> endOffsets = new ArrayList<>();
    var sink = new ByteSink();
    for (int requestId = 0; requestId < FRAME_COUNT; requestId++) {
      byte[] body = new byte[drawSize(random)];
      random.nextBytes(body);
      var frame = new Frame(FrameType.REPLY, Status.OK, requestId, 0, 0, 0, ByteBuffer.wrap(body));
      int offset = sink.reserve(frame.getSize());
      frame.encode(sink.getBuffer(), offset);
      expected.add(frame);
      endOffsets.add(sink.getSize());
    }
    ByteBuf stream = Unpooled.wrappedBuffer(sink.toBuffer());
    var allocator = new UnpooledByteBufAllocator(true);
    List<Frame> delivered = new ArrayList<>();
    var reader =
        new FrameReader(
            allocator,
            () -> delivered.size() < acceptedCount,
            frame -> delivered.add(frame.copy()));

    while (delivered.size() < FRAME_COUNT) {
      acceptedCount = random.nextBoolean() ? FRAME_COUNT : delivered.size() + random.nextInt(3);
      reader.readFrames(stream.readSlice(Math.min(drawSize(random), stream.readableBytes())));

      int completeCount =
          (int) endOffsets.stream().filter(end -> end <= stream.readerIndex()).count();
      assertThat(delivered).hasSize(Math.min(completeCount, acceptedCount));
    }

    assertThat(delivered).isEqualTo(expected);
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  private static int drawSize(SplittableRandom random) {
    return random.nextInt(1 << random.nextInt(12));
  }
}
