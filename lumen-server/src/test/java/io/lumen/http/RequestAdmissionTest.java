package io.lumen.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestAdmissionTest {
  private static final String SCAN = "GET /v1/meters HTTP/1.1\r\n\r\n";
  private static final String BATCH_READ =
      HttpFixture.encodePost("batchGet", "{\"keys\":[" + "\"k\",".repeat(999) + "\"k\"]}");

  private final HttpFixture fixture = new HttpFixture();
  private final HttpFixture.Client client = fixture.connect();
  private List<Runnable> stalledReads = List.of();

  @BeforeEach
  void fillReadQuotaAndSendBatch() {
    fixture.connect().send(SCAN);
    stalledReads = List.copyOf(fixture.backend.pendingRequests);
    fixture.backend.pendingRequests.clear();
    client.send(BATCH_READ);
    fixture.scheduler.advanceTime(SECONDS.toNanos(3));
    assertThat(client.receiveAll()).isEmpty();
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
    assertThat(fixture.uncaughtExceptions).isEmpty();
  }

  @Test
  void refusesARequestAfterFourSecondsAndServesTheNext() {
    fixture.scheduler.advanceTime(SECONDS.toNanos(1));

    assertThat(client.receiveAll()).startsWith("HTTP/1.1 429").contains("OVERLOADED");
    assertThat(fixture.backend.refusedRecordCount).isEqualTo(1000);
    stalledReads.forEach(Runnable::run);
    client.send(BATCH_READ);
    assertThat(client.receiveAll()).startsWith("HTTP/1.1 200");
    assertThat(fixture.backend.lastWaitedNanos).isZero();
  }

  @Test
  void admittedRequestKeepsOnlyTheRestOfItsTimeout() {
    stalledReads.forEach(Runnable::run);
    fixture.connect().receiveAll();

    assertThat(client.receiveAll()).startsWith("HTTP/1.1 200");
    assertThat(fixture.backend.lastWaitedNanos).isEqualTo(SECONDS.toNanos(3));
  }
}
