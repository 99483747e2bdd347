package io.lumen.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** Reads a node's PEM certificate chain and private key. */
final class ServerKeys {
  private ServerKeys() {}

  /**
   * The JDK reads the PKCS #8 EC keys of {@code lumen credentials}. Netty reads every other kind,
   * but loads Bouncy Castle for it, whose signed jars the AOT cache cannot hold.
   */
  static SslContextBuilder createContextBuilder(Path certificateFile, Path keyFile) {
    try (InputStream certificates = Files.newInputStream(certificateFile)) {
      String base64 =
          Files.readString(keyFile, ISO_8859_1).replaceAll("-----\\w+ PRIVATE KEY-----|\\s", "");
      var keySpec = new PKCS8EncodedKeySpec(Base64.getDecoder().decode(base64));
      return SslContextBuilder.forServer(
          KeyFactory.getInstance("EC").generatePrivate(keySpec),
          CertificateFactory.getInstance("X.509").generateCertificates(certificates).stream()
              .map(X509Certificate.class::cast)
              .toList());
    } catch (IOException | GeneralSecurityException | IllegalArgumentException otherFormat) {
      return SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile());
    }
  }
}
