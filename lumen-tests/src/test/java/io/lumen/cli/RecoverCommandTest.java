package io.lumen.cli;

import static io.lumen.cli.CommandResult.runLumen;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.allocation.RingChanges;
import io.lumen.network.Address;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The seed is a mock that reports success at once, as release 0.2.0 does beside SUSPECT homes. */
class RecoverCommandTest {
  private static final Ring RING =
      RingChanges.create(
          List.of(new Member("a", "r0", 1), new Member("b", "r1", 2), new Member("c", "r2", 3)));

  @Test
  void failsIfTheSeedKnowsNoQuorum() throws IOException {
    runRecover(1).assertFailure("waiting for b, c to vote or to be DOWN");
  }

  @Test
  void succeedsIfTheSeedKnowsAQuorum() throws IOException {
    assertThat(runRecover(2).assertSuccess().output()).contains("No partition needs recovery");
  }

  private static CommandResult runRecover(int liveHomeCount) throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var seed = new Address("127.0.0.1", listener.getLocalPort());
      var topology = new ByteSink().putBoolean(true);
      topology.put(ByteBuffer.wrap(RingCodec.encode(RING)));
      for (Member home : RING.getMembers().subList(0, liveHomeCount)) {
        seed.encode(topology.putLong(home.diskId()).putBoolean(false));
      }
      Thread.ofVirtual().start(() -> answerRequests(listener, topology.toBuffer()));
      return runLumen("recover", "--accept-data-loss", "--timeout", "1s", "--seed", seed);
    }
  }

  private static void answerRequests(ServerSocket listener, ByteBuffer topology) {
    ByteBuffer hello =
        new Hello(RING.getClusterId(), 1, 1, 0, false, 0, Versions.CURRENT, 0).encode();
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16).order(ByteOrder.LITTLE_ENDIAN);
    try (Socket socket = listener.accept()) {
      InputStream input = socket.getInputStream();
      while (input.readNBytes(buffer.array(), 0, Frame.HEADER_BYTES) == Frame.HEADER_BYTES) {
        int bodyBytes = Frame.readSize(buffer, 0, Frame.MAX_BODY_BYTES) - Frame.HEADER_BYTES;
        input.skipNBytes(bodyBytes);
        Frame request = Frame.decode(buffer, 0);
        ByteBuffer body =
            switch (request.type()) {
              case HELLO -> hello;
              case GET_TOPOLOGY -> topology;
              default -> Frame.EMPTY_BODY;
            };
        var reply = new Frame(FrameType.REPLY, Status.OK, request.requestId(), 1, 0, 0, body);
        reply.encode(buffer, 0);
        socket.getOutputStream().write(buffer.array(), 0, reply.getSize());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
