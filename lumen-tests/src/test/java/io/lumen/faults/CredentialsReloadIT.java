package io.lumen.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.cli.CommandResult;
import io.lumen.client.AdminClient;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.cluster.LocalNode;
import io.lumen.credentials.CredentialsWriter;
import io.lumen.protocol.Outcome;
import io.lumen.security.Credentials;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Running nodes whose credentials are rotated, revoked, damaged or expire. */
class CredentialsReloadIT extends SecuredClusterTestBase {
  private static final Duration VALIDITY = Duration.ofDays(31);

  private Path oldDirectory;
  private Path newDirectory;
  private Path nodeDirectory;
  private Path clientDirectory;
  private LocalNode node;

  @BeforeEach
  void startSecuredCluster() throws Exception {
    oldDirectory = directory.resolve("old");
    newDirectory = directory.resolve("new");
    nodeDirectory = directory.resolve("node");
    new CredentialsWriter(oldDirectory, List.of(), VALIDITY).createCluster();
    new CredentialsWriter(newDirectory, List.of(), VALIDITY.multipliedBy(2)).createCluster();
    new CredentialsWriter(nodeDirectory, List.of(), VALIDITY).issueForNode(oldDirectory);
    writeFiles(
        nodeDirectory,
        List.of(oldDirectory),
        "ca.crt",
        "cluster.secret",
        "read.token",
        "write.token",
        "admin.token");
    clientDirectory = Files.createDirectory(directory.resolve("client"));
    writeFiles(clientDirectory, List.of(oldDirectory), "ca.crt", "write.token");
    startNodesWithCredentials(nodeDirectory);
    node = cluster.getNode("node-0");
    client =
        closeAfterTest(
            LumenClient.connect(
                cluster.getClientOptions().withCredentials(Credentials.load(clientDirectory))));
    writeKeys(1);
  }

  @Test
  void rotatesTokenSecretCertificateAndAuthorityUnderLoadWithoutErrors() throws Exception {
    var sequence = new AtomicLong(1);
    var isStopping = new AtomicBoolean();
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(
            () -> {
              while (!isStopping.get()) {
                writeAndReadWithoutRetry(sequence.incrementAndGet());
              }
            });
    Instant oldExpiry = fetchCertificateExpiry();
    List<Path> both = List.of(oldDirectory, newDirectory);

    writeFiles(nodeDirectory, both, "ca.crt", "write.token", "cluster.secret");
    writeFiles(clientDirectory, both, "ca.crt");
    reloadNodes("Reloaded the credentials");
    writeFiles(clientDirectory, List.of(newDirectory), "write.token");
    writeFiles(nodeDirectory, both.reversed(), "cluster.secret");
    writeFiles(nodeDirectory, List.of(newDirectory), "node.crt", "node.key");
    reloadNodes("Reloaded the credentials");
    writeFiles(clientDirectory, List.of(newDirectory), "ca.crt");
    writeFiles(nodeDirectory, List.of(newDirectory), "ca.crt", "write.token", "cluster.secret");
    reloadNodes("Closed the connections of removed tokens");
    long finalSequence = sequence.get() + 20;
    waitUntil(() -> sequence.get() > finalSequence || load.isDone());
    isStopping.set(true);
    load.join();

    assertThat(cluster.getNodes()).allMatch(LocalNode::isRunning);
    assertThat(fetchCertificateExpiry()).isAfter(oldExpiry);
    waitForMetric(
        "lumen_certificate_expiry_timestamp_seconds", fetchCertificateExpiry().getEpochSecond());
    waitForMetric("lumen_authentication_failures_total", 0);
  }

  @Test
  void revokesOnlyTheRemovedTokenOnOpenConnectionsAndReportsItsUse() throws Exception {
    Socket writer = connectSocket(node.getAddress().getRespPort());
    Socket reader = connectSocket(node.getAddress().getRespPort());
    assertThat(sendCommand(writer, "AUTH " + readToken("write.token"))).isEqualTo("+OK");
    assertThat(sendCommand(reader, "AUTH " + readToken("read.token"))).isEqualTo("+OK");

    // The key does not match the certificate, which must neither be used nor delay the revocation.
    String validKey = Files.readString(nodeDirectory.resolve("node.key"));
    writeFiles(nodeDirectory, List.of(newDirectory), "write.token", "node.key");
    reloadNodes("node.key");

    assertThat(writer.getInputStream().read()).isEqualTo(-1);
    assertThat(sendCommand(reader, "EXISTS key-0")).isEqualTo(":1");
    waitForAuthenticationFailure("is not valid for this cluster");
    waitForProblem("TOKEN_REJECTED");
    waitForProblem("CREDENTIALS_NOT_RELOADED");
    assertThat(runCommand("status", "--credentials", nodeDirectory).output())
        .contains("has the problem TOKEN_REJECTED", "Remedy");

    writeFiles(clientDirectory, List.of(newDirectory), "write.token");
    Files.writeString(nodeDirectory.resolve("node.key"), validKey);
    reloadNodes("Reloaded the credentials");
    writeKeys(2);
    waitUntilCleared("CREDENTIALS_NOT_RELOADED");
    waitUntilCleared("TOKEN_REJECTED");
  }

