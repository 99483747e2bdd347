package io.lumen.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.KeyVersion;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionRequestsTest {
  @AutoClose private final HttpFixture fixture = new HttpFixture();
  private final HttpFixture.Client client = fixture.connect();

  @AfterEach
  void checkNoUncaughtException() {
    assertThat(fixture.uncaughtExceptions).isEmpty();
  }

  private String sendRequest(String method, String suffix, String header) {
    client.send("%s /v1/meters%s HTTP/1.1\r\n%s\r\n\r\n".formatted(method, suffix, header));
    return client.receiveAll();
  }

  /** Single quotes in {@code records} stand for double quotes. */
  private String putBatch(String records) {
    client.send(
        HttpFixture.encodePost("batchPut", "{\"records\":[" + records.replace('\'', '"') + "]}"));
    return client.receiveAll();
  }

  @Test
  void refusesAnOldReadingThatIsResentAfterASwap() {
    sendRequest("PUT", "/k", "Lumen-Sequence: 9000");
    assertThat(sendRequest("PUT", "/k", "Lumen-Sequence: 1700000000000:1")).endsWith("\"SAVED\"}");

    assertThat(
            new String[] {
              sendRequest("PUT", "/k", "Lumen-Sequence: 9000"),
              sendRequest("DELETE", "/k", "Lumen-Sequence: 9000"),
              sendRequest("POST", "/k:reset", "Lumen-Generation: 1600000000000")
            })
        .allSatisfy(
            response ->
                assertThat(response)
                    .startsWith("HTTP/1.1 409")
                    .contains(
                        "Lumen-Version: 1700000000000:1\r\n", "\"outcome\":\"STALE_GENERATION\"")
                    .endsWith("its version is 1700000000000:1\"}"));
    assertThat(putBatch("{'key':'k','sequence':9001,'value':''}"))
        .endsWith("{\"outcomes\":[\"STALE_GENERATION\"]}");
    assertThat(sendRequest("GET", "/k", "Accept: */*"))
        .contains("Lumen-Sequence: 1\r\n", "Lumen-Version: 1700000000000:1\r\n");
  }

  @Test
  void passesTheTimeOfEachReading() {
    sendRequest("PUT", "/k", "Lumen-Sequence: 1\r\nLumen-Time: 1700000000");
    putBatch(
        "{'key':'a','sequence':1,'time':1700000001,'value':''},{'key':'b','sequence':1,'value':''}");

    assertThat(fixture.backend.writerTimes).containsExactly(1700000000L, 1700000001L, 0L);
    assertThat(putBatch("{'key':'c','sequence':1,'time':4000000000,'value':''}"))
        .startsWith("HTTP/1.1 400")
        .contains("records[0]: time must be at most 60 s ahead");
  }

  @Test
  void jsonHasEveryGenerationExceptZero() {
    putBatch(
        "{'key':'a','generation':'40','sequence':1,'value':''},"
            + "{'key':'b','generation':7,'sequence':2,'value':''},"
            + "{'key':'c','generation':0,'sequence':3,'value':''}");

    for (String suffix : new String[] {"", ":silent?seconds=0"}) {
      assertThat(sendRequest("GET", suffix, "Accept: */*").replace('"', '\''))
          .contains(
              "'a','generation':'40','sequence':'1'",
              "'b','generation':'7','sequence':'2'",
              "'c','sequence':'3'");
    }
    assertThat(sendRequest("GET", ":locate?key=a", "Accept: */*"))
        .contains("\"generation\":\"40\",\"sequence\":\"7\"");
  }

  @Test
  void aRepeatedResetKeepsTheReadingOfItsGeneration() {
    assertThat(sendRequest("POST", "/k:reset", "Lumen-Generation: 40")).endsWith("\"SAVED\"}");
    sendRequest("PUT", "/k", "Lumen-Sequence: 40:1");

    assertThat(sendRequest("POST", "/k:reset", "Lumen-Generation: 40")).endsWith("\"SAVED\"}");
    assertThat(fixture.backend.versionsByKey).containsEntry("k", new KeyVersion(40, 1, false));
  }

  @ParameterizedTest
  @CsvSource({
    "POST, /k:reset, Lumen-Version: 0:9000, Lumen-Generation is required",
    "POST, /k:reset, Lumen-Generation: 31, above 31",
    "POST, /k:reset, Lumen-Generation: 1900000000000, one day ahead",
    "PUT, /k, Lumen-Sequence: 1900000000000:1, one day ahead",
    "PUT, /k, 'Lumen-Sequence: 1\r\nLumen-Time: 1700000000000', Unix seconds",
    "DELETE, /k, 'Lumen-Sequence: 1\r\nLumen-Time: 1700000000', only for a reading",
    "PUT, /k, 'Lumen-Sequence: 1\r\nLumen-Generation: 40', only for a reset",
    "POST, /k:reset, 'Lumen-Generation: 1700000000000\r\nLumen-Sequence: 1', only for a PUT",
    "PUT, /k, 'Lumen-Sequence: 1\r\nLumen_Time: 1700000000', not a request header",
    "PUT, /k, 'Lumen-Sequence: 1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nLumen-Time: 1700000000', is a trailer",
    "GET, /k, Lumen-Cutoff: 1700000000, not a request header",
    "DELETE, /k, Lumen-Sequence: 40:none, GENERATION:SEQUENCE"
  })
  void refusesAnInvalidVersion(String method, String suffix, String header, String cause) {
    assertThat(sendRequest(method, suffix, header)).startsWith("HTTP/1.1 400").contains(cause);
    assertThat(fixture.backend.versionsByKey).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1900000000000", "9000000000000", "-1", "null", "'1,\"generation\":1'"})
  void anInvalidGenerationRejectsItsBatchAndNamesItsIndex(String generation) {
    String valid = "{'key':'j','sequence':1,'value':''}";

    assertThat(
            putBatch(
                valid + ",{'key':'k','sequence':1,'value':'','generation':" + generation + "}"))
        .startsWith("HTTP/1.1 400")
        .contains("records[1]: generation");
    assertThat(fixture.backend.versionsByKey).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "'', Lumen-Generation: 1700000000000, the field generation",
    "'', lumen-time: 1700000000, the field time",
    "'', Lumen-Sequence: 1700000000000:1, the field sequence",
    "?dry_run=true, Accept: */*, dry_run"
  })
  void batchRefusesInputThatItWouldIgnore(String query, String header, String cause) {
    String body = "{\"records\":[{\"key\":\"k\",\"sequence\":1,\"value\":\"\"}]}";
    client.send(
        HttpFixture.encodePost("batchPut" + query, body)
            .replace("Content-Length", header + "\r\nContent-Length"));

    assertThat(client.receiveAll()).startsWith("HTTP/1.1 400").contains(cause);
    assertThat(fixture.backend.versionsByKey).isEmpty();
  }

  @Test
  void tokenThatIsRevokedBeforeTheBodyWritesNothing() {
    client.send("PUT /v1/meters/k HTTP/1.1\r\nLumen-Sequence: 1\r\nContent-Length: 1\r\n\r\n");
    fixture.isAuthorized = false;

    client.send("v");

    assertThat(client.receiveAll()).startsWith("HTTP/1.1 401");
    assertThat(fixture.backend.versionsByKey).isEmpty();
  }
}
