package io.lumen.security;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Validates a certificate chain once for a burst of connections, instead of once for each. Nodes
 * usually share a certificate, and its validation is the largest part of a cold JVM's handshake.
 * Every handshake still proves possession of the key. Thread-safe, without a lock.
 *
 * <p>Invariant: all engines that use one instance expect the same host name.
 */
final class CachingTrustManager extends X509ExtendedTrustManager {
  private static final long MAX_AGE_MILLIS = 10_000;

  private final X509ExtendedTrustManager delegate;
  private final LongSupplier unixMillis;
  private volatile Validation last = new Validation(List.of(), 0);

  private record Validation(List<X509Certificate> chain, long expiryUnixMillis) {}

  CachingTrustManager(X509ExtendedTrustManager delegate, LongSupplier unixMillis) {
    this.delegate = delegate;
    this.unixMillis = unixMillis;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    long nowMillis = unixMillis.getAsLong();
    Validation known = last;
    if (nowMillis < known.expiryUnixMillis() && List.of(chain).equals(known.chain())) {
      return;
    }
    delegate.checkServerTrusted(chain, authType, engine);
    long expiryUnixMillis =
        Arrays.stream(chain)
            .mapToLong(certificate -> certificate.getNotAfter().toInstant().toEpochMilli())
            .reduce(nowMillis + MAX_AGE_MILLIS, Math::min);
    last = new Validation(List.of(chain), expiryUnixMillis);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType, engine);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }
}
