package io.lumen.resp;

import static io.lumen.resp.RespFixture.encode;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.gateway.RecordGateway;
import io.lumen.resp.RespFixture.Client;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** More concurrent uploads than the input quota can hold. */
class UploadBurstTest {
  private static final int QUOTA_BYTES = 8 << 20;
  private static final int READ_BYTES = 4 << 10;

  private final RespFixture fixture = new RespFixture(Authenticator.OPEN, QUOTA_BYTES);
  private final RecordGateway gateway = fixture.service.gateway;
  private long maxBufferedBytes;

  /** A client that sends only while the node reads. */
  private final class Upload {
    final Client client = fixture.connect();
    final StringBuilder reply = new StringBuilder();
    private final String request;
    private int sentBytes;

    Upload(String request) {
      this.request = request;
    }

    void sendBytes(int maxBytes) {
      int endOffset = Math.min(request.length(), sentBytes + maxBytes);
      while (sentBytes < endOffset && client.config().isAutoRead()) {
        int startOffset = sentBytes;
        sentBytes = Math.min(endOffset, startOffset + READ_BYTES);
        client.send(request.substring(startOffset, sentBytes));
        fixture.scheduler.runTasks();
        maxBufferedBytes = Math.max(maxBufferedBytes, gateway.getBufferedByteCount());
      }
      reply.append(client.receiveAll());
    }
  }

  /** Leading records with empty values make the node underestimate the request's size. */
  private static String encodeBatch(int emptyRecordCount, int largeRecordCount) {
    int headerLength = "*3\r\n".length();
    return "*%d\r\n$10\r\nMETER.MPUT\r\n".formatted(1 + 3 * (emptyRecordCount + largeRecordCount))
        + encode("e", "1", "").substring(headerLength).repeat(emptyRecordCount)
        + encode("k", "1", "v".repeat(60_000)).substring(headerLength).repeat(largeRecordCount);
  }

  private List<Upload> createUploads(int uploadCount, String request) {
    return Stream.generate(() -> new Upload(request)).limit(uploadCount).toList();
  }

