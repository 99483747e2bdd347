package io.lumen.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.gateway.AdmissionClock;
import io.lumen.gateway.Failures;
import io.lumen.http.HttpFixture.Client;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpConnectionTest {
  private static final String LARGE_READ =
      HttpFixture.encodePost("batchGet", "{\"keys\":" + Collections.nCopies(5000, "\"k\"") + "}");

  @AutoClose private final HttpFixture fixture = new HttpFixture();

  @Test
  void reportsAnUnexpectedFailureOfARequest() {
    fixture.backend.injectedFailure = new IllegalStateException("injected");
    Client client = fixture.connect();

    client.send("GET /v1/meters/k HTTP/1.1\r\n\r\n");
    client.receiveAll();

    assertThat(fixture.uncaughtExceptions).containsExactly(fixture.backend.injectedFailure);
  }

  /** A worker may end its part of a request after the event loop has stopped. */
  @Test
  void aTaskThatAStoppedExecutorRejectsIsNoFailureOfTheNode() {
    var rejection = new RejectedExecutionException("event executor terminated");
    fixture.backend.injectedFailure = rejection;
    Client client = fixture.connect();

    client.send("GET /v1/meters/k HTTP/1.1\r\n\r\n");
    client.receiveAll();
    Failures.requireSuccess(CompletableFuture.failedFuture(rejection));

    assertThat(fixture.uncaughtExceptions).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "Content-Range: bytes 0-0/9, 400",
    "Content-Encoding: gzip, 415",
    "Transfer-Encoding: gzip, 501",
    "Content-Encoding: Identity, 200"
  })
  void storesNoFragmentAndNoCompressedBytes(String header, int expectedStatus) {
    Client client = fixture.connect();

    client.send(
        "PUT /v1/meters/k HTTP/1.1\r\nLumen-Sequence: 1\r\n"
            + header
            + "\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nv\r\n0\r\n\r\n");

    assertThat(client.receiveAll()).startsWith("HTTP/1.1 " + expectedStatus);
    assertThat(fixture.backend.readingsByKey).hasSize(expectedStatus == 200 ? 1 : 0);
  }

  @Test
  void aStopAnswersOneMoreRequestOfEachConnectionAndClosesIdleOnes() {
    String request = "PUT /v1/meters/%s HTTP/1.1\r\nLumen-Sequence: 1\r\n\r\n";
    Client busy = fixture.connect();
    Client idle = fixture.connect();
    busy.send(request.formatted("started") + request.formatted("pipelined"));

    CompletableFuture<Boolean> ended = fixture.connections.endConnections();
    Client late = fixture.connect();
    late.send(request.formatted("late"));
    fixture.scheduler.advanceTime(TimeUnit.SECONDS.toNanos(1));

    assertThat(idle.isOpen()).isFalse();
    assertThat(ended).isNotDone();
    for (Client client : List.of(busy, late)) {
      assertThat(client.receiveAll())
          .containsOnlyOnce("HTTP/1.1 200")
          .contains("connection: close");
    }
    assertThat(fixture.backend.readingsByKey).containsOnlyKeys("started", "late");
    fixture.scheduler.advanceTime(TimeUnit.SECONDS.toNanos(1));
    assertThat(ended).isDone();
  }

  @Test
  void acceptsATargetInAbsoluteForm() {
    Client client = fixture.connect();

    client.send("PUT HTTP://localhost:7402/v1/meters/a://b HTTP/1.1\r\nLumen-Sequence: 1\r\n\r\n");

    assertThat(client.receiveAll()).startsWith("HTTP/1.1 200");
    assertThat(fixture.backend.readingsByKey).containsOnlyKeys("a://b");
  }

  @Test
  void pausesABurstOfLargeBodiesAndAnswersAll() {
    String record = "{\"key\":\"k\",\"sequence\":1,\"value\":\"%s\"}".formatted("v".repeat(60_000));
    String request =
        HttpFixture.encodePost("batchPut", "{\"records\":" + Collections.nCopies(30, record) + "}");
    List<Client> senders = Stream.generate(fixture::connect).limit(30).toList();
    int[] offsets = new int[senders.size()];
    int successCount = 0;

    for (int round = 0; round < 2_000; round++) {
      for (int index = 0; index < senders.size(); index++) {
        Client sender = senders.get(index);
        int end = Math.min(request.length(), offsets[index] + (32 << 10));
        if (sender.config().isAutoRead() && offsets[index] < end) {
          sender.send(request.substring(offsets[index], end));
          offsets[index] = end;
        }
        successCount += sender.receiveAll().startsWith("HTTP/1.1 200") ? 1 : 0;
      }
      assertThat(fixture.gateway.getBufferedByteCount()).isLessThan(4L * HttpFixture.MEMORY_BYTES);
    }

    assertThat(successCount).isEqualTo(senders.size());
    assertThat(fixture.gateway.getBufferedByteCount()).isZero();
  }

  @Test
  void readsASmallBodyWhileStalledUploadsFillTheQuota() {
    String piece = " ".repeat(32 << 10);
    for (int index = 0; index < 30; index++) {
      Client uploader = fixture.connect();
      uploader.send("POST /v1/meters:batchPut HTTP/1.1\r\nContent-Length: 16000000\r\n\r\n");
      for (int count = 0; count < 100 && uploader.config().isAutoRead(); count++) {
        uploader.send(piece);
        fixture.scheduler.runTasks();
      }
    }
    Client client = fixture.connect();

    client.send(
        "PUT /v1/meters/k HTTP/1.1\r\nLumen-Sequence: 1\r\nContent-Length: 65536\r\n\r\n" + piece);
    fixture.scheduler.runTasks();

    assertThat(client.config().isAutoRead()).isTrue();
    client.send(piece);
    assertThat(client.receiveAll()).startsWith("HTTP/1.1 200");
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // An embedded channel closes at once.
  void keepsAWaitingRequestAndSkipsAnAbandonedOne() {
    List<Client> clients = Stream.generate(fixture::connect).limit(3).toList();
    clients.forEach(client -> client.send(LARGE_READ));

    fixture.scheduler.advanceTime(AdmissionClock.MAX_WAIT_NANOS - 1);
    clients.get(1).close();

    assertThat(fixture.backend.pendingRequests).hasSize(1);
    clients.getFirst().receiveAll();
    assertThat(clients.get(2).receiveAll()).startsWith("HTTP/1.1 200");
  }

  @Test
  void refusesAStalledUploadThatBlocksAnother() {
    String request = HttpFixture.encodePost("batchPut", " ".repeat(HttpFixture.MEMORY_BYTES));
    Client stalled = fixture.connect();
    stalled.send(request.substring(0, request.length() - 1));
    stalled.receiveAll();
    Client blocked = fixture.connect();
    blocked.send(request.substring(0, 256 << 10));
    assertThat(blocked.config().isAutoRead()).isFalse();

    for (int tick = 0; tick < 10; tick++) {
      fixture.scheduler.advanceTime(TimeUnit.MILLISECONDS.toNanos(250));
    }

    assertThat(stalled.receiveAll()).startsWith("HTTP/1.1 408");
    assertThat(blocked.isOpen()).isTrue();
    assertThat(blocked.config().isAutoRead()).isTrue();
  }
}
