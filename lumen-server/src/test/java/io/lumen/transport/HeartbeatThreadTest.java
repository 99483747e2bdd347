package io.lumen.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.membership.KernelProbe.Result;
import io.lumen.network.Address;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class HeartbeatThreadTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final Address OWN_ADDRESS = new Address("127.0.0.77", 0);

  @Test
  void exchangesDatagramsWithAHostGivenByName() throws Exception {
    try (HeartbeatThread thread = HeartbeatThread.start(OWN_ADDRESS);
        DatagramSocket peer = new DatagramSocket(0, LOOPBACK)) {
      CompletableFuture<String> received = new CompletableFuture<>();
      thread.setReceiver((source, datagram) -> received.complete(source + "/" + datagram.get()));
      Address destination = new Address("localhost", peer.getLocalPort());
      thread
          .getScheduler()
          .repeat(
              MILLISECONDS.toNanos(20),
              () -> thread.getSender().send(destination, ByteBuffer.wrap(new byte[] {42})));

      DatagramPacket packet = new DatagramPacket(new byte[16], 16);
      peer.setSoTimeout(20_000);
      peer.receive(packet);
      peer.send(packet);

      assertThat(packet.getAddress().getHostAddress()).isEqualTo(OWN_ADDRESS.host());
      assertThat(received.get()).isEqualTo("127.0.0.1:" + peer.getLocalPort() + "/42");
    }
  }

  @Test
  void tellsAListeningPortFromAClosedOne() throws Exception {
    try (HeartbeatThread thread = HeartbeatThread.start(OWN_ADDRESS)) {
      int port;
      try (ServerSocket server = new ServerSocket(0, 8, LOOPBACK)) {
        port = server.getLocalPort();
        assertThat(probePort(thread, port)).isEqualTo(Result.ACCEPTED);
        try (Socket probe = server.accept()) {
          assertThat(probe.getInetAddress().getHostAddress()).isEqualTo(OWN_ADDRESS.host());
        }
      }

      assertThat(probePort(thread, port)).isEqualTo(Result.REFUSED);
    }
  }

  @Test
  void takesNoProxyWithoutABackendForAPausedNode() throws Exception {
    try (HeartbeatThread thread = HeartbeatThread.start(OWN_ADDRESS);
        ServerSocket proxy = new ServerSocket(0, 8, LOOPBACK)) {
      var result = new FutureTask<>(() -> probePort(thread, proxy.getLocalPort()));
      Thread.ofPlatform().start(result);

      proxy.accept().close();

      assertThat(result.get()).isEqualTo(Result.SILENT);
    }
  }

  @Test
  void namesTheAddressThatItCannotBind() throws IOException {
    try (DatagramSocket occupant = new DatagramSocket(0, LOOPBACK)) {
      Address address = new Address("127.0.0.1", occupant.getLocalPort());

      assertThatThrownBy(() -> HeartbeatThread.start(address))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("Cannot bind UDP address " + address);
    }
  }

  private static Result probePort(HeartbeatThread thread, int port) throws Exception {
    CompletableFuture<Result> result = new CompletableFuture<>();
    Address address = new Address("127.0.0.1", port);
    thread
        .getScheduler()
        .execute(() -> thread.getProbe().probe(address, SECONDS.toNanos(10), result::complete));
    return result.get();
  }
}