  /** The revocation closes connections on which the homes have already received tombstones. */
  @Test
  void deleteThatMayBeAppliedIsNotReportedAsRefused() throws Exception {
    List<byte[]> keys = IntStream.range(0, 20_000).mapToObj(it -> toBytes("gone-" + it)).toList();
    List<Reading> readings = keys.stream().map(key -> new Reading(key, 1, new byte[1])).toList();
    waitUntil(() -> client.putAll(readings).stream().allMatch(Outcome::isAcknowledged));
    writeFiles(nodeDirectory, List.of(newDirectory), "write.token");
    Queue<byte[]> refusedKeys = new ConcurrentLinkedQueue<>();
    var nextIndex = new AtomicInteger();
    Runnable deleteUntilRefused =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < keys.size(); ) {
            try {
              client.delete(keys.get(index));
            } catch (AdminClient.RefusedException e) {
              refusedKeys.add(keys.get(index));
              return;
            }
          }
        };
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      IntStream.range(0, 32).forEach(_ -> executor.execute(deleteUntilRefused));
      waitUntil(() -> nextIndex.get() > 100);
      String pids =
          cluster.getNodes().stream().map(each -> " " + each.pid()).collect(Collectors.joining());
      CommandResult.runProcess(CommandResult.createProcess("sh", "-c", "kill -HUP" + pids))
          .assertSuccess();
    }

    try (LumenClient reader =
        LumenClient.connect(
            cluster.getClientOptions().withCredentials(Credentials.load(oldDirectory)))) {
      assertThat(reader.getAll(List.copyOf(refusedKeys))).allMatch(Optional::isPresent);
    }
  }

  @Test
  void reportsAnExpiringAndThenExpiredCertificateUntilItIsRenewed() throws Exception {
    Path shortLived = directory.resolve("short-lived");
    new CredentialsWriter(shortLived, List.of(), Duration.ofSeconds(15)).issueForNode(oldDirectory);
    writeFiles(nodeDirectory, List.of(shortLived), "node.crt", "node.key");
    reloadNodes("Reloaded the credentials");

    waitForProblem("CERTIFICATE_EXPIRING");
    waitForProblem("CERTIFICATE_EXPIRED");
    runCommand("status", "--credentials", clientDirectory).assertFailure("certificate has expired");

    // A node that restarts with a renewed certificate votes once the others have reloaded theirs.
    writeFiles(nodeDirectory, List.of(oldDirectory), "node.crt", "node.key");
    cluster.stopNodes("node-1");
    cluster.startNodes("node-1");
    reloadNodes("Reloaded the credentials");
    cluster.waitUntilVoting();
    waitUntilCleared("CERTIFICATE_EXPIRED");
    waitUntilCleared("CERTIFICATE_EXPIRING");
    runCommand("status", "--credentials", clientDirectory).assertSuccess();
  }

  private void writeAndReadWithoutRetry(long sequence) {
    List<Reading> readings = createReadings(sequence);
    assertThat(client.putAll(readings)).containsOnly(Outcome.SAVED);
    assertThat(client.getAll(readings.stream().map(Reading::key).toList()))
        .isEqualTo(readings.stream().map(Optional::of).toList());
  }

  /** Sends SIGHUP to one node after the other, and waits until each has logged the text anew. */
  private void reloadNodes(String expectedText) throws Exception {
    for (LocalNode each : cluster.getNodes()) {
      int logLength = Files.readString(each.getLogPath()).length();
      CommandResult.runProcess(CommandResult.createProcess("sh", "-c", "kill -HUP " + each.pid()))
          .assertSuccess();
      waitUntil(() -> Files.readString(each.getLogPath()).indexOf(expectedText, logLength) >= 0);
    }
  }

  private void waitForAuthenticationFailure(String expectedReason) {
    waitUntilAuthenticationFails(() -> client.put("key", 1, new byte[1]), expectedReason);
    runCommand("put", "key", 1, "value", "--credentials", clientDirectory)
        .assertFailure(expectedReason);
  }

  private void waitForProblem(String problem) {
    waitForLog(node, "has the problem " + problem);
    waitForMetric("lumen_problems{problem=\"%s\"}".formatted(problem), 1);
    waitUntil(() -> fetchPage("/v1/status").contains("\"code\":\"%s\"".formatted(problem)));
  }

  private void waitUntilCleared(String problem) {
    waitForLog(node, "no longer has the problem " + problem);
    waitForMetric("lumen_problems{problem=\"%s\"}".formatted(problem), 0);
  }

  private void waitForMetric(String series, long expected) {
    Pattern pattern = Pattern.compile("(?m)^" + Pattern.quote(series) + " (\\S+)");
    await(series)
        .atMost(TIMEOUT)
        .until(
            () ->
                pattern
                    .matcher(fetchPage("/metrics"))
                    .results()
                    .map(match -> Double.valueOf(match.group(1)))
                    .toList(),
            List.of((double) expected)::equals);
  }

  private String fetchPage(String path) throws Exception {
    try (Socket socket = connectSocket(node.getAddress().getHttpPort())) {
      String request =
          "GET %s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(path, readToken("read.token"));
      socket.getOutputStream().write(toBytes(request));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private Instant fetchCertificateExpiry() throws Exception {
    try (SSLSocket socket = connectSocket(node.getAddress().getHttpPort())) {
      return ((X509Certificate) socket.getSession().getPeerCertificates()[0])
          .getNotAfter()
          .toInstant();
    }
  }

  /** Accepts any certificate, as a connection that was opened before the expiry does. */
  private SSLSocket connectSocket(int port) throws Exception {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    var socket = (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", port);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return closeAfterTest(socket);
  }

  private static String sendCommand(Socket socket, String command) throws IOException {
    socket.getOutputStream().write(toBytes(command + "\r\n"));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
  }

  private String readToken(String name) throws IOException {
    return Files.readString(oldDirectory.resolve(name)).strip();
  }

  /** Sets each named file of {@code target} to the concatenation of those of {@code sources}. */
  private static void writeFiles(Path target, List<Path> sources, String... names)
      throws IOException {
    for (String name : names) {
      var content = new StringBuilder();
      for (Path source : sources) {
        content.append(Files.readString(source.resolve(name)));
      }
      Files.writeString(target.resolve(name), content);
    }
  }
}
