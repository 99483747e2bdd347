package io.lumen.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FrameTest {
  @Test
  void namesThePortIfTheReplyIsARespError() {
    ByteBuffer reply = ByteBuffer.wrap("-ERR".getBytes(UTF_8)).order(ByteOrder.LITTLE_ENDIAN);

    assertThatThrownBy(() -> Frame.readSize(reply, 0, 100)).hasMessageContaining("peer port");
  }

  @Property(seed = "1", tries = 300)
  void roundTripsAtAnyOffset(
      @ForAll FrameType type, @ForAll Status status, @ForAll long seed, @ForAll byte[] body) {
    var random = new SplittableRandom(seed);
    var frame =
        new Frame(
            type,
            status,
            random.nextLong(1L << 48),
            random.nextInt(),
            random.nextInt(),
            random.nextLong(),
            random.nextInt(1 << 16),
            ByteBuffer.wrap(body));
    var sink = new ByteSink();
    sink.reserve(random.nextInt(10));
    int offset = sink.reserve(frame.getSize());

    frame.encode(sink.getBuffer(), offset);

    assertThat(Frame.readSize(sink.getBuffer(), offset, body.length)).isEqualTo(frame.getSize());
    Frame copy = Frame.decode(sink.getBuffer(), offset).copy();
    Arrays.fill(sink.getBuffer().array(), (byte) 0);
    assertThat(copy).isEqualTo(frame);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, Integer.MIN_VALUE, Frame.MAX_BODY_BYTES + 1, Integer.MAX_VALUE})
  void rejectsBodyLengthBeyondLimit(int bodyLength) {
    ByteBuffer header = new ByteSink().putInt(bodyLength).toBuffer();

    assertThatThrownBy(() -> Frame.readSize(header, 0, Frame.MAX_BODY_BYTES))
        .isInstanceOf(ProtocolException.class)
        .hasMessageContaining("bodyLength=" + bodyLength);
  }

  @ParameterizedTest
  @CsvSource({"-1,0", "999,0", "0,-1", "0,999"})
  void rejectsUnknownTypeOrStatus(int typeCode, int statusCode) {
    ByteSink header = new ByteSink().putInt(0).putShort(typeCode).putShort(statusCode);
    header.reserve(Frame.HEADER_BYTES - header.getSize());

    assertThatThrownBy(() -> Frame.decode(header.toBuffer(), 0))
        .isInstanceOf(ProtocolException.class);
  }
}
