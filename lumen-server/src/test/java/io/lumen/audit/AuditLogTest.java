package io.lumen.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lumen.audit.AuditEntry.Event;
import io.lumen.audit.AuditEntry.Origin;
import io.lumen.audit.EntryLimiter.Limit;
import io.lumen.client.RecordList;
import io.lumen.metrics.Metric;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.OutcomeCodes;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Status;
import io.lumen.routing.ForwardedReply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Except where a test starts it, the writer runs only at the end, as with a stalled disk. */
class AuditLogTest {
  private static final KeyVersion DELETION = new KeyVersion(0, 7, true);
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  @TempDir Path directory;
  private Path path;
  private AuditLog log;
  private ConnectionAudit audit;

  @BeforeEach
  void createLog() {
    path = directory.resolve("audit.log");
    log = new AuditLog(new AuditFile(path, 64 << 20, 3), MAX_QUEUED_BYTES);
    audit = new ConnectionAudit(log, "resp", "10.0.0.1", 5000);
  }

  private List<JsonNode> writeAndReadEntries() throws IOException {
    log.startWriter();
    log.close();
    var mapper = new ObjectMapper();
    List<JsonNode> entries = new ArrayList<>();
    for (String line : Files.readAllLines(path)) {
      entries.add(mapper.readTree(line));
    }
    return entries;
  }

  private List<String> writeAndReadResults() throws IOException {
    return writeAndReadEntries().stream()
        .map(
            it ->
                "%s %s %s"
                    .formatted(
                        it.get("action").asText(),
                        it.path("key").asText(),
                        it.get("result").asText()))
        .toList();
  }

  private double getMetric(String name) {
    return log.collectMetrics().stream()
        .filter(metric -> metric.name().equals(name))
        .mapToDouble(metric -> ((Metric.Scalar) metric).value())
        .findFirst()
        .orElseThrow();
  }

  private static long sumCounts(List<JsonNode> entries) {
    return entries.stream().mapToLong(entry -> entry.path("count").asLong(1)).sum();
  }

  @Test
  void keyStaysTextOnOneLineOfPrintableAscii() throws IOException {
    String key = "a\"}\n{\"principal\":\"admin\u001b[2J\u2028\u009bé";
    audit.logTombstone(key.getBytes(UTF_8), DELETION, Outcome.SAVED);
    audit.logTombstone(new byte[] {(byte) 0xFF}, DELETION, Outcome.SAVED);

    List<JsonNode> entries = writeAndReadEntries();

    assertThat(Files.readString(path)).matches("([ -~]+\n){2}");
    assertThat(entries.get(0).get("key").asText()).isEqualTo(key);
    assertThat(entries.get(0).get("address").asText()).isEqualTo("10.0.0.1:5000");
    assertThat(entries.get(1).get("key_base64").asText()).isEqualTo("/w==");
  }

  @Test
  void floodOfFailedLoginsIsCountedAndDisplacesNoOtherEntry() throws IOException {
    for (int index = 0; index < 100_000; index++) {
      new ConnectionAudit(log, "http", "10.1.%d.%d".formatted(index >> 8 & 255, index & 255), 1)
          .logAuthenticationFailure(AuditLog.ANONYMOUS, "INVALID_TOKEN");
    }
    audit.logAuthentication("billing");

    List<JsonNode> entries = writeAndReadEntries();

    assertThat(entries.size()).isLessThan(Limit.REFUSALS.burstCount() + 50);
    assertThat(sumCounts(entries)).isEqualTo(100_001);
    assertThat(entries).anyMatch(entry -> entry.get("principal").asText().equals("billing"));
    assertThat(entries.getLast().get("address").asText()).isEqualTo(EntryLimiter.OTHER_HOSTS);
    assertThat(getMetric("lumen_audit_summarized_entries")).isGreaterThan(99_800);
  }

