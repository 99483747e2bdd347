package io.lumen.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.Channel;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * The connecting side of TLS on the peer port. It uses BoringSSL if that loads, or else the JDK.
 */
public final class ClientTls {
  /** Unlike the JDK's parser, it accepts a byte order mark, indentation and trailing spaces. */
  private static final Pattern CERTIFICATE_BLOCK =
      Pattern.compile("-BEGIN [^-]*CERTIFICATE-+([^-]+)-+END");

  private final SslContext context;

  private ClientTls(Path authorityCertificate, String pem) {
    try {
      context =
          SslContextBuilder.forClient()
              .trustManager(
                  new CachingTrustManager(createTrustManager(pem), System::currentTimeMillis))
              .endpointIdentificationAlgorithm("HTTPS")
              .protocols("TLSv1.3")
              .build();
      if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
        // Nodes share a name but no ticket key, so the cache would mostly add a shared lock.
        sessions.setSessionCacheEnabled(false);
      }
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw CredentialFiles.createReadFailure(authorityCertificate, e);
    }
  }

  static X509ExtendedTrustManager createTrustManager(String pem)
      throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    for (Matcher block = CERTIFICATE_BLOCK.matcher(pem); block.find(); ) {
      var encoded = new ByteArrayInputStream(Base64.getMimeDecoder().decode(block.group(1)));
      Certificate certificate =
          CertificateFactory.getInstance("X.509").generateCertificate(encoded);
      authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
    }
    if (authorities.size() == 0) {
      throw new CertificateException("it contains no certificate");
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(authorities);
    return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
  }

  /** Returns a supplier of instances that trust the PEM file's content at the time of the call. */
  public static Supplier<ClientTls> createSupplier(Path authorityCertificate) {
    return new ReloadingSupplier<>(
        () -> readPem(authorityCertificate), pem -> new ClientTls(authorityCertificate, pem));
  }

  public void initializeChannel(Channel channel) {
    channel
        .pipeline()
        .addLast(context.newHandler(channel.alloc(), CredentialFiles.NODE_CERTIFICATE_NAME, -1));
  }

  private static String readPem(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException e) {
      throw CredentialFiles.createReadFailure(file, e);
    }
  }
}
