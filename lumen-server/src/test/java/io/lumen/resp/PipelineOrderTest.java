package io.lumen.resp;

import static io.lumen.resp.RespFixture.encode;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.gateway.FakeBackend;
import io.lumen.protocol.Generations;
import io.lumen.resp.RespFixture.Client;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PipelineOrderTest {
  private enum WriteOrder {
    PRESERVED,

    /** All writes have one value and generation, and SAVED and SUPERSEDED count as equal. */
    RANDOM,

    /** A read of its keys follows each write. */
    PRESERVED_WITH_READS
  }

  @Property(tries = 300, seed = "1")
  void repliesEqualSequentialExecutionWhileTheRouterKeepsTheOrderOfWrites(@ForAll long seed) {
    compareWithSequentialExecution(new Random(seed), WriteOrder.PRESERVED);
  }

  @Property(tries = 300, seed = "1")
  void readsEqualSequentialExecutionForAnyCompletionOrder(@ForAll long seed) {
    compareWithSequentialExecution(new Random(seed), WriteOrder.RANDOM);
  }

  @Property(tries = 300, seed = "1")
  void writesWithAReadBetweenThemEqualSequentialExecution(@ForAll long seed) {
    compareWithSequentialExecution(new Random(seed), WriteOrder.PRESERVED_WITH_READS);
  }

  @Test
  void marksOnlyWritesOfSequentialConnectionAsAwaited() {
    var fixture = new RespFixture();
    Client stream = fixture.connect();
    Client sequential = fixture.connect();
    stream.send(RespFixture.encode("METER.PUT", "first", "1", "v"));
    fixture.backend.awaitedRecordCount = 0;

    stream.send(RespFixture.encode("METER.PUT", "second", "1", "v"));
    assertThat(fixture.backend.awaitedRecordCount).isZero();

    assertThat(sequential.call("METER.PUT", "third", "1", "v")).isEqualTo("+SAVED\r\n");
    assertThat(sequential.call("METER.PUT", "third", "2", "v")).isEqualTo("+SAVED\r\n");
    assertThat(fixture.backend.awaitedRecordCount).isEqualTo(2);
  }

  private static void compareWithSequentialExecution(Random random, WriteOrder writeOrder) {
    boolean allowsRaces = writeOrder == WriteOrder.RANDOM;
    int keyCount = 1 + random.nextInt(40);
    Client sequential = new RespFixture().connect();
    var input = new StringBuilder();
    var expected = new StringBuilder();
    for (int index = 0; index < 300; index++) {
      String request = createRequest(random, keyCount, writeOrder, index);
      input.append(request);
      sequential.send(request);
      expected.append(sequential.receiveAll());
    }

    var fixture = new RespFixture(Authenticator.OPEN, random.nextBoolean() ? 4 << 20 : 256 << 20);
    fixture.backend.isOvertakenSaved = allowsRaces;
    Client client = fixture.connect();
    List<Runnable> pending = fixture.backend.pendingRequests;
    int maxPieceLength = 1 << random.nextInt(12);
    var actual = new StringBuilder();
    for (int offset = 0; offset < input.length() || !pending.isEmpty(); ) {
      int end = Math.min(input.length(), offset + 1 + random.nextInt(maxPieceLength));
      client.send(input.substring(offset, end));
      offset = end;
      if (!pending.isEmpty() && random.nextInt(3) == 0) {
        int index = random.nextInt(pending.size());
        if (allowsRaces) {
          pending.remove(index).run();
        } else {
          fixture.backend.completeInWriteOrder(index);
        }
      }
      actual.append(client.receive());
    }

    assertThat(normalizeReplies(actual, allowsRaces))
        .isEqualTo(normalizeReplies(expected, allowsRaces));
  }

  /** A stale write's error names a version that is read after it, and so may be a later write's. */
  private static String normalizeReplies(StringBuilder replies, boolean allowsRaces) {
    String text = replies.toString().replaceAll("its version is \\d+:[:\\w]+", "its version is G");
    return allowsRaces ? text.replace("SUPERSEDED", "SAVED") : text;
  }

  @Example
  void answersWritesOfOneKeyInOneRoundTrip() {
    assertThat(countRoundTrips("METER.PUT hot %d v\r\n", "+SAVED\r\n")).isEqualTo(1);
  }

  @Example
  void answersAlternatingWritesAndReadsOfOneKeyInTwoRoundTrips() {
    assertThat(countRoundTrips("METER.PUT hot %d %<d\r\nGET hot\r\n", "+SAVED\r\n$3\r\n%d\r\n"))
        .isEqualTo(2);
  }

  @Example
  void answersDuplicateAndLowerSequencesBetweenReadsInTwoRoundTrips() {
    String packetFormat =
        "METER.PUT hot %d v\r\nEXISTS hot\r\nMETER.PUT hot %<d v\r\nMETER.PUT hot 2 v\r\n";

    assertThat(countRoundTrips(packetFormat, "+SAVED\r\n:1\r\n+SAVED\r\n+SUPERSEDED\r\n"))
        .isEqualTo(2);
  }

  @Example
  void answersAlternatingWritesAndReadsOfAResetKeyInTwoRoundTrips() {
    assertThat(
            countRoundTrips(
                "METER.PUT hot 40:%d %<d\r\nGET hot\r\n",
                "+SAVED\r\n$3\r\n%d\r\n", "METER.RESET hot 40"))
        .isEqualTo(2);
  }

  @Example
  @SuppressWarnings("StringConcatToTextBlock") // The lines end with CRLF.
  void answersResetsDeletesAndTheirReadsInOneRoundTrip() {
    String packetFormat =
        "METER.RESET k%d 40\r\nMETER.PUT k%<d 40:7 v\r\nMETER.DELETE k%<d 40:7\r\n"
            + "METER.VERSION k%<d\r\nEXISTS k%<d\r\nGET k%<d\r\n";
    String replies = "+OK\r\n+SAVED\r\n+SAVED\r\n$12\r\n40:7:deleted\r\n:0\r\n$-1\r\n";

    assertThat(countRoundTrips(packetFormat, replies)).isEqualTo(1);
  }

  private static int countRoundTrips(String packetFormat, String replyFormat) {
    return countRoundTrips(packetFormat, replyFormat, "METER.PUT hot 1 v");
  }

  /** Sends 100 packets; both formats take the sequence. A round trip ends all started requests. */
  private static int countRoundTrips(String packetFormat, String replyFormat, String firstCommand) {
    var fixture = new RespFixture();
    Client client = fixture.connect();
    client.call(firstCommand.split(" ", -1));
    var expected = new StringBuilder();
    for (int sequence = 100; sequence < 200; sequence++) {
      client.send(packetFormat.formatted(sequence));
      expected.append(replyFormat.formatted(sequence));
    }

    var actual = new StringBuilder();
    int roundTripCount = 0;
    for (; !fixture.backend.pendingRequests.isEmpty(); roundTripCount++) {
      fixture.backend.pendingRequests.forEach(Runnable::run);
      fixture.backend.pendingRequests.clear();
      actual.append(client.receive());
    }
    assertThat(actual).hasToString(expected.toString());
    return roundTripCount;
  }

  @Example
  void aReadDoesNotReturnAnOverlappedWriteThatAnotherClientHasRemoved() {
    for (String removal : List.of("METER.DELETE a 1\r\n", "METER.RESET a 40\r\n")) {
      var fixture = new RespFixture();
      Client client = fixture.connect();

      client.send("METER.PUT a 1 v\r\nGET a\r\nEXISTS a\r\n");
      fixture.backend.pendingRequests.removeFirst().run();
      fixture.connect().send(removal);
      fixture.backend.pendingRequests.removeLast().run();

      assertThat(client.receiveAll()).isEqualTo("+SAVED\r\n$-1\r\n:0\r\n");
    }
  }

  @Example
  void aReadThatPassesTheFirstWriteOfItsKeyReturnsThatWrite() {
    var fixture = new RespFixture();
    Client client = fixture.connect();

    client.send("METER.PUT a 1 v\r\nGET a\r\nEXISTS a\r\n");
    fixture.backend.pendingRequests.removeLast().run();
    fixture.backend.pendingRequests.removeLast().run();

    assertThat(client.receive()).isEqualTo("+SAVED\r\n$1\r\nv\r\n:1\r\n");
  }

  /** Sends {@code commands}, whose first read ends before another client's {@code otherWrite}. */
  private static String runAroundOtherWrite(String commands, String otherWrite) {
    var fixture = new RespFixture();
    Client client = fixture.connect();
    client.call("METER.PUT", "a", "1", "old");
    client.send(commands);
    fixture.backend.pendingRequests.remove(1).run();
    fixture.connect().send(otherWrite + "\r\n");
    fixture.backend.pendingRequests.removeLast().run();
    return client.receiveAll();
  }

  @Example
  void aReadAfterASupersededWriteReturnsTheHigherVersion() {
    for (String write : List.of("METER.DELETE a 1", "METER.PUT a 2 own")) {
      assertThat(runAroundOtherWrite(write + "\r\nMGET a a\r\nEXISTS a\r\n", "METER.PUT a 3 new"))
          .isEqualTo("+SUPERSEDED\r\n*2\r\n$3\r\nnew\r\n$3\r\nnew\r\n:1\r\n");
    }
  }

  @Example
  void aReadAfterAStaleWriteReturnsTheHigherGeneration() {
    assertThat(runAroundOtherWrite("METER.MPUT a 2 own\r\nMETER.VERSION a\r\n", "METER.RESET a 40"))
        .isEqualTo("*1\r\n+STALE_GENERATION\r\n$7\r\n40:none\r\n");
  }

  @Example
  void aReadAfterAConflictReturnsTheStoredValue() {
    assertThat(runAroundOtherWrite("METER.MPUT a 2 own\r\nGET a\r\n", "METER.PUT a 2 new"))
        .isEqualTo("*1\r\n+CONFLICT\r\n$3\r\nnew\r\n");
  }

  /** The first read ends last. A value of 2,000 bytes exceeds the reservation of both. */
  @ParameterizedTest
  @ValueSource(ints = {3, 2000})
  void aReadReturnsNoLowerVersionThanAnEarlierOne(int valueBytes) {
    var fixture = new RespFixture();
    Client client = fixture.connect();
    client.call("METER.PUT", "a", "1", "old");
    String value = "n".repeat(valueBytes);
    client.send("GET a\r\n");
    client.send("GET a\r\nMGET a a\r\n");
    fixture.backend.pendingRequests.removeLast().run();
    fixture.connect().send(encode("METER.PUT", "a", "2", value));
    fixture.backend.pendingRequests.removeLast().run();

    String bulk = "$%d\r\n%s\r\n".formatted(valueBytes, value);
    assertThat(client.receiveAll()).isEqualTo(bulk + bulk + "*2\r\n" + bulk + bulk);
  }

  @Example
  void aRepeatedReadReturnsNoLaterWrite() {
    String commands = "METER.PUT a 2 own\r\nGET a\r\nMETER.PUT a 5 later\r\n";

    assertThat(runAroundOtherWrite(commands, "METER.PUT a 9 new"))
        .isEqualTo("+SUPERSEDED\r\n$3\r\nnew\r\n+SUPERSEDED\r\n");
    assertThat(runAroundOtherWrite(commands, "METER.PUT a 3 new"))
        .startsWith("+SUPERSEDED\r\n-TIMEOUT a later write")
        .endsWith("\r\n+SAVED\r\n");
  }

  @Example
  void aReadAfterASupersededResetDoesNotFail() {
    String commands = "METER.RESET a 40\r\nGET a\r\nMETER.PUT a 40:5 later\r\n";

    assertThat(runAroundOtherWrite(commands, "METER.PUT a 40:3 new"))
        .isEqualTo("+OK\r\n$-1\r\n+SAVED\r\n");
  }

  @Example
  void consecutiveLocatesOverlapAndKeepTheReplyOrder() {
    var fixture = new RespFixture();
    Client client = fixture.connect();
    List<Runnable> pending = fixture.backend.pendingRequests;
    String locateReply = client.call("METER.LOCATE", "a");

    client.send(
        encode("METER.LOCATE", "a")
            + encode("METER.LOCATE", FakeBackend.UNAVAILABLE_KEY)
            + encode("METER.PUT", "a", "1", "v"));
    assertThat(pending).hasSize(2);
    pending.removeLast().run();
    assertThat(client.receive()).isEmpty();
    assertThat(pending).as("the write waits for both locates").hasSize(1);

    assertThat(client.receiveAll())
        .startsWith(locateReply + "-UNAVAILABLE")
        .endsWith("\r\n+SAVED\r\n");
  }

  @Example
  void theErrorOfAnInvalidLocateFollowsTheEarlierReplies() {
    Client client = new RespFixture().connect();
    String locateReply = client.call("METER.LOCATE", "a");

    client.send(encode("METER.LOCATE", "a") + encode("METER.LOCATE", ""));

    assertThat(client.receive()).isEmpty();
    assertThat(client.receiveAll()).startsWith(locateReply + "-ERR key must be");
  }

  @Example
  void aLocateWaitsForAScan() {
    var fixture = new RespFixture();

    fixture.connect().send(encode("SCAN", "0") + encode("METER.LOCATE", "a"));

    assertThat(fixture.backend.pendingRequests).hasSize(1);
  }

  @Example
  void theReadBudgetLimitsOverlappingLocates() {
    var fixture = new RespFixture(Authenticator.OPEN, 4 << 20);
    Client client = fixture.connect();
    String locateReply = client.call("METER.LOCATE", "a");

    for (int round = 0; round < 10; round++) {
      client.send(encode("METER.LOCATE", "a").repeat(100));
      assertThat(client.receive()).isEmpty();
      // Half of the shared three quarters of the quota, at about 64 KiB for each key.
      assertThat(fixture.backend.pendingRequests).hasSize(23);
      assertThat(client.receiveAll()).isEqualTo(locateReply.repeat(100));
    }
  }

  private static String createRequest(
      Random random, int keyCount, WriteOrder writeOrder, int index) {
    String key = "k" + random.nextInt(keyCount);
    String otherKey = "k" + random.nextInt(keyCount);
    // The generations are 0, then counts, then values that need a trailer. The sequences restart.
    int generation =
        writeOrder == WriteOrder.RANDOM ? 40 : 12 * (index / 60 + random.nextInt(8) / 7);
    String version =
        (generation == 0 ? "" : generation + ":") + (index % 60 / 10 + random.nextInt(3));
    String value = "v" + random.nextInt(writeOrder == WriteOrder.RANDOM ? 1 : 2);
    String read =
        writeOrder == WriteOrder.PRESERVED_WITH_READS ? encode("EXISTS", key, otherKey) : "";
    return switch (random.nextInt(100) / 2) {
      case 0 -> "PING\r\n";
      case 1 -> encode("METER.PUT", "k".repeat(257), version, value);
      case 2 -> encode("METER.SCAN", "0");
      case 3 -> encode("HELLO", random.nextBoolean() ? "2" : "3");
      case 4 -> encode("METER.PUT", key, "x", value);
      case 5, 6, 7 -> encode("METER.MPUT", key, version, value, otherKey, version, value) + read;
      case 8, 9, 10 -> encode("METER.MGET", key, otherKey);
      case 11 -> encode("METER.DELETE", key, version);
      case 12 -> encode("METER.RESET", key, Integer.toString(generation));
      case 13 -> encode("METER.VERSION", key);
      case 14 -> encode("METER.PUT", key, Generations.MAX + ":1", value);
      case 15 -> encode("EXISTS", key, otherKey);
      default ->
          random.nextBoolean()
              ? encode("METER.PUT", key, version, value) + read
              : encode("METER.GET", key);
    };
  }

  @Example
  void delaysOnlyTheCommandThatSharesAKey() {
    var fixture = new RespFixture();
    Client client = fixture.connect();

    client.send("METER.PUT a 1 v\r\nGET a\r\nGET b\r\nMETER.PUT c 1 v\r\nGET d\r\n");
    assertThat(fixture.backend.pendingRequests).as("the writes; the reads of b and d").hasSize(2);
    client.send("METER.PUT e 1 v\r\n");
    assertThat(fixture.backend.pendingRequests).hasSize(3);

    assertThat(client.receiveAll())
        .isEqualTo("+SAVED\r\n$1\r\nv\r\n$-1\r\n+SAVED\r\n$-1\r\n+SAVED\r\n");
  }
}
