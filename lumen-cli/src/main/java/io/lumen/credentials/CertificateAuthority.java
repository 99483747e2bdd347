package io.lumen.credentials;

import io.lumen.security.CredentialFiles;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.interfaces.ECPrivateKey;
import java.security.interfaces.ECPublicKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** One cluster's certificate authority, with ECDSA P-256 keys. */
final class CertificateAuthority {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(30 * 365);

  /** Far in the past, so that a clock that is wrong or jumps back rejects no certificate. */
  private static final Instant NOT_BEFORE = Instant.parse("1970-01-01T00:00:00Z");

  private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A certificate and its private key. */
  record Issued(X509CertificateHolder certificate, PrivateKey key) {
    String encodeCertificate() throws IOException {
      return encodePem(certificate);
    }

    String encodeKey() throws IOException {
      return encodePem(new JcaPKCS8Generator(key, null));
    }
  }

  private final Issued root;

  private CertificateAuthority(Issued root) {
    this.root = root;
  }

  static CertificateAuthority create() throws GeneralSecurityException, IOException {
    KeyPair keys = generateKeys();
    var name = new X500Name("CN=Lumen authority %016x".formatted(RANDOM.nextLong()));
    X509v3CertificateBuilder builder =
        startCertificate(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    PrivateKey key = keys.getPrivate();
    return new CertificateAuthority(new Issued(signCertificate(builder, key), key));
  }

  static CertificateAuthority load(CredentialFiles files)
      throws IOException, GeneralSecurityException {
    var converter = new JcaPEMKeyConverter();
    PrivateKey key =
        converter.getPrivateKey(readPem(files.getAuthorityKey(), PrivateKeyInfo.class).getFirst());
    if (!(key instanceof ECPrivateKey)) {
      throw new GeneralSecurityException("The authority's key must be an ECDSA key");
    }
    var signature = Signature.getInstance(SIGNATURE_ALGORITHM);
    signature.initSign(key);
    byte[] proof = signature.sign();
    // While an authority is being replaced, the file has several.
    for (var certificate : readPem(files.getAuthorityCertificate(), X509CertificateHolder.class)) {
      if (converter.getPublicKey(certificate.getSubjectPublicKeyInfo())
          instanceof ECPublicKey publicKey) {
        signature.initVerify(publicKey);
        if (signature.verify(proof)) {
          return new CertificateAuthority(new Issued(certificate, key));
        }
      }
    }
    throw new IllegalArgumentException(
        "%s has no certificate for %s"
            .formatted(files.getAuthorityCertificate(), files.getAuthorityKey()));
  }

  Issued getRoot() {
    return root;
  }

  Issued issueNodeCertificate(List<GeneralName> names, Duration validity)
      throws GeneralSecurityException, IOException {
    KeyPair keys = generateKeys();
    var subject = new X500Name("CN=" + CredentialFiles.NODE_CERTIFICATE_NAME);
    X509v3CertificateBuilder builder =
        startCertificate(root.certificate().getSubject(), subject, keys.getPublic(), validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(root.certificate().getSubjectPublicKeyInfo()))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(names.toArray(GeneralName[]::new)));
    return new Issued(signCertificate(builder, root.key()), keys.getPrivate());
  }

  /** Returns the subject's alternative names in a certificate file. */
  static List<GeneralName> readNames(Path file) {
    GeneralNames names =
        GeneralNames.fromExtensions(
            readPem(file, X509CertificateHolder.class).getFirst().getExtensions(),
            Extension.subjectAlternativeName);
    if (names == null) {
      throw new IllegalArgumentException(file + " names no host; give them with --host");
    }
    return List.of(names.getNames());
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, PublicKey key, Duration validity)
      throws GeneralSecurityException, IOException {
    Date notAfter = Date.from(Instant.now().plus(validity));
    return new JcaX509v3CertificateBuilder(
            issuer, new BigInteger(127, RANDOM), Date.from(NOT_BEFORE), notAfter, subject, key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey key) throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(key));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("Cannot sign with the authority's key", e);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static <T> List<T> readPem(Path file, Class<T> type) {
    try (Reader reader = Files.newBufferedReader(file);
        var parser = new PEMParser(reader)) {
      List<T> contents = new ArrayList<>();
      for (Object content = parser.readObject(); content != null; content = parser.readObject()) {
        if (type.isInstance(content)) {
          contents.add(type.cast(content));
        }
      }
      if (contents.isEmpty()) {
        throw new IOException("it holds no PEM " + type.getSimpleName());
      }
      return contents;
    } catch (IOException e) {
      throw CredentialFiles.createReadFailure(file, e);
    }
  }

  private static String encodePem(Object content) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }
}
