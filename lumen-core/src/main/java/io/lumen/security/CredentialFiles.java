package io.lumen.security;

import io.lumen.protocol.Role;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The files of a credentials directory, as {@code lumen credentials create} writes them. A client
 * needs {@code ca.crt} and one token; a node needs the certificates, its key and the cluster
 * secret.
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

  /** Returns the optional file of the nodes that has one {@link NamedToken} on each line. */
  public Path getNamedTokenFile() {
    return directory.resolve("named.tokens");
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
    String reason;
    if (Files.notExists(directory)) {
      reason = "is missing";
    } else if (Files.isRegularFile(directory)) {
      reason = "is a file";
    } else if (!Files.isExecutable(directory)) {
      reason = describeDenial();
    } else {
      reason = "has no admin.token, write.token or read.token";
    }
    throw new IllegalArgumentException("Credentials directory %s %s".formatted(directory, reason));
  }

  /**
   * Reads the secrets of a role, one per line. The first is used; a node accepts all, which allows
   * a rotation without downtime. A line that begins with {@code #} is a comment.
   *
   * @throws IllegalArgumentException if the file is unreadable, empty or has an invalid line
   */
  public List<Secret> readSecrets(Role role) {
    Path file = getSecretFile(role);
    List<Secret> secrets = parseLines(file, CredentialFiles::parseSecret);
    if (secrets.isEmpty()) {
      throw new IllegalArgumentException("Credentials file %s is empty".formatted(file));
    }
    return secrets;
  }

  /**
   * Reads the secrets that a node accepts for a role. A client role has none if its file is missing
   * or empty, which is how its last shared token is revoked.
   *
   * @throws IllegalArgumentException as {@link #readSecrets}, in every other case
   */
  public List<Secret> readAcceptedSecrets(Role role) {
    if (role == Role.PEER) {
      return readSecrets(role);
    }
    Path file = getSecretFile(role);
    return Files.notExists(file) ? List.of() : parseLines(file, CredentialFiles::parseSecret);
  }

  /**
   * Reads the named tokens, expired ones included; there are none without the file.
   *
   * @throws IllegalArgumentException if the file is unreadable or has an invalid line
   */
  public List<NamedToken> readNamedTokens() {
    Path file = getNamedTokenFile();
    return Files.notExists(file) ? List.of() : parseLines(file, NamedToken::parseLine);
  }

  private static <T> List<T> parseLines(Path file, Function<String, T> parser) {
    List<String> lines;
    try {
      lines = Files.readAllLines(file);
    } catch (IOException e) {
      throw createReadFailure(file, e);
    }
    List<T> values = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceFirst("^\uFEFF", "");
      try {
        if (!BLANK_OR_COMMENT.matcher(line).matches()) {
          values.add(parser.apply(line));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "Cannot use credentials file %s: line %d: %s"
                .formatted(file, index + 1, e.getMessage()),
            e);
      }
    }
    return values;
  }

  /** A remark in any other syntax must not become a token that anyone can guess. */
  static Secret parseSecret(String line) {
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

  /** Returns the exception for a credentials file that is missing, unreadable, empty or invalid. */
  public static IllegalArgumentException createReadFailure(Path file, Exception cause) {
    String reason;
    if (Files.notExists(file)) {
      reason = "it is missing";
    } else if (Files.isDirectory(file)) {
      reason = "it is a directory";
    } else if (!Files.isReadable(file)) {
      reason = "it " + describeDenial();
    } else if (file.toFile().length() == 0) {
      reason = "it is empty";
    } else if (cause instanceof CharacterCodingException) {
      reason = "it is not UTF-8 text";
    } else {
      reason = String.valueOf(cause.getMessage());
    }
    return new IllegalArgumentException(
        "Cannot use credentials file %s: %s".formatted(file, reason), cause);
  }

  private static String describeDenial() {
    return "is not readable by the user " + System.getProperty("user.name");
  }
}
