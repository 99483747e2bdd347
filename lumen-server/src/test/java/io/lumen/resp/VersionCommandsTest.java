package io.lumen.resp;

import static io.lumen.resp.RespFixture.encode;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.gateway.FakeBackend;
import io.lumen.resp.RespFixture.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionCommandsTest {
  private static final String STALE_ERROR = "-STALE_GENERATION the key has a higher generation";

  private final RespFixture fixture = new RespFixture();
  private final FakeBackend backend = fixture.backend;
  private final Client client = fixture.connect();

  private static String formatStaleError(String storedVersion) {
    return STALE_ERROR + "; its version is " + storedVersion + "\r\n";
  }

  @Test
  void refusesAnOldReadingThatIsResentAfterASwap() {
    client.call("METER.PUT", "k", "9000", "old");
    assertThat(client.call("METER.PUT", "k", "1700000000000:1", "new")).isEqualTo("+SAVED\r\n");

    String error = formatStaleError("1700000000000:1");
    assertThat(client.call("METER.PUT", "k", "9000", "old")).isEqualTo(error);
    assertThat(client.call("METER.DELETE", "k", "9000")).isEqualTo(error);
    assertThat(client.call("METER.RESET", "k", "1600000000000")).isEqualTo(error);
    assertThat(client.call("METER.MPUT", "k", "9001", "old", "j", "7:1", "v"))
        .isEqualTo("*2\r\n+STALE_GENERATION\r\n+SAVED\r\n");
    assertThat(client.call("METER.GET", "k")).isEqualTo(encode("1", "new"));
  }

  @Test
  void cursorBeforeARecoveryGetsTheNextCursor() {
    assertThat(client.call("METER.CHANGES", "old")).isEqualTo("-RECOVERED after-old\r\n");
  }

  @Test
  void passesTheTimeOfEachReading() {
    assertThat(client.call("METER.PUTAT", "k", "7:1", "1700000000", "v")).isEqualTo("+SAVED\r\n");
    assertThat(
            client.call("METER.MPUTAT", "a", "1", "1700000001", "x", "b", "2", "1700000002", "y"))
        .isEqualTo("*2\r\n+SAVED\r\n+SAVED\r\n");

    assertThat(backend.writerTimes).containsExactly(1700000000L, 1700000001L, 1700000002L);
    assertThat(client.call("METER.GET", "b")).isEqualTo(encode("2", "y"));
  }

  @ParameterizedTest
  @CsvSource({
    "0, Unix seconds",
    "1700000000000, Unix seconds",
    "noon, time must be an integer",
    "4000000000, 60 s ahead"
  })
  void invalidTimeRefusesTheWholeCommand(String time, String expectedMessage) {
    assertThat(client.call("METER.MPUTAT", "a", "1", "1700000001", "x", "b", "2", time, "y"))
        .startsWith("-ERR")
        .contains(expectedMessage, "(record 1,");
    assertThat(backend.versionsByKey).isEmpty();
  }

  @Test
  void aRepeatedResetKeepsTheReadingOfItsGeneration() {
    assertThat(client.call("METER.RESET", "k", "40")).isEqualTo("+OK\r\n");
    assertThat(client.call("METER.PUT", "k", "1", "v")).isEqualTo(formatStaleError("40:none"));
    assertThat(client.call("METER.PUT", "k", "40:1", "v")).isEqualTo("+SAVED\r\n");
    assertThat(client.call("METER.RESET", "k", "40")).isEqualTo("+OK\r\n");
    assertThat(client.call("GET", "k")).isEqualTo("$1\r\nv\r\n");
    assertThat(client.call("METER.DELETE", "k", "40:7")).isEqualTo("+SAVED\r\n");
    assertThat(client.call("METER.VERSION", "k")).isEqualTo("$12\r\n40:7:deleted\r\n");
  }

  @Test
  void staleWritesOfOnePacketShareOneReadWithoutValues() {
    client.call("METER.MPUT", "a", "40:1", "v".repeat(60_000), "b", "50:2", "v");

    client.send(
        (encode("METER.PUT", "a", "9", "v") + encode("METER.PUT", "b", "9", "v")).repeat(200));
    backend.pendingRequests.removeFirst().run();
    assertThat(backend.pendingRequests).hasSize(1);
    client.send("METER.PUT c 1 v\r\n");
    backend.pendingRequests.removeLast().run();
    assertThat(client.receive()).as("the later write's reply waits").isEmpty();

    assertThat(client.receiveAll())
        .isEqualTo(
            (formatStaleError("40:1") + formatStaleError("50:2")).repeat(200) + "+SAVED\r\n");
    assertThat(backend.readValueByteCount).isEqualTo(400);
  }

  @Test
  void aStaleRecordOfABatchNeedsNoRead() {
    client.call("METER.RESET", "k", "40");

    client.send("METER.PUT j 1 v\r\nMETER.MPUT k 1 v\r\n");
    backend.pendingRequests.removeFirst().run();

    assertThat(client.receive()).isEqualTo("+SAVED\r\n*1\r\n+STALE_GENERATION\r\n");
  }

  @Test
  void namesNoVersionIfTheReadFindsNoHigherGeneration() {
    client.call("METER.RESET", "k", "40");

    client.send("METER.PUT k 1 v\r\n");
    backend.pendingRequests.removeFirst().run();
    backend.versionsByKey.clear();

    assertThat(client.receiveAll()).isEqualTo(STALE_ERROR + "\r\n");
  }

  @Test
  void aRefusedGenerationFailsOnlyItsCommand() {
    String generation = "1900000000000";
    String cause = "one day ahead";
    String version = generation + ":1";
    String validPut = encode("METER.PUT", "valid", "31:1", "v");

    client.send(
        String.join(
            validPut,
            "",
            encode("METER.PUT", "k", version, "v"),
            encode("METER.MPUT", "j", "1", "v", "k", version, "v"),
            encode("METER.DELETE", "k", version),
            encode("METER.RESET", "k", generation)));

    assertThat(client.receiveAll()).matches("(\\+SAVED\r\n-ERR [^\r]*" + cause + "[^\r]*\r\n){4}");
    assertThat(backend.versionsByKey).containsOnlyKeys("valid");
  }

  @Test
  void listingsShowVersionsOnlyOnRequest() {
    client.call("METER.PUT", "k", "40:5", "v");

    assertThat(client.call("METER.SCAN", "0")).endsWith(encode("k", "5", "v"));
    assertThat(client.call("METER.SCAN", "0", "versions")).endsWith(encode("k", "40:5", "v"));
    assertThat(client.call("METER.SILENT", "0", "0", "VERSIONS"))
        .endsWith(encode("k", "40:5", "0"));
    assertThat(client.call("METER.LOCATE", "k", "VERSIONS"))
        .isEqualTo(
            "*3\r\n" + encode("a", "40:7") + encode("b", "0:none") + encode("c", "UNREACHABLE"));
    assertThat(client.call("METER.LOCATE", "k", "j")).startsWith("-ERR syntax error");
  }

  @Test
  void readOfSeveralKeysDoesNotTakeACutoffForKeys() {
    client.call("METER.PUT", "k", "1", "live");

    assertThat(client.call("METER.MGET", "k", "CUTOFF", "1700000000")).startsWith("-ERR");
    assertThat(client.call("MGET", "cutoff", "1700000000", "k")).startsWith("-ERR");
    assertThat(client.call("MGET", "k", "CUTOFF", "2027-01-10T00:00Z")).startsWith("-ERR");
    assertThat(client.call("MGET", "cutoff", "k")).isEqualTo("*2\r\n$-1\r\n$4\r\nlive\r\n");
  }
}
