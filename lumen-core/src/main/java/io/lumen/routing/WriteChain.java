package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The overlapping writes of one key, in the order of their calls. It decides when each is sent, and
 * gives each the outcome of that order. See journal/bug-false-superseded-in-pipeline.md.
 *
 * <p>Invariant: a write is sent only when each earlier one is finished, or can be <em>judged</em>
 * without its homes' verdict. That takes a read which began after that write's call, and so has
 * every version acknowledged before it, and no later write. A write also waits for the earlier ones
 * that are not below it. So the first unfinished write never waits.
 */
final class WriteChain implements KeyTable.Owner {
  /** A read covers at least this part of the held writes, so a hot key has few reads in flight. */
  private static final int READS_PER_ROUND_TRIP = 16;

  /** Concurrent reads of a sealed key would use up the budget for the retries of its restamping. */
  private static final int MIN_WRITES_PER_CONCURRENT_READ = 16;

  /** One record of a request. */
  final class Entry {
    private final Request.Write request;
    private final int index;
    private final long serial = nextSerial++;
    private boolean isHeld;
    private boolean isFinished;

    /** Whether it was compared with the result of a read that began after its call. */
    private boolean isRead;

    /** The outcome that a durable version implies, or null if none is known to be as high. */
    private @Nullable Outcome impliedOutcome;

    /** Its record if it ended as SAVED, because the request then no longer keeps it. */
    private @Nullable RecordList savedCopy;

    private Entry(Request.Write request, int index) {
      this.request = request;
      this.index = index;
    }

    WriteChain getChain() {
      return WriteChain.this;
    }

    boolean isHeld() {
      return isHeld;
    }

    /** Returns the outcome that it would have had if no later write had been sent. */
    Outcome finishWrite(Outcome outcome) {
      RecordList records = request.getRecords();
      Outcome result = outcome;
      if (outcome == Outcome.SUPERSEDED
          && serial < maxSentSerial
          && !records.isBeforeReset(index)) {
        result = impliedOutcome == null ? Outcome.SAVED : impliedOutcome;
      }
      isFinished = true;
      setHeld(false);
      if (result == Outcome.SAVED && heldCount > 0) {
        savedCopy = new RecordList(1, request.getRecordSize(index));
        savedCopy.copyRecord(0, records, index);
      }
      expiryOutcome =
          result == Outcome.UNAVAILABLE || result == Outcome.TIMEOUT ? result : Outcome.OVERLOADED;
      hasChanged = true;
      return result;
    }

    private void setHeld(boolean isNowHeld) {
      heldCount += Boolean.compare(isNowHeld, isHeld);
      isHeld = isNowHeld;
    }

    private boolean blocksLaterWrites() {
      return !isFinished && !isRead && impliedOutcome != Outcome.SUPERSEDED;
    }

    /** Ignores generations, because a write takes the current one. */
    private int compareWith(RecordList other, int otherIndex) {
      RecordList records = request.getRecords();
      return Records.compareWithinGeneration(
          records.getBuffer(),
          records.getOffset(index),
          other.getBuffer(),
          other.getOffset(otherIndex));
    }

    /** Takes account of the one durable version in {@code stored}. */
    private void recordStored(RecordList stored) {
      int order = compareWith(stored, 0);
      if (order < 0) {
        impliedOutcome = Outcome.SUPERSEDED;
      } else if (order == 0 && impliedOutcome == null) {
        boolean isDuplicate =
            Arrays.equals(request.getRecords().getValue(index), stored.getValue(0));
        impliedOutcome = isDuplicate ? Outcome.SAVED : Outcome.CONFLICT;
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

  /** Whether later requests can join it. */
  final boolean isShared;

  private final RecordList key;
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

  WriteChain(byte[] keyBytes, boolean isShared) {
    this.isShared = isShared;
    key = new RecordList(1, Records.HEADER_BYTES + keyBytes.length).addKey(keyBytes);
  }

  /** Returns a list with the key. */
  @Override
  public RecordList getRecords() {
    return key;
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

  /** Passes the held writes that may be sent to {@code sink}, and fails the expired ones. */
  void releaseWrites(Request.Sink sink, long nowNanos) {
    if (!hasChanged) {
      return;
    }
    hasChanged = false;
    RecordList lastSaved = null;
    Entry highest = null;
    boolean isBlocked = false;
    int keptCount = 0;
    for (int position = 0; position < entries.size(); position++) {
      Entry entry = entries.get(position);
      if (entry.isHeld && lastSaved != null) {
        entry.recordStored(lastSaved);
      }
      if (entry.isHeld && nowNanos - entry.request.deadlineNanos >= 0) {
        entry.request.finishRecord(entry.index, expiryOutcome);
      } else if (entry.isHeld && !isBlocked) {
        sendIfIndependent(entry, highest, sink);
      }
      if (entry.savedCopy != null) {
        lastSaved = entry.savedCopy;
      } else if (!entry.isFinished) {
        entries.set(keptCount++, entry);
        isBlocked |= entry.blocksLaterWrites();
        highest = selectHigher(highest, entry);
      }
    }
    entries.subList(keptCount, entries.size()).clear();
  }

  private void sendIfIndependent(Entry entry, @Nullable Entry highest, Request.Sink sink) {
    if (highest == null || entry.isIndependentOf(highest)) {
      entry.setHeld(false);
      maxSentSerial = Math.max(maxSentSerial, entry.serial);
      sink.addRecord(entry.request, entry.index);
    }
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
        entry.isRead = true;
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
