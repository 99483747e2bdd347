package io.lumen.credentials;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import io.lumen.security.NamedToken;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes the lines of {@code named.tokens}, and keeps all others. Invalid arguments throw
 * {@link IllegalArgumentException}.
 *
 * <p>Invariant: the file is replaced atomically and under a lock, so a reload never sees a part of
 * it, and a concurrent command never restores a revoked token.
 */
public final class NamedTokenEditor {
  private static final String HEADER = "# NAME ROLE EXPIRY TOKEN";

  private final CredentialFiles files;
  private final Path file;

  public NamedTokenEditor(Path nodeDirectory) {
    files = new CredentialFiles(nodeDirectory);
    file = files.getNamedTokenFile();
    // No node would read the tokens of a client's directory.
    files.readSecrets(Role.PEER);
  }

  /** Writes {@code clientDirectory} first, so that no token is valid which nobody has. */
  public void addToken(String name, Role role, @Nullable Instant expiry, Path clientDirectory)
      throws IOException {
    var token = new NamedToken(name, role, expiry, CredentialsWriter.generateSecret(role));
    try (FileChannel _ = lockFile()) {
      if (readNames().stream().anyMatch(name::equalsIgnoreCase)) {
        throw new IllegalArgumentException(
            "%s already has a token named %s; revoke it first, or use another name"
                .formatted(file, name));
      }
      var client = new CredentialFiles(clientDirectory);
      CredentialsWriter.writeDirectory(
          clientDirectory,
          Map.of(
              client.getAuthorityCertificate(),
              readAuthority(),
              client.getSecretFile(role),
              token.text() + "\n"));
      List<String> lines = new ArrayList<>(Files.exists(file) ? readLines() : List.of(HEADER));
      lines.add(token.formatLine());
      replaceFile(lines);
    }
  }

  public void revokeToken(String name) throws IOException {
    try (FileChannel _ = lockFile()) {
      List<String> names = readNames();
      if (!names.contains(name)) {
        throw new IllegalArgumentException(
            "%s has no token of that name; it has: %s"
                .formatted(file, names.isEmpty() ? "none" : String.join(", ", names)));
      }
      replaceFile(
          readLines().stream().filter(it -> !it.strip().split("\\s", 2)[0].equals(name)).toList());
    }
  }

  private List<String> readNames() {
    return files.readNamedTokens().stream().map(NamedToken::name).toList();
  }

  private List<String> readLines() throws IOException {
    return Files.readString(file).replace("\uFEFF", "").lines().toList();
  }

  private String readAuthority() {
    try {
      String pem = Files.readString(files.getAuthorityCertificate());
      if (pem.isBlank()) {
        throw new IOException("it is empty");
      }
      return pem;
    } catch (IOException e) {
      throw CredentialFiles.createReadFailure(files.getAuthorityCertificate(), e);
    }
  }

  /** Returns a channel that holds the lock until it is closed. */
  private FileChannel lockFile() throws IOException {
    Path lockPath = files.directory().resolve(".named.tokens.lock");
    FileChannel channel = FileChannel.open(lockPath, CREATE, WRITE);
    try {
      channel.lock();
      copyOwnerAndMode(lockPath);
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private void replaceFile(List<String> lines) throws IOException {
    Path partial = Files.createTempFile(files.directory(), ".named.tokens.", ".partial");
    try {
      Files.write(partial, lines, WRITE, SYNC);
      copyOwnerAndMode(partial);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel directory = FileChannel.open(files.directory())) {
        directory.force(true);
      }
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** Uses those of the cluster secret, so that a node can read a file that root has written. */
  private void copyOwnerAndMode(Path target) throws IOException {
    var source = Files.readAttributes(files.getSecretFile(Role.PEER), PosixFileAttributes.class);
    var view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
    view.setOwner(source.owner());
    view.setGroup(source.group());
    var permissions = new HashSet<>(source.permissions());
    permissions.add(PosixFilePermission.OWNER_WRITE);
    view.setPermissions(permissions);
  }
}
