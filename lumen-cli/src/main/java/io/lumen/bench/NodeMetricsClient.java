package io.lumen.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalNode;
import io.lumen.network.Address;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Reads a local node's {@code /metrics}. */
public final class NodeMetricsClient {
  private static final int TIMEOUT_MILLIS = 5000;

  private final @Nullable String token;
  private final @Nullable SSLSocketFactory tlsSockets;

  /** {@code options} are those of the nodes' cluster, or null if there are no local nodes. */
  public NodeMetricsClient(@Nullable ClusterOptions options) throws IOException {
    Path directory = options == null ? null : options.findCredentialsDirectory();
    if (options == null || directory == null) {
      token = null;
      tlsSockets = null;
      return;
    }
    var files = new CredentialFiles(directory);
    token = Files.readAllLines(files.getSecretFile(Role.READ)).getFirst().strip();
    tlsSockets =
        options.usesPlaintext()
            ? null
            : createTlsContext(files.getAuthorityCertificate()).getSocketFactory();
  }

  /** Returns a context for the JDK's clients that trusts only this certificate authority. */
  public static SSLContext createTlsContext(Path authorityCertificate) throws IOException {
    SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    return ((JdkSslContext) builder.trustManager(authorityCertificate.toFile()).build()).context();
  }

  /** Returns each sample by its name and labels; the map is empty if the node does not answer. */
  public Map<String, Double> fetchMetrics(LocalNode node) {
    String scheme = tlsSockets == null ? "http://" : "https://";
    URI uri = URI.create(scheme + new Address(node.host(), node.httpPort()) + "/metrics");
    try {
      URLConnection connection = uri.toURL().openConnection(Proxy.NO_PROXY);
      if (connection instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(tlsSockets);
        // As on the peer port, the cluster's own authority identifies a node, at any address.
        https.setHostnameVerifier((host, session) -> true);
      }
      if (token != null) {
        connection.setRequestProperty("Authorization", "Bearer " + token);
      }
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try (InputStream input = connection.getInputStream()) {
        return new String(input.readAllBytes(), UTF_8)
            .lines()
            .filter(line -> line.matches("[^#].* [-0-9.E]+"))
            .collect(
                Collectors.toMap(
                    line -> line.substring(0, line.lastIndexOf(' ')),
                    line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1))));
      }
    } catch (IOException notAnswering) {
      return Map.of();
    }
  }
}
