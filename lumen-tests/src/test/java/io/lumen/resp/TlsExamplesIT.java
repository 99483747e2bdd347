package io.lumen.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.client.LumenClient;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.credentials.CredentialsWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the manual's example of TLS and a token for each client library. */
class TlsExamplesIT {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```(\\w+)\n(.*?)```");

  @TempDir Path directory;

  @Test
  void everyExampleSavesAReading() throws Exception {
    String manual =
        Files.readString(Path.of(System.getProperty("lumen.checkout"), "docs/clients/tls.md"));
    List<MatchResult> examples = CODE_BLOCK.matcher(manual).results().toList();
    assertThat(examples).hasSize(7);
    ClientScripts.installNodePackages();
    Path credentials = directory.resolve("credentials");
    new CredentialsWriter(credentials, List.of(), Duration.ofDays(1)).createCluster();
    ClusterOptions options = ClusterOptions.onFreePorts(3).withCredentials(credentials, false);
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), options);
        LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      await()
          .atMost(LocalCluster.DEFAULT_TIMEOUT)
          .until(() -> client.put("ready", 1, new byte[0]).isAcknowledged());
      LocalNode node = cluster.getNodes().getFirst();
      for (MatchResult example : examples) {
        String key = "example-" + example.start();
        String source =
            Pattern.compile("740([012])")
                .matcher(example.group(2))
                .replaceAll(port -> "" + (node.peerPort() + Integer.parseInt(port.group(1))))
                .replace("node-0.example", node.host())
                .replace("meter-1", key)
                .replace("credentials/", credentials + "/");

        assertThat(runExample(example.group(1), source)).contains("SAVED");
        assertThat(client.get(key).orElseThrow().sequence()).isEqualTo(42);
      }
    }
  }

  private String runExample(String language, String source) throws Exception {
    return switch (language) {
      case "java" ->
          ClientScripts.runProgram(
              "",
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "--class-path=" + System.getProperty("java.class.path"),
              Files.writeString(directory.resolve("Example.java"), source).toString());
      case "python" -> ClientScripts.runProgram(source, StockClient.PYTHON);
      case "js" -> ClientScripts.runProgram(source, "node", "--input-type=module");
      default -> ClientScripts.runProgram(source, "env", "no_proxy=*", "bash");
    };
  }
}
