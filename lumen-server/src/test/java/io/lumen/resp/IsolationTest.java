package io.lumen.resp;

import static io.lumen.resp.RespFixture.encode;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.resp.RespFixture.Client;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that do not end leave memory for others. A hash tag selects the replica set. */
class IsolationTest {
  private static final String LARGE_VALUE = "v".repeat(60_000);
  private static final String RECORD = encode("k", "1", LARGE_VALUE).substring("*3\r\n".length());

  private final RespFixture fixture = new RespFixture(Authenticator.OPEN, 32 << 20);
  private final List<Runnable> pending = fixture.backend.pendingRequests;

  private List<Client> sendFromEach(int clientCount, String requests) {
    List<Client> clients = Stream.generate(fixture::connect).limit(clientCount).toList();
    clients.forEach(client -> client.send(requests));
    return clients;
  }

  /** The requests that are pending at the call never end. */
  private void assertPipelineIsAnswered(String request, String expectedReply) {
    fixture.scheduler.runTasks();
    pending.clear();
    Client client = fixture.connect();

    client.send(request.repeat(3));

    assertThat(client.receiveAll()).isEqualTo(expectedReply.repeat(3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET stalled", "MGET {s}1 {s}2 {s}3 {s}4", "MGET {h}1 {s}2 {s}3 {s}4"})
  void readsOfAStalledSetDelayNoOtherSet(String stalledRead) {
    sendFromEach(600, stalledRead + "\r\n");

    assertPipelineIsAnswered("GET healthy\r\nEXISTS {h}1 {h}2 {h}3 {h}4\r\n", "$-1\r\n:0\r\n");
  }

  @Test
  void writesOfAStalledSetDelayNoOtherSet() {
    sendFromEach(150, encode("METER.PUT", "stalled", "1", LARGE_VALUE));

    assertPipelineIsAnswered(encode("METER.PUT", "healthy", "1", LARGE_VALUE), "+SAVED\r\n");
  }

  @Test
  void readsWhoseRepliesWaitForStalledWritesDelayNoOtherReader() {
    List<Client> clients = sendFromEach(200, "METER.PUT {k}0 1 v\r\n");
    pending.clear();
    for (Client client : clients) {
      client.send("GET {k}1\r\n".repeat(10));
      assertThat(client.receiveAll()).isEmpty();
    }

    assertPipelineIsAnswered("EXISTS {k}1 {k}2 {k}3 {k}4\r\n", ":0\r\n");
  }

  @Test
  void aBurstOfLoneReadsIsChargedNoSocketBuffers() {
    List<Client> clients = sendFromEach(2_000, "GET key\r\n");

    assertThat(clients).allSatisfy(client -> assertThat(client.receiveAll()).isEqualTo("$-1\r\n"));
  }

  @Test
  void inputOfStalledPipelinesDelaysNoSplitCommand() {
    String requests = encode("METER.PUT", "stalled", "1", LARGE_VALUE);
    sendFromEach(300, requests);
    Client exempt = fixture.connect();
    exempt.send(requests.substring(0, 100));
    fixture.scheduler.runTasks();
    exempt.send(requests.substring(100));
    Client client = fixture.connect();

    client.send("GET hea");
    client.receive();

    assertThat(client.config().isAutoRead()).isTrue();
  }

  private Client startUpload(int recordCount) {
    Client client = fixture.connect();
    client.send("*%d\r\n$10\r\nMETER.MPUT\r\n".formatted(1 + 3 * 250) + RECORD.repeat(recordCount));
    client.receive();
    return client;
  }

  /** The second upload fills the pool for large input, and gets its exemption. */
  private List<Client> fillInputPool() {
    return List.of(startUpload(200), startUpload(200));
  }

  private void advanceSeconds(int secondCount) {
    for (int step = 0; step < 4 * secondCount; step++) {
      fixture.scheduler.advanceTime(TimeUnit.MILLISECONDS.toNanos(250));
    }
  }

  @Test
  void stalledUploadsAreEvictedOnlyWhileAnotherRequestWaits() {
    List<Client> stalled = fillInputPool();
    advanceSeconds(5);
    assertThat(stalled).allMatch(client -> client.receive().isEmpty() && client.isOpen());
    Client blocked = startUpload(10);
    assertThat(blocked.config().isAutoRead()).isFalse();

    advanceSeconds(3);

    assertThat(stalled).allMatch(client -> client.receive().contains("stayed incomplete"));
    assertThat(stalled).noneMatch(Client::isOpen);
    assertThat(blocked.config().isAutoRead()).isTrue();
    blocked.send(RECORD.repeat(240));
    assertThat(blocked.receiveAll()).isEqualTo("*250\r\n" + "+SAVED\r\n".repeat(250));
  }

  /** A METER.MPUT whose client sends only while the node reads. */
  private final class Upload {
    private static final int CHUNK_BYTES = 16 << 10;

    final Client client = fixture.connect();
    private final String request;
    private int sentBytes;

    Upload(String key, int recordCount) {
      this(key, key, recordCount);
    }

    Upload(String firstHalfKey, String secondHalfKey, int recordCount) {
      request =
          "*%d\r\n$10\r\nMETER.MPUT\r\n".formatted(1 + 3 * recordCount)
              + encodeRecord(firstHalfKey).repeat(recordCount / 2)
              + encodeRecord(secondHalfKey).repeat(recordCount - recordCount / 2);
    }

    private static String encodeRecord(String key) {
      return encode(key, "1", LARGE_VALUE).substring("*3\r\n".length());
    }

    void sendBytes(int maxBytes) {
      int endOffset = (int) Math.min(request.length(), (long) sentBytes + maxBytes);
      while (sentBytes < endOffset && client.config().isAutoRead()) {
        int startOffset = sentBytes;
        sentBytes = Math.min(endOffset, startOffset + CHUNK_BYTES);
        client.send(request.substring(startOffset, sentBytes));
        fixture.scheduler.runTasks();
      }
    }

    boolean isSent() {
      return sentBytes == request.length();
    }
  }

  private void runUploads(List<Upload> uploads, int bytesPerTick, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      uploads.forEach(upload -> upload.sendBytes(bytesPerTick));
      fixture.scheduler.advanceTime(TimeUnit.MILLISECONDS.toNanos(250));
      assertThat(fixture.service.gateway.getBufferedByteCount())
          .isLessThan(fixture.service.gateway.getLimits().getMaxInputBytes());
    }
  }

  @ParameterizedTest(name = "uploadCount={0}")
  @ValueSource(ints = {8, 40})
  void slowUploadsDelayNoFastBatch(int uploadCount) {
    int slowBytesPerTick = 16 << 10;
    int initialBytes = (32 << 20) / uploadCount;
    int recordCount = (initialBytes + (3 << 20)) / LARGE_VALUE.length();
    List<Upload> uploads =
        Stream.generate(() -> new Upload("k", recordCount)).limit(uploadCount).toList();
    runUploads(uploads, initialBytes, 1);
    runUploads(uploads, slowBytesPerTick, 2 * uploadCount);

    for (int batchIndex = 0; batchIndex < 5; batchIndex++) {
      var batch = new Upload("k", 70);
      batch.sendBytes(Integer.MAX_VALUE);

      assertThat(batch.client.receiveAll()).isEqualTo("*70\r\n" + "+SAVED\r\n".repeat(70));
      runUploads(uploads, slowBytesPerTick, 1);
    }
    assertThat(uploads).allMatch(it -> it.client.isOpen() && it.client.receive().isEmpty());
  }

  @ParameterizedTest(name = "senderCount={0}, recordCount={1}, firstHalfKey={2}")
  @CsvSource({"4, 200, stalled", "100, 12, stalled", "100, 12, other"})
  void requestsForAStalledSetBlockNoLargeBatch(
      int senderCount, int recordCount, String firstHalfKey) {
    List<Upload> uploads =
        Stream.generate(() -> new Upload(firstHalfKey, "stalled", recordCount))
            .limit(senderCount)
            .toList();
    runUploads(uploads, Integer.MAX_VALUE, 2 * senderCount);
    var batch = new Upload("healthy", 20);

    runUploads(List.of(batch), Integer.MAX_VALUE, 16);

    assertThat(batch.client.isOpen()).isTrue();
    assertThat(batch.isSent()).as("the batch is read").isTrue();
  }

  /** The replica set answers after the senders are blocked. */
  @Test
  void requestsForASetThatAnswersBlockNoLargeBatch() {
    List<Upload> uploads = Stream.generate(() -> new Upload("stalled", 12)).limit(100).toList();
    runUploads(uploads, Integer.MAX_VALUE, 200);
    var batch = new Upload("healthy", 20);
    var reply = new StringBuilder();

    for (int tick = 0; tick < 16; tick++) {
      runUploads(List.of(batch), Integer.MAX_VALUE, 1);
      do {
        reply.append(batch.client.receiveAll());
        uploads.forEach(upload -> upload.client.receive());
        uploads.forEach(upload -> upload.sendBytes(Integer.MAX_VALUE));
        batch.sendBytes(Integer.MAX_VALUE);
      } while (!pending.isEmpty());
    }

    assertThat(reply).hasToString("*20\r\n" + "+SAVED\r\n".repeat(20));
  }

  @Test
  void uploadsThatProgressOrWaitForTheNodeAreNotEvicted() {
    List<Client> progressing = fillInputPool();
    Client blocked = startUpload(10);

    for (int second = 0; second < 10; second++) {
      progressing.forEach(client -> client.send(RECORD));
      advanceSeconds(1);
    }

    assertThat(progressing).allMatch(client -> client.receive().isEmpty() && client.isOpen());
    assertThat(blocked.receive()).isEmpty();
    assertThat(blocked.isOpen()).isTrue();
  }

  @Test
  void aReplyThatTheNodeDefersEvictsNoClient() {
    List<Client> progressing = fillInputPool();
    startUpload(10);
    Client client = fixture.connect();
    client.send("GET healthy\r\nMETER.PUT stalled 1 v\r\nPING\r\n");
    pending.removeLast().run();
    assertThat(client.receive()).isEmpty();

    for (int second = 0; second < 4; second++) {
      progressing.forEach(upload -> upload.send(RECORD));
      advanceSeconds(1);
    }

    assertThat(client.receiveAll()).isEqualTo("$-1\r\n+SAVED\r\n+PONG\r\n");
  }
}
