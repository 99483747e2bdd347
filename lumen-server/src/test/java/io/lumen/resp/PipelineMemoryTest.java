package io.lumen.resp;

import static io.lumen.resp.RespFixture.encode;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.resp.RespFixture.Client;
import org.junit.jupiter.api.Test;

class PipelineMemoryTest {
  private static final String LARGE_VALUE = "v".repeat(60_000);

  private final RespFixture fixture = new RespFixture();
  private final Client client = fixture.connect();

  /** Returns the replies to a large write and a read of its key that finds the previous value. */
  private String readDuringWrite(String command, int keyCount) {
    client.call("METER.PUT", "k", "1", "small");
    client.send(encode("METER.PUT", "k", "2", LARGE_VALUE));
    client.send(encode((command + " k".repeat(keyCount)).split(" ", -1)));
    assertThat(fixture.backend.pendingRequests).hasSize(2);
    fixture.backend.pendingRequests.removeLast().run();
    return client.receiveAll();
  }

  @Test
  void refusesAReadWhoseMergedResultExceedsTheLimit() {
    String replies = readDuringWrite("MGET", 600);

    assertThat(replies.length()).isLessThan(200);
    assertThat(replies).startsWith("+SAVED\r\n-OVERLOADED").contains("exceeds 33554432 bytes");
    assertThat(client.call("GET", "k")).isEqualTo("$60000\r\n" + LARGE_VALUE + "\r\n");
  }

  @Test
  void mergesAWriteIntoEveryOccurrenceOfItsKey() {
    assertThat(readDuringWrite("MGET", 3))
        .isEqualTo("+SAVED\r\n*3\r\n" + ("$60000\r\n" + LARGE_VALUE + "\r\n").repeat(3));
  }

  @Test
  void countsKeysWhoseMergedValuesExceedTheLimit() {
    assertThat(readDuringWrite("EXISTS", 600)).isEqualTo("+SAVED\r\n:600\r\n");
  }

  @Test
  void chargesTheArgumentIndexOfAnIncompleteCommand() {
    int argumentCount = 9_000;
    String input = "*10001\r\n$4\r\nMGET\r\n" + "$1\r\nk\r\n".repeat(argumentCount);

    client.send(input);

    assertThat(fixture.service.gateway.getBufferedByteCount())
        .isGreaterThan(input.length() + 2L * Integer.BYTES * argumentCount);
  }

  @Test
  void cancelsTheTimerOfAClosedConnection() {
    client.send("*2\r\n$3\r\nGET\r\n");
    assertThat(client.runScheduledPendingTasks()).isPositive();

    // EmbeddedChannel.close would cancel every timer by itself.
    client.pipeline().fireChannelInactive();

    assertThat(client.runScheduledPendingTasks()).isEqualTo(-1);
  }

  @Test
  void keepsTheRemainingWritesWhenTheKeyOrderShrinks() {
    var order = new KeyOrder();
    for (int keyHash = 0; keyHash < 10_000; keyHash++) {
      order.recordWrite(keyHash, keyHash);
    }
    assertThat(order.tryShrink()).isFalse();
    order.forgetOldest(9_900);

    assertThat(order.tryShrink()).isTrue();

    assertThat(order.getCapacity()).isEqualTo(256);
    assertThat(order.hasWrite(9_899)).isFalse();
    for (int keyHash = 9_900; keyHash < 10_000; keyHash++) {
      assertThat(order.findReadGroup(keyHash)).isEqualTo(keyHash);
      assertThat(order.hasWrite(keyHash)).isTrue();
    }
  }
}
