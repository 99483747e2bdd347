package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.ValueLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The overlapping writes of one key, in the order of their calls. It decides when each is sent, and
 * gives each the outcome of that order. See journal/bugs/gateways/false-superseded-in-pipeline.md.
 *
 * <p>Invariant: a write is sent only when each earlier one is finished, or can be <em>judged</em>
 * without its homes' verdict. That takes a <em>cover</em>: a read, or an earlier write that ends as
 * SAVED, which was sent after that write's call. Either bounds every version acknowledged before
 * the call. A write also waits for the earlier ones that are not below it, or have another
 * generation. So the first unfinished write never waits.
 */
final class WriteChain implements KeyTable.Owner {
  /** A read covers at least this part of the held writes, so a hot key has few reads in flight. */
  private static final int READS_PER_ROUND_TRIP = 16;

  /** Concurrent reads of a sealed key would use up the budget for its retries. */
  private static final int MIN_WRITES_PER_CONCURRENT_READ = 16;

  /** One record of a request. */
  final class Entry {
    private final Request.Write request;
    private final int index;
    private final int byteCount;
    private final long serial = nextSerial++;
    private boolean isHeld;
    private boolean isFinished;

    /** Whether it was compared with the version that a cover has found or saved. */
    private boolean isCovered;

    /** The entries below this serial were added before its first attempt; 0 if that is unknown. */
    private long sentEndSerial;

    /** The outcome that its homes or its queue gave it; null if it ended while it was held. */
    private @Nullable Outcome verdict;

    /** The outcome that a durable version implies, or null if none is known to be as high. */
    private @Nullable Outcome impliedOutcome;

    /** What the caller got for {@link #verdict}. */
    private @Nullable Outcome finalOutcome;

    /** Its record after a verdict, if held writes need it, because the request may not keep it. */
    private @Nullable RecordList copy;

    private Entry(Request.Write request, int index) {
      this.request = request;
      this.index = index;
      byteCount = request.getRecordSize(index);
    }

    WriteChain getChain() {
      return WriteChain.this;
    }

    boolean isHeld() {
      return isHeld;
    }

    void markSent() {
      if (sentEndSerial == 0) {
        sentEndSerial = nextSerial;
      }
    }

    /** Returns the outcome that it would have had if no later write had been sent. */
    Outcome finishWrite(Outcome outcome) {
      RecordList records = request.getRecords();
      Outcome result = outcome;
      if (outcome == Outcome.SUPERSEDED && serial < maxSentSerial) {
        result = impliedOutcome == null ? Outcome.SAVED : impliedOutcome;
      }
      isFinished = true;
      if (!isHeld) {
        verdict = outcome;
        finalOutcome = result;
        if (heldCount > 0) {
          copy = new RecordList(1, request.getRecordSize(index));
          copy.set(0, records.getBuffer(), records.getOffset(index));
        }
        isLastWriteRejected =
            result == Outcome.SUPERSEDED
                || result == Outcome.CONFLICT
                || result == Outcome.STALE_GENERATION;
      }
      setHeld(false);
      expiryOutcome =
          result == Outcome.UNAVAILABLE || result == Outcome.TIMEOUT ? result : Outcome.OVERLOADED;
      hasChanged = true;
      return result;
    }

    private RecordList getCopy() {
      return Objects.requireNonNull(copy);
    }

    /** Takes account of an earlier write that ended as SUPERSEDED or CONFLICT. */
    private void recordRejected(Entry earlier) {
      int order = compareWith(earlier.getCopy(), 0);
      if (order < 0 || (order == 0 && earlier.finalOutcome == Outcome.SUPERSEDED)) {
        impliedOutcome = Outcome.SUPERSEDED;
      } else if (order == 0 && impliedOutcome == null && hasValueOf(earlier.getCopy())) {
        impliedOutcome = Outcome.CONFLICT;
      }
    }

    private boolean hasGenerationOf(Entry other) {
      return request.getRecords().getGeneration(index)
          == other.request.getRecords().getGeneration(other.index);
    }

    private boolean hasValueOf(RecordList other) {
      return Arrays.equals(request.getRecords().getValue(index), other.getValue(0));
    }

    /**
     * Gives its refusal to the held write {@code later} if that was pending at its attempt, is not
     * above it, and needs as much space. Such writes would otherwise take one round trip each.
     */
    private void propagateRefusal(Entry later) {
      if (verdict != null
          && wasAttemptedWith(later)
          && later.impliedOutcome == null
          && later.compareWith(getCopy(), 0) <= 0
          && later.request.getRecordSize(later.index) >= getCopy().getByteCount()) {
        later.request.finishRecord(later.index, verdict);
      }
    }

