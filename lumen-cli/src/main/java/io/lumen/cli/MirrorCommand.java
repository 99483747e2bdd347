package io.lumen.cli;

import com.sun.net.httpserver.HttpServer;
import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.metrics.PrometheusText;
import io.lumen.mirror.Mirror;
import io.lumen.network.Address;
import io.lumen.security.Credentials;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "mirror",
    description = {
      "Keep a second cluster up to date from the change feed, until stopped.",
      "The first round copies everything. It is safe to kill and restart."
    },
    footer = {
      "%nExample:",
      "  lumen mirror --from north-0:7400 --to south-0:7400 --cursor-file north.cursor \\",
      "      --from-credentials north --to-credentials south --metrics-port 7499"
    })
final class MirrorCommand implements Callable<Integer> {
  /**
   * Linux's default socket buffers limit a connection to about 35 MB/s at a round trip of 80 ms.
   */
  private static final int SOURCE_CLIENT_COUNT = 4;

  @Spec CommandSpec command;

  @Option(
      names = "--from",
      required = true,
      split = ",",
      paramLabel = "SEEDS",
      description = "Peer ports of the source.")
  List<Address> sourceSeeds = List.of();

  @Option(
      names = "--to",
      required = true,
      split = ",",
      paramLabel = "SEEDS",
      description = "Peer ports of the target.")
  List<Address> targetSeeds = List.of();

  @Option(
      names = "--cursor-file",
      required = true,
      paramLabel = "FILE",
      description = "Where the progress is kept. A new file copies everything.")
  Path cursorFile;

  @Option(
      names = "--from-credentials",
      paramLabel = "DIR",
      defaultValue = "${env:LUMEN_CREDENTIALS}",
      description = "With the read role. Default: LUMEN_CREDENTIALS.")
  @Nullable Path sourceCredentials;

  @Option(
      names = "--to-credentials",
      paramLabel = "DIR",
      defaultValue = "${env:LUMEN_CREDENTIALS}",
      description = "With the write role. Default: LUMEN_CREDENTIALS.")
  @Nullable Path targetCredentials;

  @Option(
      names = "--plaintext",
      defaultValue = "${env:LUMEN_PLAINTEXT:-false}",
      fallbackValue = "true",
      description = "Authenticate without TLS; for trusted networks only.")
  boolean isPlaintext;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      description =
          "The shortest time between rounds. A longer one skips more versions. Default: 1s.")
  Duration interval = Duration.ofSeconds(1);

  @Option(
      names = "--erasure-interval",
      paramLabel = "DURATION",
      description =
          "How often the target erases overwritten values, whose delete the feed may have skipped."
              + " A target with few writes then rewrites its log. Default: 1h.")
  Duration erasureInterval = Duration.ofHours(1);

  @Option(
      names = "--metrics-port",
      paramLabel = "PORT",
      description = "Serve /metrics on this port.")
  @Nullable Integer metricsPort;

  @Option(
      names = "--metrics-host",
      paramLabel = "HOST",
      description = "The address of that port, which needs no token. Default: 127.0.0.1.")
  String metricsHost = "127.0.0.1";

  @Option(
      names = "--trust-generations",
      description =
          "Also merge reset counts (generations 1 to 31) into a target that was not empty.")
  boolean trustsGenerations;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<LumenClient> sources = new ArrayList<>();
    try (LumenClient target = connectClient(targetSeeds, targetCredentials)) {
      while (sources.size() < SOURCE_CLIENT_COUNT) {
        sources.add(connectClient(sourceSeeds, sourceCredentials));
      }
      var mirror =
          new Mirror(
              sources, target, cursorFile, interval, command.commandLine().getErr()::println);
      HttpServer server = metricsPort == null ? null : serveMetrics(mirror, metricsPort);
      try {
        mirror.run(trustsGenerations, erasureInterval);
      } finally {
        if (server != null) {
          server.stop(0);
        }
      }
    } finally {
      sources.forEach(LumenClient::close);
    }
    return ExitCode.OK;
  }

  private LumenClient connectClient(List<Address> seeds, @Nullable Path credentials) {
    return LumenClient.connect(
        ClientOptions.forSeeds(seeds)
            .withCredentials(
                credentials == null ? null : Credentials.load(credentials, isPlaintext)));
  }

  private HttpServer serveMetrics(Mirror mirror, int port) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(metricsHost, port), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/metrics",
        exchange -> {
          try (exchange) {
            byte[] body = PrometheusText.format(mirror.collectMetrics());
            exchange.getResponseHeaders().set("Content-Type", PrometheusText.CONTENT_TYPE);
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    return server;
  }
}
