package io.lumen.access;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.gateway.ManualScheduler;
import io.lumen.membership.LocalProblems;
import io.lumen.membership.Problem;
import io.lumen.metrics.NodeStatistics;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsMonitorTest {
  private static final String TOKEN = "0123456789abcdef0123456789abcdef";

  private final ManualScheduler scheduler = new ManualScheduler();
  private final LocalProblems problems = new LocalProblems("node-0");
  private final NodeStatistics statistics = new NodeStatistics();
  private CredentialFiles files;
  private AccessControl access;
  private CredentialsMonitor monitor;

  @BeforeEach
  void startMonitor(@TempDir Path directory) throws IOException {
    files = new CredentialFiles(directory);
    for (Role role : List.of(Role.READ, Role.WRITE, Role.ADMIN, Role.PEER)) {
      Files.writeString(files.getSecretFile(role), role.name().repeat(10));
    }
    Files.writeString(files.getNamedTokenFile(), "app read never " + TOKEN);
    access = AccessControl.load(directory, true);
    monitor = new CredentialsMonitor(access, problems, statistics);
    monitor.startChecks(scheduler);
  }

  private void presentTokenAndWait(String token, int seconds) {
    assertThat(access.authenticateToken(new EmbeddedChannel(), null, token).role())
        .isEqualTo(Role.NONE);
    for (int second = 0; second < seconds; second++) {
      scheduler.advanceTime(SECONDS.toNanos(1));
    }
  }

  private void reloadNamedTokens(String content) throws IOException {
    Files.writeString(files.getNamedTokenFile(), content);
    monitor.reloadCredentials();
  }

  @Test
  void mistypedTokensAreCountedButAreNoProblemUntilTheyPersist() {
    for (int attempt = 1; attempt <= 6; attempt++) {
      presentTokenAndWait("mistyped", 10);
      assertThat(problems.getProblems()).isEmpty();
      assertThat(statistics.authenticationFailureCount).isEqualTo(attempt);
    }

    presentTokenAndWait("mistyped", 1);
    assertThat(problems.getProblems()).containsExactly(Problem.TOKEN_REJECTED);
    presentTokenAndWait("mistyped", 21);
    assertThat(problems.getProblems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "app read 2020-01-01T00:00:00Z " + TOKEN})
  void revokedOrExpiredTokenIsAProblemAtOnce(String content) throws IOException {
    reloadNamedTokens(content);

    presentTokenAndWait(TOKEN, 1);

    assertThat(problems.getProblems()).containsExactly(Problem.TOKEN_REJECTED);
  }

  @Test
  void extendedTokenKeepsItsConnectionAndARenamedOneLosesIt() throws IOException {
    var channel = new EmbeddedChannel();
    access.closeOnRevocation(Port.RESP, channel);
    access.authenticateToken(channel, "app", TOKEN);

    reloadNamedTokens("app read 2999-01-01T00:00:00Z " + TOKEN);
    assertThat(channel.isOpen()).isTrue();
    reloadNamedTokens("other read never " + TOKEN);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void emptyOrMissingRoleFileRevokesItsTokenAndBlocksNoOtherRevocation() throws IOException {
    Files.writeString(files.getSecretFile(Role.WRITE), "# retired\n");
    Files.delete(files.getSecretFile(Role.READ));
    reloadNamedTokens("");

    for (AccessControl each : List.of(access, AccessControl.load(files.directory(), true))) {
      assertThat(Stream.of("READ".repeat(10), "WRITE".repeat(10), TOKEN, "ADMIN".repeat(10)))
          .map(token -> each.authenticateToken(new EmbeddedChannel(), null, token).role())
          .containsExactly(Role.NONE, Role.NONE, Role.NONE, Role.ADMIN);
    }
  }

  @Test
  void restoredTokenIsValidAgain() throws IOException {
    reloadNamedTokens("");
    reloadNamedTokens("app read never " + TOKEN);

    assertThat(access.authenticateToken(new EmbeddedChannel(), null, TOKEN).role())
        .isEqualTo(Role.READ);
  }
}
