package io.lumen.credentials;

import io.lumen.credentials.CertificateAuthority.Issued;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.GeneralName;

/** Writes credentials directories, readable only by their owner. It never overwrites a file. */
public final class CredentialsWriter {
  private static final List<Role> ROLES = List.of(Role.READ, Role.WRITE, Role.ADMIN, Role.PEER);
  private static final int SECRET_BYTES = 32;

  private final CredentialFiles output;
  private final List<GeneralName> names;
  private final boolean hasHosts;
  private final Duration validity;
  private final Map<Path, String> contents = new LinkedHashMap<>();

  /** {@code hosts} are the names and addresses by which stock clients reach the nodes. */
  public CredentialsWriter(Path outputDirectory, List<String> hosts, Duration validity) {
    output = new CredentialFiles(outputDirectory);
    names = CertificateNames.parseHosts(hosts);
    hasHosts = !hosts.isEmpty();
    this.validity = validity;
  }

  /** Writes the credentials of a new cluster. */
  public void createCluster() throws IOException, GeneralSecurityException {
    CertificateAuthority authority = CertificateAuthority.create();
    contents.put(output.getAuthorityKey(), authority.getRoot().encodeKey());
    contents.put(output.getAuthorityCertificate(), authority.getRoot().encodeCertificate());
    for (Role role : ROLES) {
      contents.put(output.getSecretFile(role), generateSecret(role) + "\n");
    }
    writeWithNodeCertificate(authority, names);
  }

  /**
   * Creates the credentials of a disposable cluster in {@code directory}: new secrets, and symbolic
   * links to the certificates and the node key of {@code sourceDirectory}.
   */
  public static void createScratchCluster(Path sourceDirectory, Path directory) throws IOException {
    var source = new CredentialFiles(sourceDirectory.toAbsolutePath());
    var files = new CredentialFiles(directory);
    writeDirectory(
        directory,
        Map.of(
            files.getSecretFile(Role.PEER), generateSecret(Role.PEER),
            files.getSecretFile(Role.ADMIN), generateSecret(Role.ADMIN)));
    for (Path target :
        List.of(
            source.getAuthorityCertificate(), source.getNodeCertificate(), source.getNodeKey())) {
      Files.createSymbolicLink(directory.resolve(target.getFileName()), target);
    }
  }

  /**
   * Writes only a node's certificate and key. The source's other files may predate a rotation, so
   * copies of them could make a revoked token valid again. Without hosts, it keeps those of the
   * source's certificate, which clients may depend on.
   */
  public void issueForNode(Path sourceDirectory) throws IOException, GeneralSecurityException {
    var source = new CredentialFiles(sourceDirectory);
    writeWithNodeCertificate(
        CertificateAuthority.load(source),
        hasHosts || !Files.exists(source.getNodeCertificate())
            ? names
            : CertificateAuthority.readNames(source.getNodeCertificate()));
  }

  private void writeWithNodeCertificate(CertificateAuthority authority, List<GeneralName> hostNames)
      throws IOException, GeneralSecurityException {
    Issued node = authority.issueNodeCertificate(hostNames, validity);
    contents.put(output.getNodeCertificate(), node.encodeCertificate());
    contents.put(output.getNodeKey(), node.encodeKey());
    writeDirectory(output.directory(), contents);
  }

  /** Creates the files of {@code contents} in a directory that must be new or empty. */
  static void writeDirectory(Path directory, Map<Path, String> contents) throws IOException {
    Files.createDirectories(directory);
    try (Stream<Path> existing = Files.list(directory)) {
      if (existing.findAny().isPresent()) {
        throw new IllegalArgumentException(
            "directory must be new or empty, but %s has files".formatted(directory));
      }
    }
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    for (Map.Entry<Path, String> file : contents.entrySet()) {
      Path path = Files.createFile(file.getKey(), ownerOnly);
      Files.writeString(path, file.getValue(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    }
  }

  /** The prefix tells people and secret scanners what the text is; nodes do not interpret it. */
  static String generateSecret(Role role) {
    byte[] bytes = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(bytes);
    String encoded = Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    return "lumen_%s_%s".formatted(role.name().toLowerCase(Locale.ROOT), encoded);
  }
}
