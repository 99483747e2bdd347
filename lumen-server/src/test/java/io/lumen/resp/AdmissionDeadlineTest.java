package io.lumen.resp;

import static io.lumen.resp.RespFixture.encode;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.resp.RespFixture.Client;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdmissionDeadlineTest {
  private static final String VALUE = "v".repeat(20_000);

  private final RespFixture fixture = new RespFixture(Authenticator.OPEN, 4 << 20);
  private final Client client = fixture.connect();
  private final List<Client> others = new ArrayList<>();
  private List<Runnable> stalledWrites = List.of();

  private static String encodePut(String key) {
    return encode("METER.PUT", "{k}" + key, "1", VALUE);
  }

  @BeforeEach
  void fillWriteQuota() {
    for (int index = 0; fixture.backend.pendingRequests.size() == index; index++) {
      stalledWrites = List.copyOf(fixture.backend.pendingRequests);
      Client other = fixture.connect();
      others.add(other);
      other.send(encodePut("other" + index));
      if (fixture.backend.pendingRequests.size() == index) {
        other.finishAndReleaseAll();
      }
    }
    fixture.backend.pendingRequests.clear();
  }

  private void advanceSeconds(int secondCount) {
    for (int step = 0; step < secondCount; step++) {
      fixture.scheduler.advanceTime(SECONDS.toNanos(1));
    }
  }

  @Test
  void refusesEachWaitingCommandFourSecondsAfterItsOwnArrival() {
    client.send(encodePut("a") + encodePut("b") + "PING\r\n");
    advanceSeconds(3);
    client.send(encodePut("c"));
    assertThat(client.receive()).isEmpty();

    advanceSeconds(1);
    assertThat(client.receive()).matches("(-OVERLOADED [^\r]*\r\n){2}\\+PONG\r\n");
    advanceSeconds(2);
    assertThat(client.receive()).isEmpty();
    advanceSeconds(1);
    assertThat(client.receive()).startsWith("-OVERLOADED ");

    assertThat(fixture.backend.refusedRecordCount).isEqualTo(3);
    stalledWrites.forEach(Runnable::run);
    assertThat(client.call("GET", "{k}a")).isEqualTo("$-1\r\n");
    assertThat(fixture.backend.lastWaitedNanos).isZero();
  }

  /** Expected to fail once the deadline includes the time in the node's socket buffer. */
  @Test
  void unreadCommandWaitsBeyondItsDeadline() {
    int readCount = 0;
    for (; client.config().isAutoRead(); readCount++) {
      client.send(encodePut("read" + readCount));
    }
    // The next command has now arrived, but the node reads it only after these are refused.
    advanceSeconds(4);
    assertThat(client.receive().split("-OVERLOADED", -1)).hasSize(readCount + 1);
    assertThat(client.config().isAutoRead()).isTrue();
    client.send(encodePut("unread"));

    advanceSeconds(3);

    assertThat(client.receive()).as("7 s after its arrival").isEmpty();
  }

  @Test
  void admittedCommandsKeepOnlyTheRestOfTheirTimeout() {
    client.send(encodePut("a") + encodePut("b"));
    advanceSeconds(3);

    stalledWrites.forEach(Runnable::run);
    others.forEach(Client::receive);

    assertThat(client.receiveAll()).isEqualTo("+SAVED\r\n".repeat(2));
    assertThat(fixture.backend.lastWaitedNanos).isEqualTo(SECONDS.toNanos(3));
  }

  @Test
  void pipelineOfReadsThatMakesProgressNeverExpires() {
    client.send("GET key\r\n".repeat(5_000));
    var replies = new StringBuilder();
    int stepCount = 0;

    for (; !fixture.backend.pendingRequests.isEmpty(); stepCount++) {
      advanceSeconds(3);
      List<Runnable> reads = List.copyOf(fixture.backend.pendingRequests);
      fixture.backend.pendingRequests.clear();
      reads.forEach(Runnable::run);
      replies.append(client.receive());
    }

    assertThat(stepCount).isGreaterThan(2);
    assertThat(replies.toString()).isEqualTo("$-1\r\n".repeat(5_000));
  }

  @Test
  void waitForTheReplyOfAnEarlierCommandDoesNotCount() {
    client.send("DBSIZE\r\nGET key\r\n");

    advanceSeconds(10);

    assertThat(client.receiveAll()).isEqualTo(":0\r\n$-1\r\n");
  }
}
