package io.lumen.resp;

import static io.lumen.resp.RespFixture.encode;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.resp.RespFixture.Client;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read reserves what its value limit allows, and still returns whole values. */
class ReadReservationTest {
  private static final int QUOTA_BYTES = 8 << 20;
  private static final String LARGE_VALUE = "v".repeat(60_000);

  private final RespFixture fixture = new RespFixture(Authenticator.OPEN, QUOTA_BYTES);
  private final List<Runnable> pending = fixture.backend.pendingRequests;

  private static String encodeRead(String key, int keyCount) {
    return "MGET" + (" " + key).repeat(keyCount) + "\r\n";
  }

  private static String encodeBulk(String value) {
    return "$" + value.length() + "\r\n" + value + "\r\n";
  }

  @Test
  void slowReadsOfSmallValuesDoNotStopTheirConnectionsWrites() {
    List<Client> clients = Stream.generate(fixture::connect).limit(20).toList();

    for (Client client : clients) {
      client.send(encodeRead("small", 40).repeat(3) + "METER.PUT other 1 v\r\n");
      client.receive();
    }

    assertThat(fixture.backend.writerTimes).hasSize(clients.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1023, 1024, 1025, 65_536})
  void repeatedReadSeesNoLaterWrite(int valueBytes) {
    String value = "v".repeat(valueBytes);
    Client client = fixture.connect();
    client.call("METER.PUT", "k", "1", value);

    client.send("GET k\r\nMETER.PUT k 2 new\r\nGET k\r\n");

    assertThat(client.receiveAll()).isEqualTo(encodeBulk(value) + "+SAVED\r\n" + encodeBulk("new"));
  }

  @Test
  void connectionThatReadsLargeValuesRepeatsOnlyItsFirstRead() {
    Client client = fixture.connect();
    client.call("METER.PUT", "k", "1", LARGE_VALUE);
    client.call("GET", "k");

    client.send(encode("GET", "k"));
    pending.removeFirst().run();

    assertThat(client.receive()).isEqualTo(encodeBulk(LARGE_VALUE));
  }

  /** The truncated reads fill the quota, and their whole results would take 50 times as much. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void burstOfLargeResultsEndsInAnyOrderWithinTheQuota(int seed) {
    fixture.connect().call("METER.PUT", "large", "1", LARGE_VALUE);
    List<Client> clients = Stream.generate(fixture::connect).limit(70).toList();
    for (Client client : clients) {
      for (int index = 0; index < 2; index++) {
        client.send(encodeRead("large", 50));
        client.send(encodeRead("absent", 50));
      }
    }
    var random = new Random(seed);
    long replyByteCount = 0;

    while (!pending.isEmpty()) {
      pending.remove(random.nextInt(pending.size())).run();
      // One connection's replies can resume another.
      for (int pass = 0; pass < 3; pass++) {
        replyByteCount += clients.stream().mapToLong(it -> it.receive().length()).sum();
      }
      assertThat(fixture.backend.readValueByteCount - replyByteCount).isLessThan(3L * QUOTA_BYTES);
    }

    int pairByteCount =
        2 * "*50\r\n".length() + 50 * (encodeBulk(LARGE_VALUE) + "$-1\r\n").length();
    assertThat(replyByteCount).isEqualTo(2L * clients.size() * pairByteCount);
  }

  @Test
  void clientThatDoesNotReadIsEvictedOnceItsTruncatedReadsBlockOthers() {
    fixture.connect().call("METER.PUT", "large", "1", LARGE_VALUE);
    Client stalled = fixture.connect();
    stalled.isReadingReplies = false;
    stalled.send(encodeRead("large", 20).repeat(100));
    stalled.receiveAll();
    Client waiting = fixture.connect();
    waiting.send(encodeRead("absent", 5000));
    assertThat(waiting.receiveAll()).isEmpty();

    advanceThreeSeconds();

    assertThat(stalled.isOpen()).isFalse();
    stalled.receiveAll();
    assertThat(waiting.receiveAll()).startsWith("*5000");
  }

  @Test
  void clientThatDoesNotReadIsEvictedOnceItsDeferredWriteBlocksOthers() {
    fixture.connect().call("METER.PUT", "large", "1", LARGE_VALUE);
    String record = encode("large", "2", LARGE_VALUE).substring("*3\r\n".length());
    String batch = "*61\r\n$10\r\nMETER.MPUT\r\n" + record.repeat(20);
    Client stalled = fixture.connect();
    stalled.isReadingReplies = false;
    stalled.send(encodeRead("large", 20).repeat(10) + batch);
    stalled.receiveAll();
    Client waiting = fixture.connect();
    waiting.send(batch);
    assertThat(waiting.receiveAll()).isEmpty();

    advanceThreeSeconds();

    assertThat(stalled.isOpen()).isFalse();
    stalled.receiveAll();
    assertThat(waiting.receiveAll()).startsWith("*20");
  }

  @Test
  void slowReaderThatWaitsOnlyForItselfIsNotEvicted() {
    Client client = fixture.connect();
    client.call("METER.PUT", "large", "1", LARGE_VALUE);
    client.isReadingReplies = false;
    client.send(encodeRead("large", 100));
    pending.removeFirst().run();
    client.receive();
    // This read waits for the quota, which the whole read and then its reply hold.
    client.send(encodeRead("large", 100));
    client.receiveAll();

    advanceThreeSeconds();

    assertThat(client.isOpen()).isTrue();
  }

  private void advanceThreeSeconds() {
    for (int tick = 0; tick < 12; tick++) {
      fixture.scheduler.advanceTime(TimeUnit.MILLISECONDS.toNanos(250));
    }
  }
}
