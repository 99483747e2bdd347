package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lumen.bench.NodeMetricsClient;
import io.lumen.cluster.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;

/** The JDK's HTTP client, which verifies host names, aimed at one node. */
record NodeHttpClient(HttpClient client, String baseUrl) {
  static final ObjectMapper MAPPER = new ObjectMapper();

  @SuppressWarnings("ArrayRecordComponent") // Replies are never compared.
  record Reply(int status, HttpHeaders headers, byte[] body) {
    String getText() {
      return new String(body, UTF_8);
    }

    JsonNode getJson() throws IOException {
      return MAPPER.readTree(body);
    }
  }

  static NodeHttpClient forPlaintext(LocalNode node) {
    return new NodeHttpClient(startClient().build(), "http://127.0.0.1:" + node.httpPort());
  }

  static NodeHttpClient forTls(LocalNode node, Path authorityCertificate) throws IOException {
    SSLContext tls = NodeMetricsClient.createTlsContext(authorityCertificate);
    return new NodeHttpClient(
        startClient().sslContext(tls).build(), "https://127.0.0.1:" + node.httpPort());
  }

  private static HttpClient.Builder startClient() {
    return HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY);
  }

  /** {@code headers} alternates names and values. */
  Reply sendRequest(String method, String path, byte[] body, String... headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUrl + path))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .timeout(Duration.ofSeconds(60));
    if (headers.length > 0) {
      request.headers(headers);
    }
    HttpResponse<byte[]> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    return new Reply(response.statusCode(), response.headers(), response.body());
  }

  Reply get(String path, String... headers) throws IOException, InterruptedException {
    return sendRequest("GET", path, new byte[0], headers);
  }

  Reply post(String path, String body, String... headers) throws IOException, InterruptedException {
    return sendRequest("POST", path, body.getBytes(UTF_8), headers);
  }

  Reply putRecord(String key, Object sequence, String value)
      throws IOException, InterruptedException {
    return sendRequest(
        "PUT", "/v1/meters/" + key, value.getBytes(UTF_8), "Lumen-Sequence", sequence.toString());
  }
}
