package io.lumen.repair;

import io.lumen.client.RecordList;
import io.lumen.membership.RateLimiter;
import io.lumen.peer.LogText;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.Admission;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces this node's value of a version by another one, or by a conflict marker. */
final class ConflictWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ConflictWriter.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeContext context;
  private final RateLimiter logLimiter;

  ConflictWriter(NodeContext context) {
    this.context = context;
    logLimiter = new RateLimiter(context.scheduler, LOG_INTERVAL_NANOS);
  }

  /**
   * Returns whether a marker has replaced the stored value of each of {@code versions}. A key that
   * has a higher version by now keeps that.
   */
  boolean storeMarkers(RecordList versions) {
    var storedVersions = new RecordList();
    ByteBuffer entries =
        new ByteSink().put(versions.getBuffer(), 0, versions.getByteCount()).toBuffer();
    var batch = new RecordBatch();
    for (int offset = 0; offset < entries.limit(); ) {
      offset = batch.wrapPrefix(entries, offset, entries.limit(), Records.ABSENT);
      context.store.lookUpInBackground(
          batch,
          (index, stored, storedOffset, _) -> {
            if (stored != null
                && Records.compareIgnoringValues(
                        entries, batch.getOffset(index), stored, storedOffset)
                    == 0) {
              storedVersions.addVersion(stored, storedOffset);
            }
          });
    }
    return IntStream.range(0, storedVersions.size())
        .allMatch(
            index -> storeMarker(storedVersions.getBuffer(), storedVersions.getOffset(index)));
  }

  /** Returns false if the marker of the record's version has not fit, or may not be stored. */
  boolean storeMarker(ByteBuffer buffer, int offset) {
    boolean isAllowed = context.mayCopyStoreMarkers();
    if (logLimiter.tryAcquire()) {
      LOG.warn(
          "A key has two values of one version, and the home that could decide is absent. {} until a higher version is written: key={}",
          isAllowed ? "Its reads fail" : "The ring change waits for the end of the upgrade, or",
          LogText.escapeKey(Records.copyKey(buffer, offset)));
    }
    var marker = new ByteSink();
    ConflictMarkers.append(marker, buffer, offset);
    return isAllowed && replaceValue(context, marker.toBuffer(), 0);
  }

  /** Returns false if the record has not fit. */
  static boolean replaceValue(NodeContext context, ByteBuffer buffer, int offset) {
    var record = new ByteSink();
    Records.appendCopy(record, buffer, offset);
    RecordBatch batch = new RecordBatch().wrapRecords(record.toBuffer());
    var results = new WriteResult[1];
    context.store.admit(batch, Admission.Purpose.RECOVERY, ConflictRule.PREFER_INCOMING);
    context.store.writeAdmitted(batch, false, results);
    context.committer.requestCommit();
    return results[0] != WriteResult.REFUSED;
  }
}
