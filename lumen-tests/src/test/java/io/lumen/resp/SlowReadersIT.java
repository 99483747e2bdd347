package io.lumen.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.bench.NodeMetricsClient;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.credentials.CredentialsWriter;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** RESP clients that do not read their replies, over TLS. */
class SlowReadersIT {
  private static final int IDLE_CLIENT_COUNT = 8;
  private static final int SLOW_READER_COUNT = 64;

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.setSoTimeout(1);
      socket.close();
    }
  }

  @ParameterizedTest(name = "valueLength={0}")
  @ValueSource(ints = {4096, 65_536})
  void evictsSlowReadersAndKeepsIdleClients(int valueLength, @TempDir Path directory)
      throws Exception {
    var files = new CredentialFiles(directory.resolve("credentials"));
    new CredentialsWriter(files.directory(), List.of(), Duration.ofDays(1)).createCluster();
    String token = Files.readString(files.getSecretFile(Role.WRITE)).strip();
    SocketFactory factory =
        NodeMetricsClient.createTlsContext(files.getAuthorityCertificate()).getSocketFactory();
    var options = ClusterOptions.onFreePorts(3).withCredentials(files.directory(), false);
    try (var cluster = LocalCluster.start(directory.resolve("cluster"), options)) {
      LocalNode node = cluster.getNode("node-0");
      for (int index = 0; index < IDLE_CLIENT_COUNT + SLOW_READER_COUNT; index++) {
        sockets.add(factory.createSocket(node.host(), node.respPort()));
        sockets.getLast().setSoTimeout(120_000);
        assertReply(sockets.getLast(), "AUTH " + token, "+OK\r\n");
      }
      String value = "v".repeat(valueLength);
      assertReply(sockets.getFirst(), "METER.PUT large 1 " + value, "+SAVED\r\n");

      for (Socket slowReader : sockets.subList(IDLE_CLIENT_COUNT, sockets.size())) {
        slowReader.getOutputStream().write("GET large\r\n".repeat(5_000).getBytes(UTF_8));
      }
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> countEvictions(node) >= SLOW_READER_COUNT / 4);

      for (Socket idleClient : sockets.subList(0, IDLE_CLIENT_COUNT)) {
        assertReply(idleClient, "GET large", "$" + valueLength + "\r\n" + value + "\r\n");
      }
      assertThat(Files.readString(node.getLogPath())).doesNotContain("Exception");
    }
  }

  private static long countEvictions(LocalNode node) throws IOException {
    return Files.readAllLines(node.getLogPath()).stream()
        .filter(line -> line.contains("buffers are full"))
        .count();
  }

  private static void assertReply(Socket socket, String command, String expectedReply)
      throws IOException {
    socket.getOutputStream().write((command + "\r\n").getBytes(UTF_8));
    assertThat(new String(socket.getInputStream().readNBytes(expectedReply.length()), UTF_8))
        .isEqualTo(expectedReply);
  }
}
