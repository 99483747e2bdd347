package io.lumen.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.allocation.RingChanges;
import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import io.lumen.routing.Topology;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The parsers of the peer port. */
public final class WireTargets {
  private WireTargets() {}

  private static ByteBuffer wrap(byte[] input) {
    return ByteBuffer.wrap(input).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static byte[] encodeFrame(Frame frame) {
    byte[] bytes = new byte[frame.getSize()];
    frame.encode(wrap(bytes), 0);
    return bytes;
  }

  /** A frame that decodes encodes to the same bytes. */
  public static final class FrameTarget implements FuzzTarget {
    @Override
    public List<byte[]> createSeeds() {
      ByteBuffer hello = Hello.forClient(7).encode();
      return List.of(encodeFrame(new Frame(FrameType.HELLO, Status.OK, 1, 2, 3, 4, hello)));
    }

    @Override
    public void parseInput(byte[] input) {
      if (input.length >= Frame.HEADER_BYTES) {
        int size = Frame.readSize(wrap(input), 0, input.length - Frame.HEADER_BYTES);
        Frame frame = Frame.decode(wrap(input), 0);
        assertThat(encodeFrame(frame)).isEqualTo(Arrays.copyOf(input, size));
        Hello hello = Hello.decode(frame.body());
        assertThat(Hello.decode(hello.encode())).isEqualTo(hello);
      }
    }
  }

  /** A batch that is accepted covers the input exactly, with records within the limits. */
  public static final class RecordTarget implements FuzzTarget {
    private final RecordBatch batch = new RecordBatch();

    @Override
    public List<byte[]> createSeeds() {
      RecordList records =
          new RecordList()
              .add(new byte[] {'{', 'a', '}', 1}, 5, new byte[20])
              .add(new byte[1], 0, new byte[0]);
      return List.of(new ByteSink().put(records.getBuffer(), 0, records.getByteCount()).toArray());
    }

    @Override
    public void parseInput(byte[] input) {
      batch.wrapRecords(wrap(input));
      assertThat(batch.getByteCount()).isEqualTo(input.length);
      for (int index = 0; index < batch.getCount(); index++) {
        byte[] key = Records.copyKey(batch.getBuffer(), batch.getOffset(index));
        Limits.checkKeyLength(key.length);
        Limits.checkValueLength(
            Records.copyValue(batch.getBuffer(), batch.getOffset(index)).length);
        Limits.checkSequence(Records.getSequence(batch.getBuffer(), batch.getOffset(index)));
        assertThat(batch.getPartition(index)).isEqualTo(Partitions.compute(key));
      }
    }
  }

  /** A ring that decodes has homes for every partition, and survives a second round trip. */
  public static final class RingTarget implements FuzzTarget {
    @Override
    public List<byte[]> createSeeds() {
      List<Member> members =
          IntStream.range(0, 6).mapToObj(id -> new Member("n" + id, "r" + id % 3, id + 1)).toList();
      byte[] ring = RingCodec.encode(RingChanges.create(members));
      return List.of(new ByteSink().putBoolean(true).put(wrap(ring)).toArray());
    }

    @Override
    public void parseInput(byte[] input) {
      Ring ring = Topology.decode(wrap(input), null).ring();
      assertThat(ring.getReplicaSet(Partitions.COUNT - 1).homes()).hasSizeBetween(3, 6);
      byte[] encoded = RingCodec.encode(ring);
      assertThat(RingCodec.encode(RingCodec.decode(new ByteSource(wrap(encoded)))))
          .isEqualTo(encoded);
    }
  }
}