  private void runUploads(List<Upload> uploads, int bytesPerTick, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      uploads.forEach(upload -> upload.sendBytes(bytesPerTick));
      fixture.scheduler.advanceTime(TimeUnit.MILLISECONDS.toNanos(250));
    }
  }

  @ParameterizedTest(name = "emptyRecordCount={0}")
  @CsvSource({"0", "300"})
  void aBurstOfBatchesCompletesWithinTwiceTheQuota(int emptyRecordCount) {
    List<Upload> uploads = createUploads(200, encodeBatch(emptyRecordCount, 5));
    runUploads(uploads, READ_BYTES, 1);

    for (int round = 0; round < 2_000; round++) {
      uploads.forEach(upload -> upload.sendBytes(64 << 10));
    }

    assertThat(maxBufferedBytes).isLessThan(2L * QUOTA_BYTES);
    assertThat(uploads).allMatch(upload -> upload.reply.toString().endsWith("+SAVED\r\n"));
    assertThat(gateway.getBufferedByteCount()).isZero();
  }

  @Test
  void slowUploadsDelayNoSmallRequest() {
    runUploads(createUploads(100, encodeBatch(0, 100)), READ_BYTES, 20);
    var small = new Upload(encodeBatch(0, 1));

    small.sendBytes(1 << 20);

    assertThat(small.reply).hasToString("*1\r\n+SAVED\r\n");
  }

  @Test
  void underestimatedSlowUploadsAreCancelledForASmallRequest() {
    List<Upload> uploads = createUploads(60, encodeBatch(300, 100));
    runUploads(uploads, READ_BYTES, 60);
    var small = new Upload(encodeBatch(0, 1));

    runUploads(Stream.concat(uploads.stream(), Stream.of(small)).toList(), READ_BYTES, 1_000);

    assertThat(small.reply).hasToString("*1\r\n+SAVED\r\n");
  }

  /** Each batch needs over 0.5 s, so the waiting ones get trials and are queued again. */
  @Test
  void stalledUploadsDoNotDelayBatchesOneAfterAnother() {
    int stalledOffset = 100_000;
    List<Upload> batches = createUploads(4, encodeBatch(0, 100));
    runUploads(batches, 2 << 20, 1);
    List<Upload> stalled = createUploads(20, encodeBatch(0, 50));

    for (int tick = 0; tick < 32; tick++) {
      stalled.forEach(upload -> upload.sendBytes(stalledOffset - upload.sentBytes));
      runUploads(batches, 1 << 20, 1);
    }

    assertThat(batches).allMatch(upload -> upload.reply.toString().endsWith("+SAVED\r\n"));
    assertThat(maxBufferedBytes).isLessThan(gateway.getLimits().getMaxInputBytes());
  }

  /** Expected to fail: a known issue of the manual. Each later upload has a trial of two ticks. */
  @ParameterizedTest(name = "earlierCount={0}, laterCount={1}")
  @CsvSource({"20, 20, false", "20, 0, true", "0, 20, true"})
  void stalledUploadsBeforeAndAfterABatchDelayIt(
      int earlierCount, int laterCount, boolean isAnswered) {
    gateway.openAccount(new EmbeddedChannel(), () -> {}).setInputBytes(QUOTA_BYTES);
    String request = encodeBatch(0, 10);
    var batch = new Upload(request);
    runUploads(createUploads(earlierCount, request), READ_BYTES, 1);
    batch.sendBytes(READ_BYTES);
    runUploads(createUploads(laterCount, request), READ_BYTES, 1);

    runUploads(List.of(batch), 1 << 20, 32);

    assertThat(batch.client.isOpen()).isTrue();
    assertThat(batch.reply.toString().endsWith("+SAVED\r\n")).isEqualTo(isAnswered);
  }

  /** Expected to fail: a known issue of the manual. The control has no slow uploads. */
  @ParameterizedTest(name = "slowUploadCount={0}, recordCount={1}, bytesPerTick={2}")
  @CsvSource({
    "4, 100, 8000000, false",
    "0, 100, 8000000, true",
    "4, 10, 64000, false",
    "0, 10, 64000, true"
  })
  void slowUploadsDelayASlowOrVeryLargeBatch(
      int slowUploadCount, int recordCount, int bytesPerTick, boolean isAnswered) {
    List<Upload> uploads = createUploads(slowUploadCount, encodeBatch(0, 100));
    runUploads(uploads, 2 << 20, 1);
    var batch = new Upload(encodeBatch(0, recordCount));

    for (int tick = 0; tick < 40; tick++) {
      batch.sendBytes(bytesPerTick);
      runUploads(uploads, READ_BYTES, 1);
    }

    assertThat(batch.client.isOpen()).isTrue();
    assertThat(batch.reply.toString().endsWith("+SAVED\r\n")).isEqualTo(isAnswered);
  }

  /**
   * Each client sends its next batch when it has a reply. A batch takes about 4 ticks to upload,
   * and waits for at most one of each other client.
   */
  @Test
  void laterBatchesStarveNoClient() {
    int clientCount = 30;
    String request = encodeBatch(0, 17);
    List<Upload> uploads = new ArrayList<>(createUploads(clientCount, request));
    int[] startTicks = new int[clientCount];
    int maxLatencyTicks = 0;
    for (int tick = 0; tick < 200; tick++) {
      runUploads(uploads, 250_000, 1);
      for (int index = 0; index < clientCount; index++) {
        Upload upload = uploads.get(index);
        assertThat(upload.client.isOpen()).isTrue();
        maxLatencyTicks = Math.max(maxLatencyTicks, tick - startTicks[index]);
        if (upload.reply.toString().endsWith("+SAVED\r\n")) {
          uploads.set(index, new Upload(request));
          startTicks[index] = tick;
        }
      }
    }

    assertThat(maxLatencyTicks).isLessThan(4 * clientCount);
  }

  @Test
  void failedTrialsLeaveTheReserveToAFastBatch() {
    List<Upload> uploads = createUploads(100, encodeBatch(0, 250));
    runUploads(uploads, 64 << 10, 150);
    var batch = new Upload(encodeBatch(0, 10));

    runUploads(Stream.concat(uploads.stream(), Stream.of(batch)).toList(), READ_BYTES, 1);
    runUploads(List.of(batch), 1 << 20, 3);

    assertThat(batch.reply).hasToString("*10\r\n" + "+SAVED\r\n".repeat(10));
    assertThat(uploads)
        .anyMatch(upload -> upload.client.isOpen())
        .allMatch(it -> it.client.isOpen() || it.reply.toString().contains("stayed incomplete"));
  }
}
