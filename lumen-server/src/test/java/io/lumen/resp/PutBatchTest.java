package io.lumen.resp;

import static io.lumen.resp.RespFixture.encode;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.access.Authentication;
import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.gateway.FakeBackend;
import io.lumen.protocol.Role;
import io.lumen.resp.RespFixture.Client;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PutBatchTest {
  private static final int[] LENGTHS = {0, 1, 9, 10, 32, 33, 256, 257, 65_536, 65_537};
  private static final int NAME_END = "*5\r\n$11\r\nMETER.PUTAT".length();
  private static final String SYNTAX_BYTES = "$*\r\n09-:";

  @Example
  void parsesTheLargestCommand() {
    String key = "k".repeat(256);
    String value = "v".repeat(65_536);
    String command = encode("METER.PUT", key, "1700000000000:" + Long.MAX_VALUE, value);
    var input = ByteBuffer.wrap(command.getBytes(ISO_8859_1)).order(ByteOrder.LITTLE_ENDIAN);
    var puts = new PutBatch();
    var records = new RecordList();

    assertThat(puts.parse(input, PutBatch.MAX_COUNT, new FakeBackend())).isTrue();
    puts.consume(input, puts.getCount(), records);

    assertThat(input.hasRemaining()).isFalse();
    assertThat(puts.getEncodedByteCount()).isEqualTo(records.getByteCount());
    assertThat(records.getGeneration(0)).isEqualTo(1_700_000_000_000L);
    assertThat(records.getReading(0))
        .isEqualTo(
            new Reading(key.getBytes(ISO_8859_1), Long.MAX_VALUE, value.getBytes(ISO_8859_1)));
  }

  @Example
  void parsesCommandWithTime() {
    String command = encode("METER.PUTAT", "k", "7", "1700000000", "value");
    var input = ByteBuffer.wrap(command.getBytes(ISO_8859_1)).order(ByteOrder.LITTLE_ENDIAN);
    var puts = new PutBatch();
    var records = new RecordList();

    assertThat(puts.parse(input, PutBatch.MAX_COUNT, new FakeBackend())).isTrue();
    puts.consume(input, puts.getCount(), records);

    assertThat(puts.getEncodedByteCount()).isEqualTo(records.getByteCount());
    assertThat(records.getWriterTime(0)).isEqualTo(1_700_000_000L);
  }

  @Example
  void refusesAReaderWhoseReadIsInFlight() {
    var fixture = new RespFixture((_, _, _) -> Authentication.forRole(Role.READ), 256 << 20);
    Client client = fixture.connect();

    client.send("AUTH token\r\nGET k\r\n" + encode("METER.PUT", "j", "1", "v"));

    assertThat(client.receiveAll()).startsWith("+OK\r\n$-1\r\n-NOPERM");
    assertThat(fixture.backend.readingsByKey).isEmpty();
  }

  @Property(tries = 1000, seed = "1")
  void agreesWithTheGeneralParser(@ForAll long seed) {
    var random = new Random(seed);
    var input = new StringBuilder("GET first\r\n");
    for (int index = 0; index < 5; index++) {
      input.append(createCommand(random));
    }
    var batched = new RespFixture();
    var single = new RespFixture();

    // The fast path does not match a name in lower case.
    assertThat(collectReplies(batched, input.toString()))
        .isEqualToIgnoringCase(collectReplies(single, input.toString().replace(".PUT", ".PUt")));
    assertThat(batched.backend.readingsByKey).isEqualTo(single.backend.readingsByKey);
    assertThat(batched.backend.versionsByKey).isEqualTo(single.backend.versionsByKey);
    assertThat(batched.backend.writerTimes).isEqualTo(single.backend.writerTimes);
  }

  private static String createCommand(Random random) {
    String sequence =
        random.nextInt(4) == 0
            ? createText(random, 6)
            : Long.toUnsignedString(random.nextLong() >>> random.nextInt(64));
    String generation =
        random.nextBoolean() ? "" : (random.nextLong() >>> (19 + random.nextInt(45))) + ":";
    String key = createText(random, 8);
    String value = createText(random, 10);
    String time = Long.toString(random.nextLong() >>> (28 + random.nextInt(36)));
    var command =
        new StringBuilder(
            random.nextBoolean()
                ? encode("METER.PUT", key, generation + sequence, value)
                : encode("METER.PUTAT", key, generation + sequence, time, value));
    if (random.nextInt(4) == 0) {
      // The name stays intact. Counting from the end reaches the last terminator of a long command.
      int distance = random.nextInt(Math.min(command.length() - NAME_END, 48));
      command.setCharAt(
          random.nextBoolean() ? NAME_END + distance : command.length() - 1 - distance,
          SYNTAX_BYTES.charAt(random.nextInt(SYNTAX_BYTES.length())));
    }
    return command.toString();
  }

  private static String createText(Random random, int choiceCount) {
    return "7".repeat(LENGTHS[random.nextInt(choiceCount)]);
  }

  private static String collectReplies(RespFixture fixture, String input) {
    Client client = fixture.connect();
    client.send(input);
    return client.receiveAll();
  }
}
