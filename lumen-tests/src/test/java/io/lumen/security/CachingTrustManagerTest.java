package io.lumen.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lumen.credentials.CredentialsWriter;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CachingTrustManagerTest {
  private static final String AUTH_TYPE = "UNKNOWN";

  @TempDir Path directory;
  private long nowMillis = System.currentTimeMillis();
  private X509Certificate[] trustedChain;
  private CachingTrustManager manager;

  @BeforeEach
  void createManager() throws Exception {
    trustedChain = createChain("trusted");
    String pem =
        "\uFEFF" + Files.readString(directory.resolve("trusted/ca.crt")).replace("\n", " \r\n");
    manager = new CachingTrustManager(ClientTls.createTrustManager(pem), () -> nowMillis);
  }

  @Test
  void rejectsAnotherAuthorityEveryTime() throws Exception {
    X509Certificate[] foreignChain = createChain("foreign");
    checkChain(trustedChain, AUTH_TYPE);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> checkChain(foreignChain, AUTH_TYPE))
          .isInstanceOf(CertificateException.class);
    }
  }

  @Test
  void validatesAgainAfterTenSeconds() throws Exception {
    checkChain(trustedChain, AUTH_TYPE);
    assertThat(isCached()).isTrue();

    nowMillis += 10_000;

    assertThat(isCached()).isFalse();
  }

  @Test
  void validatesAgainWhenTheCertificateExpires() throws Exception {
    nowMillis = trustedChain[0].getNotAfter().toInstant().toEpochMilli() - 1;
    checkChain(trustedChain, AUTH_TYPE);

    nowMillis++;

    assertThat(isCached()).isFalse();
  }

  /** The JDK's trust manager throws for an empty {@code authType}, if it is called. */
  private boolean isCached() {
    return catchThrowable(() -> checkChain(trustedChain, "")) == null;
  }

  private void checkChain(X509Certificate[] chain, String authType) throws CertificateException {
    manager.checkServerTrusted(chain, authType, (SSLEngine) null);
  }

  private X509Certificate[] createChain(String name) throws Exception {
    Path credentials = Files.createDirectory(directory.resolve(name));
    new CredentialsWriter(credentials, List.of(), Duration.ofDays(1)).createCluster();
    try (InputStream input = Files.newInputStream(credentials.resolve("node.crt"))) {
      return CertificateFactory.getInstance("X.509")
          .generateCertificates(input)
          .toArray(X509Certificate[]::new);
    }
  }
}