    private boolean wasAttemptedWith(Entry later) {
      return later.serial < sentEndSerial || later.request.equals(request);
    }

    private boolean isExpired(long nowNanos) {
      return nowNanos - request.deadlineNanos >= 0;
    }

    private void setHeld(boolean isNowHeld) {
      int delta = Boolean.compare(isNowHeld, isHeld);
      heldCount += delta;
      backlog.addHeldBytes((long) delta * byteCount);
      isHeld = isNowHeld;
    }

    private boolean blocksLaterWrites() {
      return !isFinished && !isCovered && impliedOutcome != Outcome.SUPERSEDED;
    }

    private int compareWith(RecordList other, int otherIndex) {
      return compareRecords(request.getRecords(), index, other, otherIndex);
    }

    /** Takes account of the one durable version in {@code stored}. */
    private void recordStored(RecordList stored) {
      int order = compareWith(stored, 0);
      if (order < 0) {
        impliedOutcome = Outcome.SUPERSEDED;
      } else if (order == 0 && impliedOutcome == null) {
        impliedOutcome = hasValueOf(stored) ? Outcome.SAVED : Outcome.CONFLICT;
      }
    }

    /** Returns whether its outcome is the same before and after the unfinished {@code earlier}. */
    private boolean isIndependentOf(Entry earlier) {
      int order = compareWith(earlier.request.getRecords(), earlier.index);
      return order > 0
          || impliedOutcome == Outcome.SUPERSEDED
          || (order == 0 && impliedOutcome != null);
    }
  }

  private final RecordList key;
  private final Backlog backlog;
  private final List<Entry> entries = new ArrayList<>(2);
  private long nextSerial;
  private long maxSentSerial;
  private int heldCount;
  private int activeReadCount;

  /** The reads that have not failed cover the entries below this serial. */
  private long readEndSerial;

  /** The outcome of a write that is still held at its deadline. */
  private Outcome expiryOutcome = Outcome.OVERLOADED;

  /** Whether {@link #releaseWrites} may find work. */
  private boolean hasChanged;

  private boolean isLastWriteRejected;

  WriteChain(byte[] keyBytes, Backlog backlog) {
    this.backlog = backlog;
    key = new RecordList(1, Records.HEADER_BYTES + keyBytes.length).addKey(keyBytes);
  }

  /** Returns a list with the key. */
  @Override
  public RecordList getRecords() {
    return key;
  }

  /** Returns the key with a value limit that suffices to compare each unfinished write. */
  RecordList createReadKey() {
    int maxValueLength = 0;
    for (Entry entry : entries) {
      if (!entry.isFinished) {
        RecordList records = entry.request.getRecords();
        int valueLength =
            Records.getValueLength(records.getBuffer(), records.getOffset(entry.index));
        maxValueLength = Math.max(maxValueLength, valueLength);
      }
    }
    RecordList limitedKey = key.copyRecords(new int[] {0});
    ValueLimits.setLimit(limitedKey.getBuffer(), 0, maxValueLength + 1);
    return limitedKey;
  }

