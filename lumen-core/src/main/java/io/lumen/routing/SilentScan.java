package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import io.lumen.protocol.ValueLimits;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * One page of silent keys: a scan whose homes list only their old versions and their tombstones.
 *
 * <p>Invariant: a listed key has the guarantees of a read. The homes list only durable versions, so
 * one on which a quorum agrees needs no further request. Every other candidate is read. That writes
 * its earliest receive time back, so every later quorum finds the version silent too.
 */
final class SilentScan {
  /** The lists of a joint quorum of four homes still fit in one read request. */
  private static final int MAX_LISTING_COUNT = Limits.MAX_REQUEST_RECORDS / 4;

  /** A page ends, however few keys it has, after this part of the timeout. */
  private static final int PAGE_TIMEOUT_DIVISOR = 10;

  /** Bounds the memory of the values that a read returns, which are not needed. */
  private static final int MAX_READ_KEYS = 256;

  private final Scheduler scheduler;
  private final PlainOperations operations;
  private final SilenceFilter filter;
  private final long scanEnd;
  private final long deadlineNanos;
  private final long lastListingNanos;
  private final RecordList page = new RecordList();

  SilentScan(
      Scheduler scheduler,
      PlainOperations operations,
      long timeoutNanos,
      SilenceFilter filter,
      long scanEnd) {
    this.scheduler = scheduler;
    this.operations = operations;
    this.filter = filter;
    this.scanEnd = scanEnd;
    deadlineNanos = scheduler.getNanos() + timeoutNanos;
    lastListingNanos = scheduler.getNanos() + timeoutNanos / PAGE_TIMEOUT_DIVISOR;
  }

  /** Fills the page up to about {@code count} keys, from the position {@code from} on. */
  CompletableFuture<ScanPage> listFrom(long from, int count, boolean isStart) {
    int pageCount = Math.min(count, Limits.MAX_REQUEST_RECORDS);
    int listingCount = Math.min(pageCount - page.size(), MAX_LISTING_COUNT);

    return operations
        .queryQuorum(
            KeyUnion.createQuery(from, scanEnd, listingCount, filter, null, false, isStart),
            deadlineNanos)
        .thenCompose(
            union ->
                addCandidates(union).thenCompose(unused -> continueAt(union.getEnd(), pageCount)));
  }

  private CompletableFuture<ScanPage> continueAt(long position, int pageCount) {
    if (position < scanEnd
        && page.size() < pageCount
        && scheduler.getNanos() - lastListingNanos < 0) {
      return listFrom(position, pageCount, false);
    }
    return CompletableFuture.completedFuture(
        new ScanPage(page, position == scanEnd ? 0 : position));
  }

  private CompletableFuture<Void> addCandidates(KeyUnion union) {
    KeyUnion.Candidates candidates = union.takeCandidates();
    addSilent(candidates.agreedVersions(), union.getCutoff());
    return readDisputed(candidates.disputedKeys(), 0, union.getCutoff());
  }

  private CompletableFuture<Void> readDisputed(RecordList keys, int startIndex, long cutoff) {
    if (startIndex == keys.size()) {
      return CompletableFuture.allOf();
    }
    int endIndex = Math.min(keys.size(), startIndex + MAX_READ_KEYS);
    RecordList readKeys = keys.copyRecords(IntStream.range(startIndex, endIndex).toArray());
    for (int index = 0; index < readKeys.size(); index++) {
      ValueLimits.setTimeFlag(readKeys.getBuffer(), readKeys.getOffset(index));
    }
    return operations
        .read(readKeys, deadlineNanos)
        .thenCompose(
            read -> {
              addSilent(read.getVersionsOrThrow(), cutoff);
              read.records().release();
              return readDisputed(keys, endIndex, cutoff);
            });
  }

  private void addSilent(RecordList versions, long cutoff) {
    for (int index = 0; index < versions.size(); index++) {
      if (isSilent(versions, index, cutoff)) {
        page.addVersion(versions.getBuffer(), versions.getOffset(index));
      }
    }
  }

  private static boolean isSilent(RecordList versions, int index, long cutoff) {
    return versions.getSequence(index) != Records.ABSENT
        && versions.getReceiveTime(index) <= cutoff;
  }
}
