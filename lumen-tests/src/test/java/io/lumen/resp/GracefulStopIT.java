package io.lumen.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GracefulStopIT {
  private static final int HTTP_CONNECTION_COUNT = 8;

  /** Writes on one keep-alive connection until a response ends it; returns the last status line. */
  private static String writeUntilClosed(int port, String key, CountDownLatch started)
      throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      var responses = new Scanner(socket.getInputStream(), UTF_8).useDelimiter("}");
      String response;
      do {
        String request =
            "PUT /v1/meters/%s HTTP/1.1\r\nHost: localhost\r\nLumen-Sequence: 1\r\n\r\n";
        socket.getOutputStream().write(request.formatted(key).getBytes(UTF_8));
        response = responses.next();
        started.countDown();
      } while (response.contains("SAVED") && !response.contains("connection: close"));
      return response.lines().findFirst().orElseThrow();
    }
  }

  /**
   * Lettuce resends its unanswered commands after the end of the stream, but fails one at a reset.
   */
  @Test
  void endsRespWithoutAResetAndAnswersEveryHttpRequest(@TempDir Path directory) throws Exception {
    try (var executor = Executors.newCachedThreadPool();
        var cluster =
            LocalCluster.start(directory, ClusterOptions.onFreePorts(3).withSmallProfile());
        var socket =
            new Socket(InetAddress.getLoopbackAddress(), cluster.getNode("node-0").respPort())) {
      List<Future<String>> lastStatusLines = new ArrayList<>();
      for (int index = 0; index < HTTP_CONNECTION_COUNT; index++) {
        var started = new CountDownLatch(1);
        String key = "http-" + index;
        lastStatusLines.add(
            executor.submit(
                () -> writeUntilClosed(cluster.getNode("node-0").httpPort(), key, started)));
        started.await();
      }
      // Each PING waits for a commit, so most of this input is unread when the node stops.
      socket.setSendBufferSize(1 << 20);
      socket
          .getOutputStream()
          .write(
              IntStream.range(0, 12_000)
                  .mapToObj("METER.PUT key %d v\r\nPING\r\n"::formatted)
                  .collect(joining())
                  .getBytes(UTF_8));
      var stop = executor.submit(() -> cluster.stopNodes("node-0"));

      String replies = new String(socket.getInputStream().readAllBytes(), UTF_8);

      assertThat(replies.lines()).hasSizeLessThan(24_000).containsOnly("+SAVED", "+PONG");
      for (Future<String> statusLine : lastStatusLines) {
        assertThat(statusLine.get()).isEqualTo("HTTP/1.1 200 OK");
      }
      stop.get();
    }
  }
}
