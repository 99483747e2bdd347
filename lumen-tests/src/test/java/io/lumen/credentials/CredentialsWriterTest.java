package io.lumen.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.access.AccessControl;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import io.lumen.security.Credentials;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsWriterTest {
  @TempDir Path directory;

  private static CredentialsWriter createWriter(Path output, String... hosts) {
    return new CredentialsWriter(output, List.of(hosts), Duration.ofDays(1));
  }

  private static X509Certificate readCertificate(Path file) throws Exception {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }

  @BeforeEach
  void createCluster() throws Exception {
    createWriter(directory).createCluster();
  }

  @Test
  void onlyTheOwnerHasAccess() throws Exception {
    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths)
          .hasSize(9)
          .allSatisfy(
              path ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                      .endsWith("------"));
    }
  }

  @Test
  void neverOverwritesCredentials() throws Exception {
    String secret = Files.readString(directory.resolve("cluster.secret"));
    assertThatThrownBy(() -> createWriter(directory).createCluster())
        .hasMessageContaining("new or empty");
    assertThat(directory.resolve("cluster.secret")).hasContent(secret);
  }

  @Test
  void issuedCertificateServesANodeAndComesWithNoOtherFile(@TempDir Path issued) throws Exception {
    createWriter(issued, "*.example.com", "10.0.1.7/23").issueForNode(directory);

    X509Certificate certificate = readCertificate(issued.resolve("node.crt"));
    certificate.verify(readCertificate(directory.resolve("ca.crt")).getPublicKey());
    assertThat(certificate.getSubjectAlternativeNames().stream().map(name -> (String) name.get(1)))
        .hasSize(4 + 1 + 512)
        .contains("node.lumen.internal", "*.example.com", "10.0.0.0", "10.0.1.255");
    assertThat(issued.toFile().list()).containsExactlyInAnyOrder("node.crt", "node.key");
    for (String name : List.of("node.crt", "node.key")) {
      Files.copy(
          issued.resolve(name), directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }
    String token = Files.readString(directory.resolve("write.token")).strip();
    assertThat(
            AccessControl.load(directory, false)
                .authenticateToken(new EmbeddedChannel(), null, token)
                .role())
        .isEqualTo(Role.WRITE);
  }

  @Test
  void renewalWithoutHostsKeepsThoseOfTheSource(@TempDir Path parent) throws Exception {
    Path source = parent.resolve("source");
    createWriter(source, "lumen.example.com", "10.0.0.1").createCluster();

    createWriter(parent.resolve("renewed")).issueForNode(source);

    assertThat(readCertificate(parent.resolve("renewed/node.crt")).getSubjectAlternativeNames())
        .containsExactlyElementsOf(
            readCertificate(source.resolve("node.crt")).getSubjectAlternativeNames());
  }

  @Test
  void issuesWithTheAuthorityThatMatchesTheKey(@TempDir Path parent) throws Exception {
    createWriter(parent.resolve("other")).createCluster();
    String other = Files.readString(parent.resolve("other/ca.crt"));
    Path bundle = directory.resolve("ca.crt");
    X509Certificate authority = readCertificate(bundle);
    Files.writeString(bundle, other + Files.readString(bundle));

    createWriter(parent.resolve("issued")).issueForNode(directory);

    assertThat(readCertificate(parent.resolve("issued/node.crt")).getIssuerX500Principal())
        .isEqualTo(authority.getSubjectX500Principal());
    readCertificate(parent.resolve("issued/node.crt")).verify(authority.getPublicKey());
    Files.writeString(bundle, other);
    assertThatThrownBy(() -> createWriter(parent.resolve("refused")).issueForNode(directory))
        .hasMessageContaining("has no certificate for");
  }

  @Test
  void nodeRefusesToStartWithACertificateOfAnotherAuthority(@TempDir Path other) throws Exception {
    createWriter(other).createCluster();
    for (String name : List.of("node.crt", "node.key")) {
      Files.copy(other.resolve(name), directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }

    assertThatThrownBy(() -> AccessControl.load(directory, false))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("node.crt", "be signed by ca.crt");
  }

  @Test
  void nodeAcceptsEveryLineOfATokenFile() throws Exception {
    Files.writeString(
        directory.resolve("read.token"),
        "\r\n" + "n".repeat(32) + "\r\n",
        StandardOpenOption.APPEND);
    AccessControl access = AccessControl.load(directory, true);
    assertThat(access.authenticateToken(new EmbeddedChannel(), null, "n".repeat(32)).role())
        .isEqualTo(Role.READ);
    assertThat(access.authenticateToken(new EmbeddedChannel(), null, "n".repeat(31)).role())
        .isEqualTo(Role.NONE);
    assertThat(access.authenticateToken(new EmbeddedChannel(), null, null).role())
        .isEqualTo(Role.NONE);
  }

  @Test
  void remarkInATokenFileIsNoToken() throws Exception {
    Path file = directory.resolve("read.token");
    String revoked = "#" + "n".repeat(32);
    Files.writeString(
        file,
        "# rotated on 2027-01-09 by the operations team\n" + revoked + "\n",
        StandardOpenOption.APPEND);

    assertThat(
            AccessControl.load(directory, true)
                .authenticateToken(new EmbeddedChannel(), null, revoked)
                .role())
        .isEqualTo(Role.NONE);

    Files.writeString(
        file, "// rotated on 2027-01-09 by the operations team\n", StandardOpenOption.APPEND);
    assertThatThrownBy(() -> AccessControl.load(directory, true))
        .hasMessageContainingAll("read.token", "white space");
  }

  @Test
  void byteOrderMarkIsNoPartOfATokenAndZeroBytesAreNoToken() throws Exception {
    Path file = directory.resolve("admin.token");
    String token = Files.readString(file).strip();
    Files.writeString(file, "\uFEFF" + token + "\r\n");

    assertThat(
            AccessControl.load(directory, true)
                .authenticateToken(new EmbeddedChannel(), null, token)
                .role())
        .isEqualTo(Role.ADMIN);

    Files.write(file, new byte[token.length()]);
    assertThatThrownBy(() -> AccessControl.load(directory, true))
        .hasMessageContainingAll("admin.token", "control character");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.crt", "node.crt", "node.key", "cluster.secret"})
  void nodeNamesWhyAFileIsUnusable(String name) throws Exception {
    Path file = directory.resolve(name);
    Files.writeString(file, "");
    assertLoadFails(file, "is empty");
    Files.write(file, new byte[] {(byte) 0xFF, (byte) 0xFE, 'a', 0});
    assertLoadFails(file, "");
    Files.delete(file);
    assertLoadFails(file, "is missing");
    Files.createDirectory(file);
    assertLoadFails(file, "is a directory");
  }

  private void assertLoadFails(Path file, String cause) {
    assertThatThrownBy(() -> AccessControl.load(directory, false))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(file.toString(), cause);
  }

  @Test
  void clientNamesWhyItsDirectoryIsUnusable(@TempDir Path empty) {
    assertThatThrownBy(() -> Credentials.load(empty.resolve("typo")))
        .hasMessageEndingWith("typo is missing");
    assertThatThrownBy(() -> Credentials.load(directory.resolve("read.token")))
        .hasMessageEndingWith("is a file");
    assertThatThrownBy(() -> Credentials.load(empty)).hasMessageContaining("has no admin.token");
  }

  @Test
  void errorsNameTheFileOrHostButNoSecret() throws Exception {
    assertThatThrownBy(() -> createWriter(directory, "10.0.0.0/8"))
        .hasMessageContaining("10.0.0.0/8");
    assertThatThrownBy(() -> createWriter(directory, "host:7400"))
        .hasMessageContaining("host:7400");
    Files.delete(directory.resolve("node.key"));
    assertThatThrownBy(() -> AccessControl.load(directory, false)).hasMessageContaining("node.key");
    Files.writeString(directory.resolve("admin.token"), "hunter2");
    assertThatThrownBy(() -> AccessControl.load(directory, true))
        .hasMessageContaining("admin.token")
        .hasMessageNotContaining("hunter2");
    Files.writeString(directory.resolve("read.token"), "\n");
    assertThatThrownBy(() -> new CredentialFiles(directory).readSecrets(Role.READ))
        .hasMessageContaining("read.token is empty");
  }
}