  @Test
  void endlessFloodWritesOneLineInEachIntervalAndNamesEveryHost() {
    var queue = new EntryQueue(MAX_QUEUED_BYTES);
    var event = new Event("auth", "INVALID_TOKEN", null);
    long dayMillis = Duration.ofDays(1).toMillis();
    List<AuditEntry> lines = new ArrayList<>();
    for (long nowMillis = 0; nowMillis < dayMillis; nowMillis += 250) {
      var origin = new Origin("anonymous", "resp", nowMillis == 600_000 ? "rare" : "busy", 1);
      queue.addEntry(new AuditEntry(0, origin, event, 1), Limit.REFUSALS, nowMillis);
      queue.addSummaries(nowMillis, false);
      lines.addAll(queue.takeEntries());
    }

    assertThat(lines).hasSizeBetween(8_640, 8_640 + Limit.REFUSALS.burstCount());
    assertThat(lines).anyMatch(line -> line.origin().host().equals("rare"));
  }

  @Test
  void bulkDeleteOnAStalledDiskIsCountedAndLeavesMemoryForOtherEntries() throws IOException {
    for (int index = 0; index < 50_000; index++) {
      audit.logTombstone(("key-" + index).getBytes(UTF_8), DELETION, Outcome.SAVED);
    }
    audit.logRequest("remove", "OK", "node-1", true);

    List<JsonNode> entries = writeAndReadEntries();

    assertThat(entries.size()).isLessThan(MAX_QUEUED_BYTES / 200);
    assertThat(sumCounts(entries)).isEqualTo(50_001);
    assertThat(entries)
        .filteredOn(entry -> entry.has("target"))
        .singleElement()
        .matches(entry -> entry.get("address").asText().equals("10.0.0.1:5000"));
  }

  @Test
  void repeatedRequestIsLoggedOnceUnlessItIsFirstOrItsResultChanges() throws IOException {
    for (int index = 0; index < 6; index++) {
      audit.logAuthentication("billing");
      audit.logRequest("scan", index == 5 ? "TIMEOUT" : "OK", null, index % 3 == 0);
    }

    assertThat(writeAndReadResults())
        .containsExactly("auth  OK", "scan  OK", "scan  OK", "scan  TIMEOUT");
  }

  @Test
  void rotationKeepsTheLatestFiles() throws IOException {
    var file = new AuditFile(path, 4, 3);
    for (int index = 0; index < 9; index++) {
      file.appendLines(UTF_8.encode(index + "\n"));
    }

    try (Stream<Path> paths = Files.list(directory)) {
      assertThat(paths).hasSize(3);
    }
    assertThat(path).hasContent("8");
    assertThat(directory.resolve("audit.log.1")).hasContent("6\n7");
    assertThat(directory.resolve("audit.log.2")).hasContent("4\n5");
  }

  @Test
  void restartEndsATruncatedLine() throws IOException {
    Files.writeString(path, "{\"time\":17");
    audit.logAuthentication("billing");
    log.startWriter();
    log.close();

    assertThat(Files.readAllLines(path)).hasSize(2).last().asString().startsWith("{\"time\"");
  }

  @Test
  void failedWriteIsCountedAndPreventsAStart() throws IOException {
    log.startWriter();
    Files.delete(path);
    Files.createDirectory(path);
    audit.logAuthentication("billing");
    log.close();

    assertThat(getMetric("lumen_audit_dropped_entries")).isOne();
    assertThatThrownBy(new AuditLog(path)::startWriter)
        .hasMessageContainingAll(path.toString(), "regular file");
  }

  /** Sends a reading, a delete of {@code d<requestId>} and a reset of {@code r<requestId>}. */
  private static void observeWrite(FrameAudit frames, FrameType type, long requestId) {
    RecordList records =
        new RecordList()
            .add("plain".getBytes(UTF_8), 1, new byte[1])
            .addDeletion(("d" + requestId).getBytes(UTF_8), 0, 7)
            .addReset(("r" + requestId).getBytes(UTF_8), 1_000);
    ByteBuffer body =
        records.getBuffer().slice(0, records.getByteCount()).order(ByteOrder.LITTLE_ENDIAN);
    frames.observeWrite(
        new Frame(type, Status.OK, requestId, 0, 0, 0, body), new RecordBatch().wrapRecords(body));
  }

