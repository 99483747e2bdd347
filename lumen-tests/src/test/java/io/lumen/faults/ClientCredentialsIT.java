package io.lumen.faults;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.credentials.CredentialsWriter;
import io.lumen.protocol.Outcome;
import io.lumen.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A running Java client whose credentials stop being valid, and are then replaced. */
class ClientCredentialsIT extends SecuredClusterTestBase {
  private Path nodeDirectory;
  private Path clientDirectory;

  @BeforeEach
  void startSecuredCluster() throws Exception {
    nodeDirectory = directory.resolve("node-credentials");
    new CredentialsWriter(nodeDirectory, List.of(), Duration.ofDays(1)).createCluster();
    clientDirectory = Files.createDirectory(directory.resolve("client-credentials"));
    copyFiles(nodeDirectory, clientDirectory, "ca.crt", "write.token");
    startNodesWithCredentials(nodeDirectory);
    client =
        closeAfterTest(
            await().atMost(TIMEOUT).ignoreExceptions().until(this::connectClient, _ -> true));
    writeKeys(1);
  }

  @Test
  void reportsARevokedTokenAndUsesItsReplacement() throws Exception {
    Files.writeString(nodeDirectory.resolve("write.token"), "t".repeat(40));
    restartCluster();

    assertEveryCallFails("is not valid for this cluster");

    copyFiles(nodeDirectory, clientDirectory, "write.token");
    writeKeys(2);
    assertKeysHave(2);
  }

  @Test
  void keepsItsRoleWhileItsTokenFileIsMissing() throws Exception {
    copyFiles(nodeDirectory, clientDirectory, "read.token");
    Files.delete(clientDirectory.resolve("write.token"));

    restartCluster();

    writeKeys(2);
    assertKeysHave(2);
  }

  @Test
  void takesALowerRoleOnceItsDeletedTokenIsRevoked() throws Exception {
    copyFiles(nodeDirectory, clientDirectory, "admin.token");
    restartCluster();
    writeKeys(2);
    Files.delete(clientDirectory.resolve("admin.token"));
    Files.writeString(nodeDirectory.resolve("admin.token"), "t".repeat(40));

    restartCluster();

    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> client.put("key", 1, new byte[1]), Outcome::isAcknowledged);
  }

  @Test
  void reportsAnExpiredCertificateAndTrustsANewAuthority() throws Exception {
    Path expired = directory.resolve("expired");
    new CredentialsWriter(expired, List.of(), Duration.ofHours(-1)).issueForNode(nodeDirectory);
    copyFiles(expired, nodeDirectory, "node.crt", "node.key");
    restartCluster();

    assertEveryCallFails("certificate has expired");

    Path renewed = directory.resolve("renewed");
    new CredentialsWriter(renewed, List.of(), Duration.ofDays(1)).createCluster();
    copyFiles(renewed, nodeDirectory, "ca.crt", "node.crt", "node.key");
    copyFiles(renewed, clientDirectory, "ca.crt");
    restartCluster();
    writeKeys(2);
    assertKeysHave(2);
  }

  @Test
  void reportsAnOutageAsAnOutcomeOnceTheTokenMayWrite() throws Exception {
    Files.writeString(
        clientDirectory.resolve("write.token"),
        Files.readString(nodeDirectory.resolve("read.token")));
    restartCluster();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> client.put("key", 1, new byte[1]))
                    .hasMessageContaining("requires the role WRITE"));
    copyFiles(nodeDirectory, clientDirectory, "write.token");
    restartCluster();
    writeKeys(2);

    cluster.stopNodes();

    assertThat(client.put("key", 1, new byte[1])).isIn(Outcome.UNAVAILABLE, Outcome.TIMEOUT);
  }

  @Test
  void reportsTheMissingRoleForALargeBatch() throws Exception {
    Files.delete(clientDirectory.resolve("write.token"));
    copyFiles(nodeDirectory, clientDirectory, "read.token");
    List<Reading> readings = Collections.nCopies(100_000, new Reading("key", 1, new byte[200]));

    try (LumenClient reader =
        await().atMost(TIMEOUT).ignoreExceptions().until(this::connectClient, _ -> true)) {
      assertThatThrownBy(() -> reader.putAll(readings))
          .hasMessageContaining("requires the role WRITE");
    }
  }

  /** Stopped nodes stand for those whose refusal would arrive after the deadline. */
  @Test
  void reportsTheMissingRoleAlthoughNoNodeAnswersTheWrite() throws Exception {
    Files.delete(clientDirectory.resolve("write.token"));
    copyFiles(nodeDirectory, clientDirectory, "read.token");

    try (LumenClient reader =
        await().atMost(TIMEOUT).ignoreExceptions().until(this::connectClient, _ -> true)) {
      cluster.stopNodes();

      assertThatThrownBy(() -> reader.put("key", 1, new byte[1]))
          .hasMessageContaining("requires the role WRITE");
      assertThatThrownBy(() -> reader.delete("key"))
          .hasMessageContaining("requires the role WRITE");
    }
  }

  private LumenClient connectClient() {
    return LumenClient.connect(
        cluster
            .getClientOptions()
            .withTimeout(Duration.ofSeconds(1))
            .withCredentials(Credentials.load(clientDirectory)));
  }

  private void restartCluster() {
    cluster.stopNodes();
    cluster.startNodes();
  }

  private void assertEveryCallFails(String expectedReason) {
    List<ThrowingCallable> calls =
        List.of(
            () -> client.put("key", 1, new byte[1]),
            () -> client.get("key"),
            () -> client.getEach(List.of(toBytes("key"))),
            () -> client.scan(0, LumenClient.ALL_PARTITIONS, 1),
            () -> connectClient().close());
    for (ThrowingCallable call : calls) {
      waitUntilAuthenticationFails(call, "127.0.0.1:", expectedReason);
    }
  }

  private static void copyFiles(Path source, Path target, String... names) throws IOException {
    for (String name : names) {
      Files.copy(source.resolve(name), target.resolve(name), REPLACE_EXISTING);
    }
  }
}
