package io.lumen.repair;

import io.lumen.client.RecordList;
import io.lumen.network.Link;
import io.lumen.network.LinkPool;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.RecordBatch;
import io.lumen.ring.ReplicaSet;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.Admission.Verdict;
import io.lumen.storage.NativeRecordBatch;
import io.lumen.storage.RecordStore;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the records that one {@link Pull} fetches, and decides their conflicts.
 *
 * <p>Background repair skips the records for which there is no capacity, and continues with a
 * {@link StoredKeyFetcher}. A catch-up skips only confirmed {@link RefusedRecords}.
 */
final class RecordReceiver {
  /** A fetch whose records did not fit is repeated only at this interval. */
  private static final long FULL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * A fetch with fewer new records than this may only have overtaken writes in flight, unless they
   * take half of its byte limit.
   */
  private static final int MIN_RESTORED_RECORDS = 16;

  private final NodeContext context;
  private final RecordStore store;
  private final ReplicaSet replicaSet;
  private final long sourceDiskId;
  private final Pull.Owner owner;
  private final ConflictRule conflictRule;
  private final @Nullable LinkPool resolverLinks;
  private boolean isRestoring;
  private boolean isOutOfCapacity;
  private boolean hasRefusedStoredKey;
  private boolean hasRefusedRepair;
  private boolean hasOmittedRecords;
  private boolean hasSkippedLatestRecords;
  private long storeNanos;

  RecordReceiver(NodeContext context, ReplicaSet replicaSet, long sourceDiskId, Pull.Owner owner) {
    this.context = context;
    this.store = context.store;
    this.replicaSet = replicaSet;
    this.sourceDiskId = sourceDiskId;
    this.owner = owner;
    conflictRule =
        Objects.requireNonNullElse(
            owner.findConflictRule(sourceDiskId), ConflictRule.PREFER_STORED);
    resolverLinks = owner.findResolverLinks();
  }

  Purpose getPurpose() {
    return owner.getPurpose();
  }

  /** Returns whether the latest fetch showed that this node has missed writes. */
  boolean isRestoring() {
    return isRestoring;
  }

  /** Returns whether the table or the disk was too full for the latest records. */
  boolean isOutOfCapacity() {
    return isOutOfCapacity;
  }

  /** Returns whether records have not fit so recently that another fetch is pointless. */
  boolean isAwaitingCapacity() {
    return isOutOfCapacity && context.scheduler.getNanos() - storeNanos < FULL_RETRY_NANOS;
  }

  /** Returns whether a stored version may have stayed because its successor did not fit. */
  boolean hasRefusedStoredKey() {
    return hasRefusedStoredKey;
  }

  /** Reports a stored key's successor that the source has not sent. */
  void recordRefusedStoredKey() {
    hasRefusedStoredKey = true;
  }

  /** Returns whether this is a repair, and a record has not fit. Its watermark then stays. */
  boolean hasRefusedRepair() {
    return hasRefusedRepair;
  }

  /** Returns whether a record has not fit. An undecided key does not count: the audit finds it. */
  boolean hasOmittedRecords() {
    return hasOmittedRecords;
  }

  /** Returns whether repair stored none of the latest records: they were lower, or did not fit. */
  boolean hasSkippedLatestRecords() {
    return hasSkippedLatestRecords;
  }

  /** Stores what it can on several threads. {@link #storeRecords} must follow for each reply. */
  void storeConcurrently(List<FetchedRecords> replies) {
    store.getParallelCopier().writeCopies(replies, owner.getPurpose(), conflictRule);
  }

  /**
   * Passes false to {@code completion} if the fetch must be repeated.
   *
   * @param maxBytes the byte limit of the fetch
   */
  void storeRecords(FetchedRecords fetched, int maxBytes, Consumer<Boolean> completion) {
    Link thirdHome = owner.findThirdHome(sourceDiskId);
    RefusedRecords refused =
        thirdHome == null ? null : new RefusedRecords(replicaSet, thirdHome, context.directory);
    Verdict verdict = writeBatches(fetched, maxBytes, refused);
    boolean isFull = verdict == Verdict.FULL && !owner.getPurpose().isRepair();
    Consumer<Boolean> continuation =
        isStored ->
            resolveConflicts(
                fetched.conflictVersions,
                isDecided ->
                    completion.accept(
                        isStored && (isDecided || owner.findCopyWriter(sourceDiskId) == null)));
    if (isFull && refused != null) {
      refused.confirmVersions(
          isConfirmed -> {
            isOutOfCapacity = !isConfirmed; // Confirmed records need no space.
            continuation.accept(!isOutOfCapacity);
          });
    } else {
      isOutOfCapacity = isFull;
      continuation.accept(verdict != Verdict.BUSY && !isFull);
    }
  }

  private void resolveConflicts(RecordList versions, Consumer<Boolean> continuation) {
    ConflictWriter copyWriter = owner.findCopyWriter(sourceDiskId);
    if (versions.size() == 0) {
      continuation.accept(true);
    } else if (resolverLinks == null) {
      continuation.accept(copyWriter != null && copyWriter.storeMarkers(versions));
    } else {
      var keys = new RecordList();
      IntStream.range(0, versions.size()).forEach(index -> keys.addKey(versions.getKey(index)));
      new ConflictResolver(context, resolverLinks, replicaSet, keys, copyWriter, continuation)
          .start();
    }
  }

  /**
   * Stores the admitted records, and adds the others to {@code refused}. Returns BUSY if it has
   * stopped early, and otherwise FULL if it has refused a record.
   */
  private Verdict writeBatches(
      FetchedRecords fetched, int maxBytes, @Nullable RefusedRecords refused) {
    ByteBuffer records = fetched.records;
    isRestoring = false;
    hasSkippedLatestRecords = false;
    if (!records.hasRemaining()) {
      return Verdict.ADMITTED;
    }
    Purpose purpose = owner.getPurpose();
    Verdict worstVerdict = Verdict.ADMITTED;
    while (fetched.endOffset < records.limit() && worstVerdict != Verdict.BUSY) {
      var batch = new NativeRecordBatch();
      var results = new WriteResult[RecordBatch.MAX_RECORDS];
      batch.wrapPrefix(records, fetched.endOffset, records.limit(), 0);
      int partEnd = store.findPartEnd(batch, 0);
      if (partEnd < batch.getCount()) {
        batch.wrapPrefix(records, fetched.endOffset, batch.getOffset(partEnd), 0);
      }
      Verdict verdict = store.admit(batch, purpose, conflictRule);
      long appliedBytes = store.getAppliedBytes();
      store.writeAdmitted(batch, false, results);
      fetched.onStored(batch, results, (int) (store.getAppliedBytes() - appliedBytes));
      if (refused != null) {
        refused.addRecords(batch, results);
      }
      worstVerdict = verdict == Verdict.ADMITTED ? worstVerdict : verdict;
      hasOmittedRecords |= verdict == Verdict.FULL;
      hasRefusedRepair |= verdict == Verdict.FULL && purpose.isRepair();
      hasRefusedStoredKey |= verdict == Verdict.FULL && store.hasRefusedStoredKey(batch);
    }
    isRestoring =
        fetched.appliedCount >= MIN_RESTORED_RECORDS || 2 * fetched.loggedBytes >= maxBytes;
    hasSkippedLatestRecords = purpose.isRepair() && fetched.loggedBytes == 0;
    storeNanos = context.scheduler.getNanos();
    context.committer.requestCommit();
    return worstVerdict;
  }
}
