package io.lumen.client;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.protocol.Outcome;
import io.lumen.protocol.Role;
import io.lumen.security.Secret;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class RoleTrackerTest {
  private static final Secret READ_TOKEN = new Secret("r".repeat(32));
  private static final Secret WRITE_TOKEN = new Secret("w".repeat(32));

  private final RoleTracker tracker = new RoleTracker();

  @Test
  void refusesOnlyAWriteWithoutAnAnsweredRecord() {
    openChannel(READ_TOKEN);
    tracker.recordRole(Role.READ);

    assertRefused(Outcome.TIMEOUT, Outcome.OVERLOADED, Outcome.UNAVAILABLE);
    assertNotRefused(System.nanoTime(), Outcome.TIMEOUT, Outcome.SAVED);
    assertNotRefused(System.nanoTime());
  }

  @Test
  void forgetsTheRoleOnceAConnectionUsesAnotherToken() {
    openChannel(READ_TOKEN);
    tracker.recordRole(Role.READ);

    openChannel(WRITE_TOKEN).finish();

    assertNotRefused(System.nanoTime(), Outcome.TIMEOUT);
  }

  @Test
  void keepsTheTimeoutOfAWriteThatMayHaveUsedAnEarlierToken() {
    EmbeddedChannel earlierChannel = openChannel(WRITE_TOKEN);
    long startNanos = System.nanoTime() - 1;
    openChannel(READ_TOKEN);
    tracker.recordRole(Role.READ);
    assertNotRefused(System.nanoTime(), Outcome.TIMEOUT);

    earlierChannel.finish();
    tracker.recordRole(Role.READ);

    assertNotRefused(startNanos, Outcome.TIMEOUT);
    assertRefused(Outcome.TIMEOUT);
  }

  private EmbeddedChannel openChannel(Secret token) {
    var channel = new EmbeddedChannel();
    tracker.recordChannel(channel, token);
    return channel;
  }

  private void assertRefused(Outcome... outcomes) {
    assertThatThrownBy(() -> tracker.checkWrite(System.nanoTime(), outcomes))
        .isInstanceOf(AdminClient.RefusedException.class);
  }

  private void assertNotRefused(long startNanos, Outcome... outcomes) {
    assertThatCode(() -> tracker.checkWrite(startNanos, outcomes)).doesNotThrowAnyException();
  }
}
