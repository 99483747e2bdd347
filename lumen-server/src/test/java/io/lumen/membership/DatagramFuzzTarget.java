package io.lumen.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.fuzz.FuzzTarget;
import io.lumen.membership.Message.ProbeRequest;
import io.lumen.membership.Message.Update;
import io.lumen.network.Address;
import io.lumen.protocol.ByteSink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** A datagram that decodes survives a second round trip. */
public final class DatagramFuzzTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    NodeRecord record =
        new NodeRecord(
            1,
            2,
            3,
            NodeRecord.Status.ALIVE,
            0,
            true,
            0,
            5,
            TopologyReport.NONE,
            "n",
            "r",
            new Address("h", 7400));
    return Stream.of(new ProbeRequest(9), new Update(Message.Origin.CORRECTION, List.of(record)))
        .map(message -> encodeDatagram(new Datagram(1, 2, 3, record, message)))
        .toList();
  }

  @Override
  public void parseInput(byte[] input) {
    Datagram datagram = Datagram.decode(ByteBuffer.wrap(input));
    assertThat(Datagram.decode(ByteBuffer.wrap(encodeDatagram(datagram)))).isEqualTo(datagram);
  }

  private static byte[] encodeDatagram(Datagram datagram) {
    var sink = new ByteSink();
    datagram.encode(sink);
    return sink.toArray();
  }
}
