package io.lumen.resp;

import static io.lumen.resp.RespFixture.encode;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.resp.RespFixture.Client;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResourceLimitsTest {
  private static final int MEMORY_BYTES = 4 << 20;
  private static final String LARGEST_VALUE = "v".repeat(65_536);

  private final RespFixture fixture = new RespFixture(Authenticator.OPEN, MEMORY_BYTES);
  private final Client client = fixture.connect();

  @Test
  void rejectsOversizedValueAtItsHeaderAndBuffersNoneOfIt() {
    client.send("*4\r\n$9\r\nMETER.PUT\r\n$1\r\nk\r\n$1\r\n1\r\n$" + 200 * 65_536 + "\r\n");
    assertThat(client.receive())
        .isEqualTo("-ERR value must be 0 to 65536 bytes, but is 13107200 bytes\r\n");

    for (int index = 0; index < 200; index++) {
      client.send(LARGEST_VALUE);
      assertThat(fixture.service.gateway.getBufferedByteCount()).isZero();
    }
    client.send("\r\n");
    assertThat(client.call("METER.PUT", "k", "1", LARGEST_VALUE)).isEqualTo("+SAVED\r\n");
  }

  @Test
  void rejectsTooManyRecordsAtTheCommandName() {
    client.send("*30004\r\n$10\r\nMETER.MPUT\r\n");
    assertThat(client.receive()).contains("at most 10000 records, but has 10001");

    client.send("$1\r\n1\r\n".repeat(30_003));
    assertThat(client.call("PING")).isEqualTo("+PONG\r\n");
  }

  @Test
  void rejectsTooManyBytesAndAppliesNone() {
    var largeFixture = new RespFixture();
    Client large = largeFixture.connect();

    large.send("*" + (1 + 3 * 300) + "\r\n$10\r\nMETER.MPUT\r\n");
    for (int index = 0; index < 300; index++) {
      large.send(encode("k" + index, "1", LARGEST_VALUE).substring("*3\r\n".length()));
    }

    assertThat(large.receiveAll()).startsWith("-ERR request must be at most 16777216 bytes");
    assertThat(large.call("EXISTS", "k0")).isEqualTo(":0\r\n");
  }

  @Test
  void stopsReadingFromAClientThatDoesNotRead() {
    client.call("METER.PUT", "k", "1", LARGEST_VALUE);
    client.isReadingReplies = false;

    // The first reads are all admitted, because their values are not yet known to be large.
    for (int burst = 0; burst < 2; burst++) {
      client.send("GET k\r\n".repeat(500));
      assertThat(client.receiveAll()).isEmpty();
    }

    assertThat(client.config().isAutoRead()).isFalse();
    assertThat(fixture.service.gateway.getBufferedByteCount()).isLessThan(MEMORY_BYTES);
    assertThat(fixture.connect().call("EXISTS", "k")).isEqualTo(":1\r\n");
    client.isReadingReplies = true;
    client.flush();
    assertThat(client.receiveAll()).hasSize(1000 * ("$65536\r\n".length() + 65_536 + 2));
    assertThat(client.config().isAutoRead()).isTrue();
  }

  @Test
  void pausesABurstOfLargeRequestsAndAnswersAll() {
    String record = encode("k", "1", LARGEST_VALUE).substring("*3\r\n".length());
    List<Client> senders = Stream.generate(fixture::connect).limit(20).toList();
    int[] sentCounts = new int[senders.size()];
    senders.forEach(sender -> sender.send("*151\r\n$10\r\nMETER.MPUT\r\n"));
    var replies = new StringBuilder();

    for (int round = 0; round < 50 * senders.size(); round++) {
      for (int index = 0; index < senders.size(); index++) {
        Client sender = senders.get(index);
        if (sender.config().isAutoRead() && sentCounts[index] < 50) {
          sentCounts[index]++;
          sender.send(record);
        }
        replies.append(sender.receiveAll());
      }
      assertThat(fixture.service.gateway.getBufferedByteCount()).isLessThan(3L * MEMORY_BYTES);
    }

    assertThat(replies).hasToString(("*50\r\n" + "+SAVED\r\n".repeat(50)).repeat(senders.size()));
    assertThat(fixture.service.gateway.getBufferedByteCount()).isZero();
  }

  @Test
  void timesOutATricklingRequestButNotAnIdleConnection() {
    Client idle = fixture.connect();
    idle.call("PING");

    client.send("*2\r\n$4\r\nECHO\r\n$1000\r\n");
    for (int second = 0; second <= 2 * RespConnection.CHECK_PERIOD_SECONDS; second++) {
      client.send("x");
      client.advanceTimeBy(1, TimeUnit.SECONDS);
      idle.advanceTimeBy(1, TimeUnit.HOURS);
      idle.runPendingTasks();
    }

    assertThat(client.receive()).contains("stayed incomplete");
    assertThat(client.isOpen()).isFalse();
    assertThat(idle.call("PING")).isEqualTo("+PONG\r\n");
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored")
  void delaysLargeReadsUntilAClosedConnectionReturnsItsBudget() {
    String largeRead = "MGET" + " k".repeat(5000) + "\r\n";
    Client waiting = fixture.connect();
    Client single = fixture.connect();

    client.send(largeRead);
    waiting.send(largeRead);
    single.send("GET k\r\n");
    assertThat(fixture.backend.pendingRequests).as("all but the second large read").hasSize(2);

    client.close();
    client.receiveAll();
    assertThat(single.receiveAll()).isEqualTo("$-1\r\n");
    assertThat(waiting.receiveAll()).isEqualTo("*5000\r\n" + "$-1\r\n".repeat(5000));
  }
}
