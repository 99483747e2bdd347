package io.lumen.resp;

import static io.lumen.resp.RespFixture.encode;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.access.Authentication;
import io.lumen.protocol.Role;
import io.lumen.resp.RespFixture.Client;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandsTest {
  private final RespFixture fixture = new RespFixture();
  private final Client client = fixture.connect();

  @Test
  void sendsTheRepliesToOnePacketTogether() {
    client.send("GET a\r\nMETER.PUT b 1 v\r\n");
    client.send("GET c\r\n");

    fixture.backend.pendingRequests.removeFirst().run();
    assertThat(client.receive()).isEmpty();
    fixture.backend.pendingRequests.removeFirst().run();
    assertThat(client.receive()).isEqualTo("$-1\r\n+SAVED\r\n");
  }

  @Test
  void reportsEachWriteOutcome() {
    assertThat(client.call("meter.put", "k", "2", "a")).isEqualTo("+SAVED\r\n");
    assertThat(client.call("METER.PUT", "k", "1", "a")).isEqualTo("+SUPERSEDED\r\n");
    assertThat(client.call("METER.PUT", "k", "2", "b")).startsWith("-CONFLICT ");
    assertThat(client.call("METER.MPUT", "k", "2", "b", "unavailable", "1", "", "j", "0", ""))
        .isEqualTo("*3\r\n+CONFLICT\r\n+UNAVAILABLE\r\n+SAVED\r\n");
  }

  @Test
  void encodesReadsInBothProtocolVersions() {
    client.call("METER.PUT", "k", "9223372036854775807", "\r\n\0");
    String reading = "*2\r\n$19\r\n9223372036854775807\r\n$3\r\n\r\n\0\r\n";

    assertThat(client.call("METER.MGET", "k", "x")).isEqualTo("*2\r\n" + reading + "*-1\r\n");
    assertThat(client.call("MGET", "k", "x")).isEqualTo("*2\r\n$3\r\n\r\n\0\r\n$-1\r\n");
    assertThat(client.call("EXISTS", "k", "x", "k")).isEqualTo(":2\r\n");
    assertThat(client.call("HELLO", "3")).startsWith("%7\r\n").contains("proto\r\n:3\r\n");
    assertThat(client.call("METER.GET", "k")).isEqualTo(reading);
    assertThat(client.call("METER.GET", "x")).isEqualTo("_\r\n");
    assertThat(client.call("GET", "x")).isEqualTo("_\r\n");
    assertThat(client.call("HELLO", "4")).startsWith("-NOPROTO");
  }

  @Test
  void failsOnlyTheReadsOfAnUnavailableKey() {
    client.send(encode("GET", "x") + encode("MGET", "x", "unavailable") + encode("GET", "y"));

    assertThat(client.receiveAll()).matches("\\$-1\r\n-UNAVAILABLE [^\r]*\r\n\\$-1\r\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "-1",
        "1.5",
        "9223372036854775808",
        "18446744073709551617",
        "1e3",
        ":1",
        "1:",
        "1:2:3",
        "-1:2",
        "1:-2",
        "40:none",
        "40:1:deleted",
        "8796093022208:1"
      })
  void rejectsWholeBatchWithInvalidVersion(String sequence) {
    assertThat(client.call("METER.MPUT", "a", "1", "v", "b", sequence, "v"))
        .startsWith("-ERR version must be SEQUENCE or GENERATION:SEQUENCE")
        .contains("'" + sequence + "'");
    assertThat(fixture.backend.readingsByKey).isEmpty();
  }

  @Test
  void invalidDeleteWaitsForTheRepliesOfEarlierDeletes() {
    client.call("METER.MPUT", "retired", "5", "v", "active", "9", "v");
    client.send(
        "METER.DELETE retired 5\r\nMETER.DELETE active 5\r\nMETER.DELETE x 5.0\r\nPING\r\n");

    assertThat(client.receiveAll())
        .matches("\\+SAVED\r\n\\+SUPERSEDED\r\n-ERR version must[^\r]*\r\n\\+PONG\r\n");
  }

  @Test
  void rejectsDeleteAndResetThatLackAnArgument() {
    client.call("METER.PUT", "k", "5", "v");

    assertThat(client.call("METER.DELETE", "k"))
        .contains("send METER.DELETE key [generation:]sequence");
    assertThat(client.call("METER.RESET", "k")).contains("send METER.RESET key generation");
    assertThat(client.call("METER.VERSION", "k")).isEqualTo("$3\r\n0:5\r\n");
    assertThat(client.call("METER.VERSION", "unavailable")).startsWith("-UNAVAILABLE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "0", "31", "0:9000", "32:5", "0:none", "0:9:deleted", "8796093022208"})
  void rejectsResetWithInvalidGeneration(String generation) {
    assertThat(client.call("METER.RESET", "k", generation))
        .startsWith("-ERR ")
        .contains(generation, "send METER.RESET key generation");
    assertThat(fixture.backend.versionsByKey).isEmpty();
  }

  @Test
  void scansAndLocates() {
    client.call("METER.MPUT", "a1", "5", "v", "b1", "6", "w");

    assertThat(client.call("SCAN", "0", "match", "a*", "COUNT", "9"))
        .isEqualTo("*2\r\n$1\r\n0\r\n" + encode("a1"));
    assertThat(client.call("SCAN", "0", "MATCH", "a*", "MATCH", "b*"))
        .isEqualTo("*2\r\n$1\r\n0\r\n" + encode("b1"));
    assertThat(client.call("METER.SCAN", "0", "PARTITIONS", "0", "16383"))
        .isEqualTo("*2\r\n$1\r\n0\r\n*2\r\n" + encode("a1", "5", "v") + encode("b1", "6", "w"));
    assertThat(client.call("METER.SCAN", "0", "PARTITIONS", "0")).contains("last partition");
    assertThat(client.call("METER.LOCATE", "a1"))
        .isEqualTo(
            "*3\r\n" + encode("a", "7") + "*2\r\n$1\r\nb\r\n$-1\r\n" + encode("c", "UNREACHABLE"));
  }

  @Test
  void appliesNothingInsideATransaction() {
    assertThat(client.call("SET", "k", "v")).startsWith("-ERR").contains("METER.PUT");
    assertThat(client.call("MULTI")).startsWith("-ERR");
    assertThat(client.call("METER.PUT", "k", "1", "v")).startsWith("-ERR MULTI");
    assertThat(client.call("EXEC")).startsWith("-EXECABORT");
    assertThat(client.call("GET", "k")).isEqualTo("$-1\r\n");
  }

  @Test
  void keepsClientTextOnOneErrorLine() {
    assertThat(client.call("x\r\n+SAVED"))
        .matches("-ERR unknown command 'x  \\+SAVED'[^\r\n]*\r\n");
  }

  @Test
  void splitsInlineCommands() {
    client.send("\r\nMETER.PUT 'it\\'s' 1 \"a b\\x41\\n\"\nget it's\r\n");

    assertThat(client.receiveAll()).isEqualTo("+SAVED\r\n$5\r\na bA\n\r\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST / HTTP/1.1\r\n", "PUT / HTTP/1.1\r\nhost: x\r\n", "\u0016\u0003\n"})
  void appliesNothingThatABrowserSends(String prefix) {
    client.send(prefix + "\r\nMETER.PUT k 1 v\r\n");

    assertThat(client.receiveAll()).contains("Protocol error");
    assertThat(client.isOpen()).isFalse();
    assertThat(fixture.backend.readingsByKey).isEmpty();
  }

  @Test
  void answersEarlierCommandsBeforeClosing() {
    client.send("METER.PUT k 1 v\r\nQUIT\r\nMETER.PUT k 2 v\r\n");
    assertThat(client.receiveAll()).isEqualTo("+SAVED\r\n+OK\r\n");
    assertThat(client.isOpen()).isFalse();

    Client halfClosed = fixture.connect();
    halfClosed.send("GET k\r\n");
    halfClosed.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    assertThat(halfClosed.receiveAll()).isEqualTo("$1\r\nv\r\n");
    assertThat(halfClosed.isOpen()).isFalse();
  }

  /** Spring Boot's health indicator requires the field. */
  @Test
  void infoHasARedisVersion() {
    assertThat(new RespFixture().connect().call("INFO", "server"))
        .containsPattern("\r\nredis_version:\\d+\\.\\d+\\.\\d+\r\n");
  }

  @Test
  void checksTheRoleOfEveryCommand() {
    Authenticator authenticator =
        (_, _, token) -> Authentication.forRole("reader".equals(token) ? Role.READ : Role.NONE);
    Client guarded = new RespFixture(authenticator, 1 << 20).connect();

    for (Command command : Command.values()) {
      if (command != Command.HELLO && command != Command.AUTH && command != Command.QUIT) {
        assertThat(guarded.call(command.wireName, "k", "1", "v")).startsWith("-NOAUTH");
      }
    }
    assertThat(guarded.call("HELLO", "3")).startsWith("-NOAUTH");
    assertThat(guarded.call("AUTH", "wrong")).startsWith("-WRONGPASS");
    assertThat(guarded.call("HELLO", "3", "AUTH", "default", "reader")).startsWith("%7");
    assertThat(guarded.call("GET", "k")).isEqualTo("_\r\n");
    assertThat(guarded.call("METER.PUT", "k", "1", "v")).startsWith("-NOPERM");
    assertThat(guarded.call("METER.DELETE", "k", "1")).startsWith("-NOPERM");
    assertThat(guarded.call("METER.RESET", "k", "1000")).startsWith("-NOPERM");
  }
}
