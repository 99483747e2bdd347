package io.lumen.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.http.HttpFixture.Client;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("FutureReturnValueIgnored") // An embedded channel closes at once.
class RequestMemoryTest {
  private static final int PADDING_BYTES = 200_000;

  @AutoClose private final HttpFixture fixture = new HttpFixture();

  private Client sendPaddedBatch(String operation) {
    String body =
        operation.equals("batchGet")
            ? "{\"keys\":[\"k\"]}"
            : "{\"records\":[{\"key\":\"k\",\"sequence\":1,\"value\":\"v\"}]}";
    Client client = fixture.connect();
    client.send(HttpFixture.encodePost(operation, body + " ".repeat(PADDING_BYTES)));
    return client;
  }

  private void assertReleased(Client client) {
    client.receiveAll();
    client.receiveAll();
    assertThat(fixture.gateway.getBufferedByteCount()).isZero();
    assertThat(fixture.uncaughtExceptions).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"batchGet", "batchPut"})
  void chargesTheBodyOfAClosedConnectionUntilTheWorkerSkipsIt(String operation) {
    Client client = sendPaddedBatch(operation);

    client.close();

    assertThat(fixture.gateway.getBufferedByteCount()).isGreaterThan(PADDING_BYTES);
    fixture.scheduler.runTasks();
    assertThat(fixture.backend.pendingRequests).isEmpty();
    assertReleased(client);
  }

  @ParameterizedTest
  @ValueSource(strings = {"batchGet", "batchPut"})
  void chargesTheBodyOfAClosedConnectionWhileItsRequestIsInFlight(String operation) {
    Client client = sendPaddedBatch(operation);
    fixture.scheduler.runTasks();

    client.close();

    assertThat(fixture.backend.pendingRequests).hasSize(1);
    assertThat(fixture.gateway.getBufferedByteCount()).isGreaterThan(PADDING_BYTES);
    assertReleased(client);
  }

  @Test
  void aBurstOfLargeBodiesHoldsOneReadEachAndDelaysNoSmallBody() {
    String firstRead =
        HttpFixture.encodePost("batchPut", " ".repeat(PADDING_BYTES)).substring(0, 16 << 10);
    int clientCount = 200;
    Stream.generate(fixture::connect).limit(clientCount).forEach(client -> client.send(firstRead));
    Client small = fixture.connect();

    small.send(HttpFixture.encodePost("batchPut", " ".repeat(50_000)).substring(0, 16 << 10));

    assertThat(fixture.gateway.getBufferedByteCount())
        .isLessThan(HttpFixture.MEMORY_BYTES + (long) clientCount * firstRead.length());
    assertThat(small.config().isAutoRead()).isTrue();
  }

  @Test
  void chargesALargeHeadUntilItsResponse() {
    Client client = fixture.connect();

    client.send("GET /v1/meters/k HTTP/1.1\r\n" + ("a: " + "b".repeat(70) + "\r\n").repeat(100));

    assertThat(fixture.gateway.getBufferedByteCount()).isGreaterThan(12 << 10);
    client.send("\r\n");
    assertReleased(client);
  }

  /** The router's objects for a short record are several times as large as its encoding. */
  @Test
  void chargesTheOverheadOfEachWrittenRecord() {
    String record = "{\"key\":\"k\",\"sequence\":1,\"value\":\"\"}";
    String body = "{\"records\":[" + (record + ",").repeat(9_999) + record + "]}";
    List<Client> clients = Stream.generate(fixture::connect).limit(4).toList();

    for (Client client : clients) {
      client.send(HttpFixture.encodePost("batchPut", body));
      fixture.scheduler.runTasks();
    }

    assertThat(fixture.backend.pendingRequests).hasSize(2);
    assertThat(clients).allMatch(client -> client.receiveAll().startsWith("HTTP/1.1 200"));
  }

  @Test
  void releasesTheBodyOfARequestThatClosesWhileItWaitsForAdmission() {
    String request =
        HttpFixture.encodePost("batchGet", "{\"keys\":[" + "\"k\",".repeat(5000) + "\"k\"]}");
    Client admitted = fixture.connect();
    Client waiting = fixture.connect();
    admitted.send(request);
    waiting.send(request);
    fixture.scheduler.runTasks();

    waiting.close();

    assertThat(fixture.backend.pendingRequests).hasSize(1);
    admitted.receiveAll();
    assertReleased(waiting);
  }

  @ParameterizedTest
  @CsvSource({"100, 404", "101, 431"})
  void limitsTheHeaderFieldsOfEachRequest(int fieldCount, int expectedStatus) {
    Client client = fixture.connect();
    String request = "GET /v1/meters/k HTTP/1.1\r\n%s\r\n";
    client.send(request.formatted("a: b\r\n".repeat(100)));
    client.receiveAll();

    client.send(request.formatted("a: b\r\n".repeat(fieldCount)));

    assertThat(client.receiveAll()).startsWith("HTTP/1.1 " + expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({
    "'{\"keys\":[{\"%s\":1}]}', 1000, Name length",
    "'{\"keys\":[\"%s\"]}', 1000000, String value length",
    "'{\"keys\":[{\"key_base64\":\"%s\"}]}', 1000000, String value length"
  })
  void refusesALongJsonTokenBeforeItIsDecoded(String format, int length, String expectedError) {
    Client client = fixture.connect();

    client.send(HttpFixture.encodePost("batchGet", format.formatted("A".repeat(length))));
    fixture.scheduler.runTasks();

    assertThat(client.receiveAll()).startsWith("HTTP/1.1 400").contains(expectedError);
  }

  @Test
  void batchReadsOfSmallValuesDoNotWaitForEachOther() {
    String request =
        HttpFixture.encodePost("batchGet", "{\"keys\":" + Collections.nCopies(40, "\"k\"") + "}");

    Stream.generate(fixture::connect).limit(20).forEach(client -> client.send(request));
    fixture.scheduler.runTasks();

    assertThat(fixture.backend.pendingRequests).hasSize(20);
  }

  @ParameterizedTest
  @CsvSource({"1023", "1024", "1025", "65536"})
  void valueAboveTheReadLimitIsReturnedWhole(int valueBytes) {
    String value = "v".repeat(valueBytes);
    Client client = fixture.connect();
    client.send(
        "PUT /v1/meters/k HTTP/1.1\r\nLumen-Sequence: 1\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(valueBytes, value));
    client.receiveAll();

    client.send("GET /v1/meters/k HTTP/1.1\r\n\r\n");

    assertThat(client.receiveAll()).endsWith("\r\n" + value);
    assertReleased(client);
  }
}
