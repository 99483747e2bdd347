package io.lumen.gateway;

import io.lumen.audit.AuditLog.PendingRequest;
import io.lumen.audit.ConnectionAudit;
import io.lumen.client.ChangePage;
import io.lumen.client.Location;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.feed.FeedFilter;
import io.lumen.outage.PrefixCounts;
import io.lumen.outage.SharedWatches;
import io.lumen.outage.SilentQuery;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.ReadResult;
import io.lumen.routing.SequentialWriteDetector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The backend of one RESP or HTTP connection. It logs deletes, resets and listings, and counts
 * other records. Each entry precedes the reply, so it has the principal of its request. It also
 * tells the router which writes are awaited.
 *
 * @param waitedNanos the part of the timeout that its writes and reads have spent before admission
 */
record AuditedBackend(
    Backend backend, ConnectionAudit audit, SequentialWriteDetector detector, long waitedNanos)
    implements Backend {
  private static final String REFUSED = "REFUSED";

  /** A delete or reset in flight, at {@code index} of its records. */
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record Tombstone(int index, byte[] key, KeyVersion version, PendingRequest request) {}

  @Override
  public CompletableFuture<Outcome[]> write(RecordList records, Outcome[] outcomes) {
    audit.countWrites(records.size());
    List<Tombstone> tombstones = new ArrayList<>();
    for (int index = 0; index < records.size(); index++) {
      if (Records.isTombstone(records.getBuffer(), records.getOffset(index))) {
        byte[] key = records.getKey(index);
        KeyVersion version = records.getVersion(index);
        tombstones.add(new Tombstone(index, key, version, audit.beginTombstone(key, version)));
      }
    }
    CompletableFuture<Outcome[]> written =
        backend.write(records, outcomes, detector.startWrite(records.size()), waitedNanos);
    return written.whenComplete(
        (_, failure) -> {
          detector.finishWrite();
          tombstones.forEach(it -> logTombstone(it, outcomes, failure));
        });
  }

  AuditedBackend withWaitedNanos(long nanos) {
    return nanos == waitedNanos ? this : new AuditedBackend(backend, audit, detector, nanos);
  }

  private void logTombstone(Tombstone tombstone, Outcome[] outcomes, @Nullable Throwable failure) {
    if (failure == null) {
      audit.logTombstone(tombstone.key(), tombstone.version(), outcomes[tombstone.index()]);
    } else {
      audit.logTombstone(tombstone.key(), tombstone.version(), describeFailure(failure));
    }
    tombstone.request().markCompleted();
  }

  @Override
  public CompletableFuture<ReadResult> readEach(RecordList keys) {
    audit.countReads(keys.size());
    return backend.readEach(keys, waitedNanos);
  }

  @Override
  public void checkTombstone(byte[] key, long generation, long sequence) {
    try {
      backend.checkTombstone(key, generation, sequence);
    } catch (RuntimeException e) {
      var version = new KeyVersion(generation, sequence, sequence != Records.ABSENT);
      audit.logTombstone(key, version, REFUSED);
      throw e;
    }
  }

  @Override
  public CompletableFuture<ScanPage> scan(long cursor, PartitionRange partitions, int count) {
    return auditPage("scan", cursor, backend.scan(cursor, partitions, count));
  }

  @Override
  public CompletableFuture<ReadResult> readCutoff(long time, RecordList keys) {
    audit.countReads(keys.size());
    return backend.readCutoff(time, keys);
  }

  @Override
  public CompletableFuture<ScanPage> scanCutoff(
      long time, long cursor, PartitionRange partitions, int count, byte @Nullable [] pattern) {
    return auditPage("scan", cursor, backend.scanCutoff(time, cursor, partitions, count, pattern));
  }

  @Override
  public CompletableFuture<ScanPage> scanSilent(
      long cursor, PartitionRange partitions, int count, SilenceFilter filter) {
    return auditPage("silent", cursor, backend.scanSilent(cursor, partitions, count, filter));
  }

  @Override
  public CompletableFuture<PrefixCounts> countSilent(SilentQuery query) {
    return backend
        .countSilent(query)
        .whenComplete(
            (_, failure) ->
                audit.logRequest(
                    "silent",
                    failure == null ? ConnectionAudit.OK : describeFailure(failure),
                    null,
                    false));
  }

  @Override
  public SharedWatches.Viewer watchSilent(SilenceFilter filter) {
    SharedWatches.Viewer viewer = backend.watchSilent(filter);
    audit.logRequest("watch", ConnectionAudit.OK, null, true);
    return viewer;
  }

  @Override
  public CompletableFuture<ChangePage> readChanges(String cursor, FeedFilter filter, int count) {
    return backend
        .readChanges(cursor, filter, count)
        .whenComplete(
            (page, failure) -> {
              audit.countReads(failure == null ? page.records().size() : 0);
              audit.logRequest(
                  "watch",
                  failure == null ? ConnectionAudit.OK : describeFailure(failure),
                  null,
                  cursor.equals(ChangePage.FIRST_CURSOR));
            });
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
