package io.lumen.credentials;

import static io.lumen.cli.CommandResult.runLumen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.access.AccessControl;
import io.lumen.cli.CommandResult;
import io.lumen.protocol.Role;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamedTokenEditorTest {
  private static final String TOKEN = "0123456789abcdef0123456789abcdef";

  @TempDir Path nodeDirectory;
  @TempDir Path clients;
  private Path file;

  @BeforeEach
  void createCluster() throws Exception {
    new CredentialsWriter(nodeDirectory, List.of(), Duration.ofDays(1)).createCluster();
    file = nodeDirectory.resolve("named.tokens");
  }

  private CommandResult addToken(String name, String role, Path output, Object... options) {
    Stream<Object> arguments =
        Stream.of(
            "credentials",
            "add-token",
            name,
            "--role",
            role,
            "--directory",
            nodeDirectory,
            "--output",
            output);
    return runLumen(Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private CommandResult revokeToken(String name) {
    return runLumen("credentials", "revoke-token", name, "--directory", nodeDirectory);
  }

  private Role authenticate(String username, Path tokenFile) throws Exception {
    return AccessControl.load(nodeDirectory, true)
        .authenticateToken(new EmbeddedChannel(), username, Files.readString(tokenFile).strip())
        .role();
  }

  @Test
  void addedTokenHasItsRoleNameAndExpiry() throws Exception {
    Path output = clients.resolve("billing");
    Files.setPosixFilePermissions(
        nodeDirectory.resolve("cluster.secret"), PosixFilePermissions.fromString("rw-r-----"));

    JsonNode report =
        addToken("billing", "write", output, "--validity-days=2", "--json")
            .assertSuccess()
            .parseJson();

    assertThat(report.get("expiry").asLong() - Instant.now().getEpochSecond())
        .isBetween(Duration.ofHours(47).toSeconds(), Duration.ofHours(48).toSeconds());
    assertThat(output.toFile().list()).containsExactlyInAnyOrder("ca.crt", "write.token");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r-----");
    assertThat(authenticate("billing", output.resolve("write.token"))).isEqualTo(Role.WRITE);
    assertThat(authenticate("default", output.resolve("write.token"))).isEqualTo(Role.WRITE);
    assertThat(authenticate("write", output.resolve("write.token"))).isEqualTo(Role.NONE);
    assertThat(authenticate("anyone", nodeDirectory.resolve("write.token"))).isEqualTo(Role.WRITE);
  }

  @Test
  void revocationRemovesOnlyItsOwnLine() throws Exception {
    addToken("app", "read", clients.resolve("a")).assertSuccess();
    Files.writeString(file, "# app belongs to billing", StandardOpenOption.APPEND);
    addToken("app-2", "read", clients.resolve("b")).assertSuccess();

    revokeToken("app").assertSuccess();

    assertThat(authenticate("default", clients.resolve("a/read.token"))).isEqualTo(Role.NONE);
    assertThat(authenticate("default", clients.resolve("b/read.token"))).isEqualTo(Role.READ);
    assertThat(Files.readAllLines(file)).contains("# app belongs to billing");
    revokeToken("app").assertFailure("no token of that name", "app-2");
  }

  @Test
  void invalidArgumentChangesNothing() throws Exception {
    addToken("app", "read", clients.resolve("a")).assertSuccess();
    String content = Files.readString(file);
    Path output = clients.resolve("b");

    addToken("App", "admin", output).assertFailure("already has a token");
    addToken("admin", "read", output).assertFailure("reserved");
    addToken("two words", "read", output).assertFailure("name must be");
    addToken("other", "peer", output).assertFailure("read, write or admin");
    addToken("other", "read", output, "--validity-days=0").assertFailure("--validity-days");
    addToken("other", "read", nodeDirectory).assertFailure("new or empty");
    runLumen("credentials", "revoke-token", "app", "--directory", clients.resolve("a"))
        .assertFailure("cluster.secret", "missing");

    assertThat(file).hasContent(content);
    assertThat(output).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "app read TOKEN, 4 fields",
    "app peer never TOKEN, the role must be",
    "app read TOKEN never, the expiry must be",
    "app read never short, at least 32"
  })
  void invalidLineIsNamedWithoutItsToken(String line, String cause) throws Exception {
    Files.writeString(file, "# comment\n" + line.replace("TOKEN", TOKEN));

    assertThatThrownBy(() -> AccessControl.load(nodeDirectory, true))
        .hasMessageContainingAll("named.tokens: line 2", cause)
        .hasMessageNotContaining(TOKEN);
  }
}
