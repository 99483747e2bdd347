package io.lumen.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.security.CredentialFiles;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class NodeTlsTest {
  /** The signing authority is valid for 10 days, the node for a year, and the other for ten. */
  @Test
  void expiryIgnoresAnAuthorityWithTheSameSubjectAndAnotherKey() {
    var files = new CredentialFiles(Path.of("src/test/resources/same-subject-authorities"));

    assertThat(NodeTls.readExpiry(files)).isEqualTo("2027-01-19T14:57:17Z");
  }
}
