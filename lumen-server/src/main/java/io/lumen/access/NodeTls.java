package io.lumen.access;

import io.lumen.security.ClientTls;
import io.lumen.security.CredentialFiles;
import io.lumen.security.Secret;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One version of a node's certificate, key and trusted authorities.
 *
 * @param expiry when the first certificate of the node's chain expires, its authority included
 * @param fileDigests of the files that it was loaded from, or empty if they changed meanwhile
 */
record NodeTls(ServerTls server, ClientTls client, Instant expiry, List<ByteBuffer> fileDigests) {
  /** Throws {@link IllegalArgumentException}, naming the file, if one is missing or invalid. */
  private static NodeTls load(CredentialFiles files) {
    List<ByteBuffer> digests = digestFiles(files);
    ClientTls client = ClientTls.createSupplier(files.getAuthorityCertificate()).get();
    // This checks node.crt, so that ServerTls can attribute any failure to node.key.
    Instant expiry = readExpiry(files);
    var server = new ServerTls(files);
    return new NodeTls(
        server, client, expiry, digests.equals(digestFiles(files)) ? digests : List.of());
  }

  private static List<ByteBuffer> digestFiles(CredentialFiles files) {
    return Stream.of(
            files.getAuthorityCertificate(), files.getNodeCertificate(), files.getNodeKey())
        .map(NodeTls::digestFile)
        .toList();
  }

  private static ByteBuffer digestFile(Path file) {
    try {
      return Secret.computeDigest(Files.readAllBytes(file));
    } catch (IOException e) {
      throw CredentialFiles.createReadFailure(file, e);
    }
  }

  /** As {@link #reload}, but accepts an expired certificate, which makes a node not ready. */
  static NodeTls loadAtStart(CredentialFiles files) {
    NodeTls tls = load(files);
    return tls.expiry.isAfter(Instant.now()) ? verifyHandshake(tls, files) : tls;
  }

  /**
   * Returns this version if it is valid and the files are unchanged, because loading them takes 100
   * ms of CPU. Otherwise as {@link #load}, but also throws unless a node with these files could
   * connect to itself.
   */
  NodeTls reload(CredentialFiles files) {
    return expiry.isAfter(Instant.now()) && fileDigests.equals(digestFiles(files))
        ? this
        : verifyHandshake(load(files), files);
  }

  private static NodeTls verifyHandshake(NodeTls tls, CredentialFiles files) {
    try {
      tls.runHandshake();
    } catch (Exception e) {
      // Netty also throws checked exceptions without declaring them.
      Throwable cause =
          Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause).toList().getLast();
      throw new IllegalArgumentException(
          "Certificate %s must be valid now, match node.key and be signed by ca.crt: %s"
              .formatted(files.getNodeCertificate(), cause),
          e);
    }
    return tls;
  }

  private void runHandshake() {
    var serverChannel = new EmbeddedChannel();
    var clientChannel = new EmbeddedChannel();
    server.initializeChannel(serverChannel, Port.PEER::encodePlaintextRefusal);
    client.initializeChannel(clientChannel);
    Future<?> handshake = clientChannel.pipeline().get(SslHandler.class).handshakeFuture();
    try {
      while (!clientChannel.outboundMessages().isEmpty()) {
        transferOutput(clientChannel, serverChannel);
        transferOutput(serverChannel, clientChannel);
      }
      if (!handshake.isSuccess()) {
        throw new IllegalStateException("the TLS handshake did not complete", handshake.cause());
      }
    } finally {
      serverChannel.finishAndReleaseAll();
      clientChannel.finishAndReleaseAll();
    }
  }

  private static void transferOutput(EmbeddedChannel source, EmbeddedChannel target) {
    while (!source.outboundMessages().isEmpty()) {
      target.writeInbound(source.<Object>readOutbound());
    }
  }

  static Instant readExpiry(CredentialFiles files) {
    List<X509Certificate> chain = readCertificates(files.getNodeCertificate());
    Comparator<X509Certificate> byExpiry = Comparator.comparing(X509Certificate::getNotAfter);
    Optional<X509Certificate> authority =
        readCertificates(files.getAuthorityCertificate()).stream()
            .filter(
                it -> it.getSubjectX500Principal().equals(chain.getLast().getIssuerX500Principal()))
            .filter(it -> isSignedBy(chain.getLast(), it))
            .max(byExpiry);
    return Stream.concat(chain.stream(), authority.stream())
        .min(byExpiry)
        .orElseThrow()
        .getNotAfter()
        .toInstant();
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private static List<X509Certificate> readCertificates(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      var certificates = CertificateFactory.getInstance("X.509").generateCertificates(input);
      if (certificates.isEmpty()) {
        throw new CertificateException("it has no certificate");
      }
      return certificates.stream().map(X509Certificate.class::cast).toList();
    } catch (IOException | CertificateException e) {
      throw CredentialFiles.createReadFailure(file, e);
    }
  }
}
