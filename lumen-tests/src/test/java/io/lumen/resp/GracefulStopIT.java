package io.lumen.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Lettuce resends its unanswered commands after the end of the stream, but fails one at a reset.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GracefulStopIT {
  @Test
  void endsAConnectionWithUnreadInputWithoutAReset(@TempDir Path directory) throws Exception {
    try (var executor = Executors.newCachedThreadPool();
        var cluster =
            LocalCluster.start(directory, ClusterOptions.onFreePorts(3).withSmallProfile());
        var socket =
            new Socket(InetAddress.getLoopbackAddress(), cluster.getNode("node-0").respPort())) {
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
      stop.get();
    }
  }
}
