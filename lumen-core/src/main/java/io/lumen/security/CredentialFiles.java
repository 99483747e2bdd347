package io.lumen.security;

import io.lumen.protocol.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The files of a credentials directory, as {@code lumen credentials create} writes them. A client
 * needs {@code ca.crt} and one token; a node needs all but {@code ca.key}.
 */
public record CredentialFiles(Path directory) {
  /** Every node certificate has this name, which Lumen verifies instead of a node's address. */
  public static final String NODE_CERTIFICATE_NAME = "node.lumen.internal";

  /** The roles that have a token, from the most to the least privileged. */
  public static final List<Role> CLIENT_ROLES = List.of(Role.ADMIN, Role.WRITE, Role.READ);

  private static final Pattern BLANK_OR_COMMENT = Pattern.compile("(?sU)\\s*(#.*)?");

  /** Returns the PEM file of the certificate authority. */
  public Path getAuthorityCertificate() {
    return directory.resolve("ca.crt");
  }

  /** Returns the key that signs node certificates. */
  public Path getAuthorityKey() {
    return directory.resolve("ca.key");
  }

  /** Returns the PEM file that a node presents. */
  public Path getNodeCertificate() {
    return directory.resolve("node.crt");
  }

  /** Returns the PKCS #8 key of the node certificate. */
  public Path getNodeKey() {
    return directory.resolve("node.key");
  }

  /** Returns the token file of a client role, or the cluster secret's file for {@code PEER}. */
  public Path getSecretFile(Role role) {
    return directory.resolve(
        role == Role.PEER ? "cluster.secret" : role.name().toLowerCase(Locale.ROOT) + ".token");
  }

  /**
   * Returns the most privileged client role whose token file exists.
   *
   * @throws IllegalArgumentException if there is none
   */
  public Role findClientRole() {
    for (Role role : CLIENT_ROLES) {
      if (Files.exists(getSecretFile(role))) {
        return role;
      }
    }
    throw new IllegalArgumentException(
        "Credentials directory %s has no admin.token, write.token or read.token"
            .formatted(directory));
  }

  /**
   * Reads the secrets of a role, one per line. The first is used; a node accepts all, which allows
   * a rotation without downtime. A line that begins with {@code #} is a comment.
   *
   * @throws IllegalArgumentException if the file is unreadable, empty or has an invalid line
   */
  public List<Secret> readSecrets(Role role) {
    Path file = getSecretFile(role);
    List<Secret> secrets;
    try {
      secrets =
          Files.readAllLines(file).stream()
              .map(line -> line.replaceFirst("^\uFEFF", ""))
              .filter(line -> !BLANK_OR_COMMENT.matcher(line).matches())
              .map(CredentialFiles::parseSecret)
              .toList();
    } catch (IOException | IllegalArgumentException e) {
      throw createReadFailure(file, e);
    }
    if (secrets.isEmpty()) {
      throw new IllegalArgumentException("Credentials file %s is empty".formatted(file));
    }
    return secrets;
  }

  /** A remark in any other syntax must not become a token that anyone can guess. */
  private static Secret parseSecret(String line) {
    if (line.strip().chars().anyMatch(Character::isWhitespace)) {
      throw new IllegalArgumentException(
          "a token or secret must have no white space; put a comment on a line of its own, after #");
    }
    // A crash can leave a file of zero bytes.
    if (line.strip().chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "a token or secret must have no control character; the file is damaged, or is not UTF-8");
    }
    return new Secret(line);
  }

  /** Returns the exception for a credentials file that is missing or invalid. */
  public static IllegalArgumentException createReadFailure(Path file, Exception cause) {
    String reason =
        Files.isReadable(file) ? String.valueOf(cause.getMessage()) : "it is missing or unreadable";
    return new IllegalArgumentException(
        "Cannot use credentials file %s: %s".formatted(file, reason), cause);
  }
}
