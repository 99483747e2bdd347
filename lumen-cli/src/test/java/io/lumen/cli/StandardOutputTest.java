package io.lumen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandardOutputTest {
  private static final int LINE_BYTES = 100;

  /** Netty's socket has a descriptor that a test can name. */
  @Test
  void socketHoldsALineUntilItsPeerReads(@TempDir Path directory) throws IOException {
    Epoll.ensureAvailability();
    Path path = directory.resolve("socket");
    Socket output = Socket.newSocketDomain();
    try (var listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      listener.bind(UnixDomainSocketAddress.of(path));
      output.connect(new DomainSocketAddress(path.toFile()));
      try (SocketChannel consumer = listener.accept()) {
        output.write(ByteBuffer.allocateDirect(LINE_BYTES), 0, LINE_BYTES);
        assertThat(StandardOutput.countQueuedBytes(output.intValue()))
            .isGreaterThanOrEqualTo(LINE_BYTES);

        consumer.read(ByteBuffer.allocate(LINE_BYTES));

        assertThat(StandardOutput.countQueuedBytes(output.intValue())).isZero();
        output.write(ByteBuffer.allocateDirect(LINE_BYTES), 0, LINE_BYTES);
      }
      assertThat(StandardOutput.countQueuedBytes(output.intValue()))
          .as("after the peer has closed without reading")
          .isGreaterThanOrEqualTo(LINE_BYTES);
    } finally {
      output.close();
    }
  }
}