  /** Adds the first write, which needs no release, or holds a later one. */
  Entry addWrite(Request.Write request, int index) {
    var entry = new Entry(request, index);
    entry.setHeld(!entries.isEmpty());
    hasChanged |= entry.isHeld && !entries.get(entries.size() - 1).blocksLaterWrites();
    entries.add(entry);
    return entry;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns whether the last verdict rejected its write, and so covers no other write. */
  boolean isLastWriteRejected() {
    return isLastWriteRejected;
  }

  /** Passes the held writes that may be sent to {@code sink}, and fails the expired ones. */
  void releaseWrites(Request.Sink sink, long nowNanos) {
    if (!hasChanged) {
      return;
    }
    hasChanged = false;
    var pass = new ReleasePass();
    int position = 0;
    while (position < entries.size() && !pass.canEndAt(entries.get(position), nowNanos)) {
      pass.visitEntry(entries.get(position++), sink, nowNanos);
    }
    entries.subList(pass.keptCount, position).clear();
  }

  /** One scan of the entries, which moves the unfinished ones to the front. */
  private final class ReleasePass {
    private @Nullable RecordList lastSaved;
    private @Nullable Entry lastRefused;
    private @Nullable Entry highestRejected;
    private long coveredEndSerial;
    private boolean isBlocked;
    private int keptCount;

    /** The highest of the first {@link #comparedCount} entries. */
    private @Nullable Entry highest;

    private int comparedCount;
    private boolean hasSeveralGenerations;

    /** Returns whether {@code entry} and all later ones stay held and unchanged. */
    boolean canEndAt(Entry entry, long nowNanos) {
      return isBlocked
          && entry.isHeld
          && lastSaved == null
          && highestRejected == null
          && (lastRefused == null || !lastRefused.wasAttemptedWith(entry))
          && !entry.isExpired(nowNanos);
    }

    void visitEntry(Entry entry, Request.Sink sink, long nowNanos) {
      entry.isCovered |= entry.serial < coveredEndSerial;
      if (entry.isHeld && lastSaved != null) {
        entry.recordStored(lastSaved);
      }
      if (entry.isHeld && highestRejected != null) {
        entry.recordRejected(highestRejected);
      }
      if (entry.isHeld && lastRefused != null) {
        lastRefused.propagateRefusal(entry);
      }
      if (entry.isHeld && entry.isExpired(nowNanos)) {
        entry.request.finishRecord(entry.index, expiryOutcome);
      } else if (entry.isHeld && !isBlocked) {
        sendIfIndependent(entry, sink);
      }
      recordState(entry);
    }

    private void recordState(Entry entry) {
      if (entry.verdict == Outcome.SAVED) {
        coveredEndSerial = Math.max(coveredEndSerial, entry.sentEndSerial);
      }
      if (entry.copy != null) {
        recordFinished(entry);
      } else if (!entry.isFinished) {
        entries.set(keptCount++, entry);
        isBlocked |= entry.blocksLaterWrites();
      }
    }

    private void recordFinished(Entry entry) {
      switch (Objects.requireNonNull(entry.finalOutcome)) {
        case SAVED -> lastSaved = entry.copy;
        case UNAVAILABLE, OVERLOADED -> lastRefused = entry;
        case SUPERSEDED, CONFLICT -> {
          if (highestRejected == null
              || compareRecords(entry.getCopy(), 0, highestRejected.getCopy(), 0) >= 0) {
            highestRejected = entry;
          }
        }
        case TIMEOUT, STALE_GENERATION -> {}
      }
    }

    private void sendIfIndependent(Entry entry, Request.Sink sink) {
      while (comparedCount < keptCount) {
        Entry earlier = entries.get(comparedCount++);
        hasSeveralGenerations |= highest != null && !earlier.hasGenerationOf(highest);
        highest = selectHigher(highest, earlier);
      }
      if (highest == null
          || (!hasSeveralGenerations
              && entry.hasGenerationOf(highest)
              && entry.isIndependentOf(highest))) {
        entry.setHeld(false);
        maxSentSerial = Math.max(maxSentSerial, entry.serial);
        sink.addRecord(entry.request, entry.index);
      }
    }
  }

  private static int compareRecords(
      RecordList left, int leftIndex, RecordList right, int rightIndex) {
    return Records.compareIgnoringValues(
        left.getBuffer(),
        left.getOffset(leftIndex),
        right.getBuffer(),
        right.getOffset(rightIndex));
  }

  private static Entry selectHigher(@Nullable Entry earlier, Entry later) {
    return earlier == null || earlier.compareWith(later.request.getRecords(), later.index) < 0
        ? later
        : earlier;
  }

  /** Returns whether a new read would cover at least {@code minWriteCount} more held writes. */
  boolean needsRead(int minWriteCount) {
    long coveredCount = Math.min(heldCount, nextSerial - readEndSerial);
    return coveredCount >= Math.max(minWriteCount, heldCount / READS_PER_ROUND_TRIP)
        && (activeReadCount == 0 || coveredCount >= MIN_WRITES_PER_CONCURRENT_READ);
  }

  /**
   * Records the start of a read, and returns the {@code endSerial} of the writes that it covers.
   */
  long startRead() {
    activeReadCount++;
    readEndSerial = nextSerial;
    return readEndSerial;
  }

  long getDeadlineNanos() {
    return entries.get(entries.size() - 1).request.deadlineNanos;
  }

  void finishRead(long endSerial, RecordList stored) {
    activeReadCount--;
    for (Entry entry : entries) {
      if (entry.serial < endSerial && entry.blocksLaterWrites()) {
        entry.isCovered = true;
        entry.recordStored(stored);
        hasChanged = true;
      }
    }
  }

  /** Without a quorum, the held writes fail too. Otherwise the next change starts another read. */
  void failRead(long endSerial, Outcome outcome) {
    activeReadCount--;
    readEndSerial = endSerial == readEndSerial ? 0 : readEndSerial;
    for (Entry entry : entries) {
      if (outcome != Outcome.UNAVAILABLE || entry.serial >= endSerial) {
        break;
      } else if (entry.isHeld) {
        entry.request.finishRecord(entry.index, outcome);
      }
    }
  }
}
