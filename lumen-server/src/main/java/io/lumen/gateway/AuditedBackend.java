package io.lumen.gateway;

import io.lumen.audit.AuditLog.PendingRequest;
import io.lumen.audit.ConnectionAudit;
import io.lumen.client.Location;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.ReadResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The backend of one RESP or HTTP connection. It logs deletes, resets and listings, and counts
 * other records. Each entry precedes the reply, so it has the principal of its request.
 */
record AuditedBackend(Backend backend, ConnectionAudit audit) implements Backend {
  private static final String REFUSED = "REFUSED";

  @Override
  public CompletableFuture<Outcome[]> write(RecordList records, Outcome[] outcomes) {
    audit.countWrites(records.size());
    return backend.write(records, outcomes);
  }

  @Override
  public CompletableFuture<WriteResult> writeRecord(RecordList record) {
    audit.countWrites(1);
    return backend.writeRecord(record);
  }

  @Override
  public CompletableFuture<ReadResult> readEach(RecordList keys) {
    audit.countReads(keys.size());
    return backend.readEach(keys);
  }

  @Override
  public CompletableFuture<WriteResult> deleteKey(byte[] key, KeyVersion version) {
    var tombstone = new KeyVersion(version.generation(), version.sequence(), true);
    return auditTombstone(key, tombstone, () -> backend.deleteKey(key, version));
  }

  @Override
  public CompletableFuture<WriteResult> resetKey(byte[] key, long generation) {
    var marker = new KeyVersion(generation, Records.ABSENT, false);
    return auditTombstone(key, marker, () -> backend.resetKey(key, generation));
  }

  private CompletableFuture<WriteResult> auditTombstone(
      byte[] key, KeyVersion version, Supplier<CompletableFuture<WriteResult>> write) {
    CompletableFuture<WriteResult> written;
    try {
      written = write.get();
    } catch (RuntimeException e) {
      audit.logTombstone(key, version, REFUSED);
      throw e;
    }
    audit.countWrites(1);
    PendingRequest pending = audit.beginTombstone(key, version);
    return written.whenComplete(
        (result, failure) -> {
          audit.logTombstone(
              key, version, failure == null ? result.outcome().name() : describeFailure(failure));
          pending.markCompleted();
        });
  }

  @Override
  public CompletableFuture<ScanPage> scan(long cursor, PartitionRange partitions, int count) {
    return auditPage("scan", cursor, backend.scan(cursor, partitions, count));
  }

  @Override
  public CompletableFuture<ScanPage> scanSilent(
      long cursor, PartitionRange partitions, int count, SilenceFilter filter) {
    return auditPage("silent", cursor, backend.scanSilent(cursor, partitions, count, filter));
  }

  private CompletableFuture<ScanPage> auditPage(
      String action, long cursor, CompletableFuture<ScanPage> page) {
    return page.whenComplete(
        (result, failure) -> {
          audit.countReads(failure == null ? result.records().size() : 0);
          String text = failure == null ? ConnectionAudit.OK : describeFailure(failure);
          audit.logRequest(action, text, null, cursor == 0);
        });
  }

  private static String describeFailure(Throwable failure) {
    return LumenException.unwrap(failure) instanceof LumenException failed
        ? failed.getOutcome().name()
        : REFUSED;
  }

  @Override
  public CompletableFuture<Map<Integer, KeyVersion>> readHigherVersions(
      RecordList records, int[] indexes) {
    return backend.readHigherVersions(records, indexes);
  }

  @Override
  public void checkWritable(long generation, long writerTime) {
    backend.checkWritable(generation, writerTime);
  }

  @Override
  public CompletableFuture<List<Location>> locate(byte[] key) {
    audit.countReads(1);
    return backend.locate(key);
  }

  @Override
  public int findSetIndex(int partition) {
    return backend.findSetIndex(partition);
  }

  @Override
  public CompletableFuture<Long> countKeys() {
    return backend.countKeys();
  }
}