  private static Frame createReply(FrameType type, Status status, long requestId, int... bytes) {
    var body = new ByteSink();
    for (int value : bytes) {
      body.putByte(value);
    }
    return new Frame(type, status, requestId, 0, 0, 0, body.toBuffer());
  }

  @Test
  void cumulativeAcknowledgementSavesOnlyEarlierUnansweredTombstones() throws IOException {
    var frames = new FrameAudit(audit);
    for (int requestId = 1; requestId <= 4; requestId++) {
      observeWrite(frames, FrameType.REPLICATE, requestId);
    }
    int superseded = OutcomeCodes.encodeOutcome(Outcome.SUPERSEDED);

    frames.observeReply(createReply(FrameType.REPLY, Status.STALE_EPOCH, 2));
    frames.observeReply(
        createReply(FrameType.ACKNOWLEDGE, Status.OK, 3, 1, 0, superseded, 2, 0, superseded));

    List<String> results = writeAndReadResults();
    assertThat(results.subList(6, results.size()))
        .containsExactlyInAnyOrder("delete d4 PENDING", "reset r4 PENDING");
    assertThat(results)
        .startsWith(
            "delete d2 STALE_EPOCH", "reset r2 STALE_EPOCH",
            "delete d1 SAVED", "reset r1 SAVED",
            "delete d3 SUPERSEDED", "reset r3 SAVED");
  }

  @Test
  @Timeout(60)
  void requestWithoutAResultIsLoggedWhileTheNodeRuns() throws Exception {
    log.startWriter();
    audit.beginTombstone("completed".getBytes(UTF_8), DELETION).markCompleted();
    audit.beginTombstone("stalled".getBytes(UTF_8), DELETION);
    new FrameAudit(audit)
        .observeRequest(new Frame(FrameType.REMOVE, Status.OK, 1, 0, 0, 0, UTF_8.encode("node-1")));

    while (Files.readAllLines(path).size() < 2) {
      Thread.sleep(20);
    }
    log.close();

    assertThat(Files.readAllLines(path))
        .hasSize(2)
        .allMatch(line -> line.contains("PENDING"))
        .anyMatch(line -> line.contains("stalled"))
        .anyMatch(line -> line.contains("node-1"));
  }

  @Test
  void burstOfOnePrincipalIsBoundedInBytesAcrossActionsAndResults() {
    var queue = new EntryQueue(MAX_QUEUED_BYTES);
    var origin = new Origin("writer", "resp", "10.0.0.1", 1);
    byte[] key = new byte[256]; // Each byte is escaped to 6.
    long keyBytes = 0;
    for (int index = 0; index < 100_000; index++) {
      var event = new Event(index % 2 == 0 ? "delete" : "reset", "R" + index % 3, null, key, "0:1");
      queue.addEntry(new AuditEntry(0, origin, event, 1), Limit.RECORD_CHANGES, 0);
      keyBytes += 6L * key.length * queue.takeEntries().size();
    }

    assertThat(keyBytes).isBetween(80_000_000L, 100_000_000L);
  }

  @Test
  void repeatedRequestIdIsAProtocolError() {
    var frames = new FrameAudit(audit);
    frames.checkRequestId(1);
    frames.checkRequestId(2);

    assertThatThrownBy(() -> frames.checkRequestId(2)).isInstanceOf(ProtocolException.class);
  }

  @Test
  void relayedTombstoneTakesItsResultFromThePartThatHasIt() throws IOException {
    var frames = new FrameAudit(audit);
    observeWrite(frames, FrameType.RELAY_WRITE, 1);
    int omitted = ForwardedReply.OMITTED;
    int timeout = OutcomeCodes.encodeOutcome(Outcome.TIMEOUT);
    int stale = OutcomeCodes.encodeOutcome(Outcome.STALE_GENERATION);

    frames.observeReply(
        createReply(FrameType.PARTIAL_REPLY, Status.OK, 1, timeout, omitted, stale));
    frames.observeReply(createReply(FrameType.REPLY, Status.OK, 1, omitted, timeout, omitted));

    assertThat(writeAndReadResults())
        .containsExactly("reset r1 STALE_GENERATION", "delete d1 TIMEOUT");
  }
}
