package io.lumen.repair;

import io.lumen.client.RecordList;
import io.lumen.membership.RateLimiter;
import io.lumen.peer.Call;
import io.lumen.peer.LogText;
import io.lumen.peer.MissingVotes;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Frame;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.storage.Admission;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces this node's value of a version by another one, or by a conflict marker. */
final class ConflictWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ConflictWriter.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** No home's value may replace the marker. */
  static final long NO_DISK_ID = 0;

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
            index ->
                storeMarker(
                    storedVersions.getBuffer(), storedVersions.getOffset(index), NO_DISK_ID));
  }

  /**
   * Returns false if the marker of the record's version has not fit, or may not be stored.
   *
   * @param absentDiskId the disk whose value the copy would have taken, or {@link #NO_DISK_ID}
   */
  boolean storeMarker(ByteBuffer buffer, int offset, long absentDiskId) {
    boolean isAllowed = context.mayCopyStoreMarkers();
    if (logLimiter.tryAcquire()) {
      LOG.warn(
          "A key has two values of one version, and the home that could decide is absent. {} until a higher version is written: key={}",
          isAllowed ? "Its reads fail" : "The ring change waits for the end of the upgrade, or",
          LogText.escapeKey(Records.copyKey(buffer, offset)));
    }
    var marker = new ByteSink();
    ConflictMarkers.append(marker, buffer, offset);
    if (!isAllowed || !replaceValue(context, marker.toBuffer(), 0)) {
      return false;
    }
    MissingVotes.addEntry(context, new MissingVotes.Entry(absentDiskId, marker.toBuffer()));
    return true;
  }

  /** Takes the sender's value for one of its {@link MissingVotes}, and names the next key. */
  static void handleOfferValue(NodeContext context, Call call, Frame frame) {
    long diskId = call.caller().getDiskId();
    Predicate<MissingVotes.Entry> isOwed = it -> diskId != NO_DISK_ID && it.diskId() == diskId;
    if (frame.body().hasRemaining()) {
      ByteBuffer record = frame.body().slice().order(ByteOrder.LITTLE_ENDIAN);
      Records.checkRecord(record, 0, record.limit(), Records.ABSENT);
      Predicate<MissingVotes.Entry> isOffered = isOwed.and(it -> it.hasKeyOf(record));
      if (MissingVotes.listEntries(context).stream()
              .anyMatch(isOffered.and(it -> mayReplaceMarker(context, it.marker(), record)))
          && !replaceValue(context, record, 0)) {
        call.reply(Status.OVERLOADED);
        return;
      }
      MissingVotes.removeEntries(context, isOffered);
    }
    var nextKey = new ByteSink();
    MissingVotes.listEntries(context).stream()
        .filter(isOwed)
        .findFirst()
        .ifPresent(it -> Records.appendAbsent(nextKey, it.marker(), 0));
    if (frame.body().hasRemaining()) {
      // The sender may drop its records after the reply.
      context.committer.runWhenDurable(
          context.store.getPendingCommit(), nextKey, () -> call.reply(nextKey.toBuffer()));
      context.committer.requestCommit();
    } else {
      call.reply(nextKey.toBuffer());
    }
  }

  /** Returns whether {@code marker} is still stored, and {@code record} has its version. */
  private static boolean mayReplaceMarker(
      NodeContext context, ByteBuffer marker, ByteBuffer record) {
    var stored = new RecordList();
    context.store.lookUpInBackground(
        new RecordBatch().wrapVersions(marker),
        (_, buffer, offset, _) -> {
          if (buffer != null && Records.isDuplicate(buffer, offset, marker, 0)) {
            stored.addVersion(buffer, offset);
          }
        });
    return stored.size() > 0 && Records.compareIgnoringValues(marker, 0, record, 0) == 0;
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
