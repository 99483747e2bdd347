package io.lumen.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lumen.credentials.CredentialsWriter;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsReloadTest {
  @Test
  void onlyAChangedCertificateOrKeyRebuildsTheContexts(@TempDir Path directory) throws Exception {
    new CredentialsWriter(directory, List.of(), Duration.ofDays(1)).createCluster();
    var files = new CredentialFiles(directory);
    NodeTls tls = NodeTls.loadAtStart(files);

    Files.writeString(files.getSecretFile(Role.PEER), "next".repeat(10));
    assertThat(tls.reload(files)).isSameAs(tls);

    for (Path file :
        List.of(files.getAuthorityCertificate(), files.getNodeCertificate(), files.getNodeKey())) {
      Files.writeString(file, "\n", StandardOpenOption.APPEND);
      NodeTls previous = tls;
      tls = previous.reload(files);
      assertThat(tls).as("after a change of %s", file).isNotSameAs(previous);
    }

    NodeTls lastValid = tls;
    Files.delete(files.getNodeKey());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> lastValid.reload(files))
        .withMessageContaining("node.key");
  }
}
