package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.ValueLimits;
import io.lumen.quorum.WriteRound;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The overlapping writes of one key, in the order of their calls. Each is sent, needs its own
 * quorum, and gets the outcome of sequential execution, in whatever order the homes see them. See
 * journal/decisions/write-order.md.
 *
 * <p>A write is <em>open</em> until it has a <em>verdict</em> from its homes or its queue. A
 * <em>cover</em> of a write is an upper bound on the versions acknowledged before its call: the
 * result of a read, or a write with the verdict SAVED, that was sent after that call.
 *
 * <p>Invariants:
 *
 * <ol>
 *   <li>A write is held while an earlier open one has another generation, its version with another
 *       value, or a lower version and no cover. So the first open write is never held.
 *   <li>It is also held while an earlier, lower one is open that may end as CONFLICT. Homes that
 *       got that value after the higher version would take it into a cut-off as a late reading.
 *   <li>The outcome that a write's first cover implies replaces the verdict SUPERSEDED only if a
 *       later, higher write has been sent, and the vote names no other record as the superseding
 *       one. A cover that implies STALE_GENERATION is on a quorum.
 *   <li>A write with a quorum finishes after the earlier ones that are not lower, and takes account
 *       of their outcomes, because it may have passed them.
 * </ol>
 */
final class WriteChain extends KeyTable.Owner {
  /** A concurrent read covers at least this part of the held writes, so a hot key has few. */
  private static final int READS_PER_ROUND_TRIP = 16;

  /** Concurrent reads of a sealed key would use up the budget for its retries. */
  private static final int MIN_WRITES_PER_CONCURRENT_READ = 16;

  /** One record of a request. */
  final class Entry {
    private final Request.Write request;
    private final int index;
    private final int byteCount;
    private final KeyVersion version;
    private final long serial = nextSerial++;
    private boolean isHeld;

    /** The entries below this serial were added before its first attempt; 0 if that is unknown. */
    private long sentEndSerial;

    /** The outcome that its first cover implies. */
    private @Nullable Outcome coveredOutcome;

    /** The outcome that the finished earlier writes imply, unless a higher version is stored. */
    private @Nullable Outcome inheritedOutcome;

    /** Whether a quorum holds its version or a higher one, so that no value of it can still win. */
    private boolean isValueDecided;

    /** Whether it was held for another value of its version. */
    private boolean hasRival;

    private boolean isResent;

    private @Nullable Outcome verdict;

    private Entry(Request.Write request, int index) {
      this.request = request;
      this.index = index;
      byteCount = request.getRecordSize(index);
      version = request.getRecords().getVersion(index);
    }

    WriteChain getChain() {
      return WriteChain.this;
    }

    boolean isHeld() {
      return isHeld;
    }

    void markSent() {
      if (!hasAttempt()) {
        sentEndSerial = nextSerial;
        // No write can overtake one whose outcome depends on its cover before that exists.
        if (coveredEndSerial > 0) {
          recordSentVersion(serial, version);
          RecordList records = request.getRecords();
          recordSentFingerprint(
              serial, Records.computeFingerprint(records.getBuffer(), records.getOffset(index)));
        }
      }
    }

    private boolean hasAttempt() {
      return sentEndSerial != 0;
    }

    /** {@link #advanceWrites} must follow. */
    void recordVerdict(Outcome newVerdict) {
      setHeld(false);
      verdict = newVerdict == Outcome.SUPERSEDED && mayBeOvertaken() ? coveredOutcome : newVerdict;
      if (newVerdict == Outcome.SAVED && heldCount > 0) {
        applyCover(sentEndSerial, request.getRecords(), index);
      }
      openWrites = null;
    }

    private void setHeld(boolean isNowHeld) {
      int delta = Boolean.compare(isNowHeld, isHeld);
      heldCount += delta;
      backlog.addHeldBytes((long) delta * byteCount);
      isHeld = isNowHeld;
    }

    private boolean mayBeOvertaken() {
      return coveredOutcome != null
          && getHighestSentAfter(serial).isAbove(version)
          && !isSupersededByOtherRecord();
    }

    /** Returns whether a vote names a record that is none of the later writes. */
    private boolean isSupersededByOtherRecord() {
      int fingerprint = request.getSupersedingFingerprint(index);
      return fingerprint != 0 && lastSerialsByFingerprint.getOrDefault(fingerprint, -1L) < serial;
    }

    private boolean mayConflict() {
      return hasRival || coveredOutcome == Outcome.CONFLICT || inheritedOutcome == Outcome.CONFLICT;
    }

    private boolean needsCover() {
      return coveredOutcome == null && !isBelowStored(inheritedOutcome);
    }

    private int compareWith(Entry other) {
      return version.compareTo(other.version);
    }

    private boolean isDuplicateOf(Entry other) {
      return findOutcomeAfter(other) == Outcome.SAVED;
    }

    private @Nullable Outcome findOutcomeAfter(Entry other) {
      return request.findImpliedOutcome(index, other.request.getRecords(), other.index);
    }

    /** Takes account of an earlier write that has finished with a quorum and {@code outcome}. */
    private void inheritOutcome(Entry earlier, Outcome outcome) {
      if (compareWith(earlier) > 0) {
        return;
      }
      isValueDecided = true;
      Outcome implied = Objects.requireNonNull(findOutcomeAfter(earlier));
      // If the earlier value was rejected, this other one may be the stored value.
      if (outcome != Outcome.CONFLICT || implied != Outcome.CONFLICT) {
        inheritedOutcome = selectOutcome(selectOutcome(implied, outcome), inheritedOutcome);
      }
    }

    /**
     * Holds a write that the homes rejected but that inherits an acknowledgement, for a cut-off.
     */
    private void holdForResend() {
      if (verdict == Outcome.CONFLICT && computeOutcome(verdict) != Outcome.CONFLICT && !isResent) {
        isResent = true;
        verdict = null;
        request.markIndeterminate(index);
        setHeld(true);
      }
    }

    /** A home that missed the saved value may have taken a later one before this duplicate. */
    private Outcome computeOutcome(Outcome quorumVerdict) {
      return quorumVerdict == Outcome.CONFLICT && repeatsSavedValue()
          ? Outcome.SAVED
          : selectOutcome(quorumVerdict, inheritedOutcome);
    }

    private boolean repeatsSavedValue() {
      return inheritedOutcome == Outcome.SAVED;
    }
  }

  /** A summary of the open writes among the first entries, which decides about the next entry. */
  private final class OpenWrites {
    private @Nullable Entry highest;
    private @Nullable Entry lowestUncovered;
    private @Nullable Entry lowestConflicting;
    private boolean hasSeveralGenerations;

    /** Whether a held write waits for the cover of an earlier one. */
    private boolean isCoverAwaited;

    /** Has the undecided ones of the first {@link #indexedCount}. Rising writes never need it. */
    private final Map<KeyVersion, Entry> lastEntriesByVersion = new HashMap<>();

    private int indexedCount;

    /** Returns whether the held entry at {@code position}, which is the next one, may be sent. */
    boolean maySend(int position) {
      Entry entry = entries.get(position);
      boolean isAboveUncovered = isAboveUncovered(entry);
      isCoverAwaited |= isAboveUncovered;
      boolean hasOtherValue = hasOtherValue(entry, position);
      entry.hasRival |= hasOtherValue;
      return !isAboveUncovered
          && !isAboveConflicting(entry)
          && !hasOtherGeneration(entry)
          && !hasOtherValue;
    }

    private boolean isAboveConflicting(Entry entry) {
      return lowestConflicting != null && entry.compareWith(lowestConflicting) > 0;
    }

    private boolean isAboveUncovered(Entry entry) {
      return lowestUncovered != null && entry.compareWith(lowestUncovered) > 0;
    }

    private boolean hasOtherGeneration(Entry entry) {
      return hasSeveralGenerations
          || (highest != null && highest.version.generation() != entry.version.generation());
    }

    private boolean hasOtherValue(Entry entry, int position) {
      if (isAboveAll(entry)) {
        return false;
      }
      for (; indexedCount < position; indexedCount++) {
        Entry earlier = entries.get(indexedCount);
        if (!earlier.isValueDecided) {
          lastEntriesByVersion.put(earlier.version, earlier);
        }
      }
      Entry last = lastEntriesByVersion.get(entry.version);
      return last != null && ((last.isHeld && last.hasRival) || !entry.isDuplicateOf(last));
    }

    private boolean isAboveAll(Entry entry) {
      return highest == null || entry.compareWith(highest) > 0;
    }

    boolean mayFinish(Entry entry) {
      return isAboveAll(entry);
    }

    void addEntry(Entry entry) {
      hasSeveralGenerations = hasOtherGeneration(entry);
      highest = isAboveAll(entry) ? entry : highest;
      if (entry.needsCover() && !isAboveUncovered(entry)) {
        lowestUncovered = entry;
      }
      if (entry.mayConflict() && !isAboveConflicting(entry)) {
        lowestConflicting = entry;
      }
    }
  }

  private final Backlog backlog;

  /** The unfinished writes. */
  private final List<Entry> entries = new ArrayList<>(2);

  /** Has all entries. It is null from a verdict or a cover until {@link #advanceWrites}. */
  private @Nullable OpenWrites openWrites = new OpenWrites();

  /** Whether it is in its sequencer's queue for {@link #advanceWrites}. */
  boolean isQueued;

  /** The sent writes that are above all later ones, so the versions fall as the serials rise. */
  private final TreeMap<Long, KeyVersion> sentVersionsBySerial = new TreeMap<>();

  /** The sent writes that may overtake an entry, in the order of their first attempts. */
  private final Map<Integer, Long> lastSerialsByFingerprint = new LinkedHashMap<>();

  private long nextSerial;
  private int heldCount;
  private int activeReadCount;

  /** The entries below this serial have a cover. */
  private long coveredEndSerial;

  /** The entries below this serial were added before the last read. */
  private long readEndSerial;

  /** The outcome of the write that finished last. */
  private Outcome lastOutcome = Outcome.SAVED;

  WriteChain(int keyHash, Backlog backlog) {
    super(keyHash);
    this.backlog = backlog;
  }

  @Override
  RecordList getRecords() {
    return entries.get(0).request.getRecords();
  }

  @Override
  int getRecordIndex(int keyIndex) {
    return entries.get(0).index;
  }

  /** The caller sends the write, unless it is held. */
  Entry addWrite(Request.Write request, int index) {
    var entry = new Entry(request, index);
    entries.add(entry);
    entry.setHeld(openWrites == null || !openWrites.maySend(entries.size() - 1));
    if (openWrites != null) {
      openWrites.addEntry(entry);
    }
    return entry;
  }

  private void recordSentVersion(long serial, KeyVersion version) {
    if (version.isAbove(getHighestSentAfter(serial))) {
      long firstSerial = entries.get(0).serial;
      sentVersionsBySerial.headMap(firstSerial).clear();
      for (var earlier = sentVersionsBySerial.lowerEntry(serial);
          earlier != null && !earlier.getValue().isAbove(version);
          earlier = sentVersionsBySerial.lowerEntry(serial)) {
        sentVersionsBySerial.remove(earlier.getKey());
      }
      sentVersionsBySerial.put(serial, version);
    }
  }

  private void recordSentFingerprint(long serial, int fingerprint) {
    long firstSerial = entries.get(0).serial;
    for (var serials = lastSerialsByFingerprint.values().iterator();
        serials.hasNext() && serials.next() < firstSerial; ) {
      serials.remove();
    }
    // The removal moves a repeated write to the end, where it retains no older ones.
    Long previousSerial = lastSerialsByFingerprint.remove(fingerprint);
    lastSerialsByFingerprint.put(
        fingerprint, previousSerial == null ? serial : Math.max(serial, previousSerial));
  }

  /** Returns the highest version among the sent writes that were added after {@code serial}. */
  private KeyVersion getHighestSentAfter(long serial) {
    var later = sentVersionsBySerial.higherEntry(serial);
    return later == null ? KeyVersion.NEVER_WRITTEN : later.getValue();
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  int getHeldCount() {
    return heldCount;
  }

  /** Returns whether the last write that finished was rejected, and so covered no other write. */
  boolean isLastWriteRejected() {
    return lastOutcome == Outcome.CONFLICT || isBelowStored(lastOutcome);
  }

  /**
   * Finishes the writes whose outcome is known, fails the held ones that have expired, and passes
   * the held ones that may be sent to {@code sink}.
   */
  void advanceWrites(Request.Sink sink, long nowNanos) {
    if (openWrites != null) {
      return;
    }
    var open = new OpenWrites();
    Entry highestFinished = null;
    int keptCount = 0;
    for (int position = 0; position < entries.size(); position++) {
      Entry entry = entries.get(position);
      if (highestFinished != null) {
        entry.inheritOutcome(highestFinished, Objects.requireNonNull(highestFinished.verdict));
      }
      entry.holdForResend();
      if (entry.isHeld && nowNanos - entry.request.deadlineNanos >= 0) {
        entry.recordVerdict(hasQuorum(lastOutcome) ? Outcome.OVERLOADED : lastOutcome);
      }
      Outcome verdict = entry.verdict;
      if (verdict != null && !hasQuorum(verdict)) {
        finishWrite(entry, verdict);
      } else if (verdict != null && open.mayFinish(entry)) {
        finishWrite(entry, entry.computeOutcome(verdict));
        highestFinished = selectHigherFinished(highestFinished, entry);
      } else {
        entries.set(keptCount++, entry);
        if (entry.isHeld && open.maySend(keptCount - 1)) {
          entry.setHeld(false);
          sink.addRecord(entry.request, entry.index);
        }
        if (verdict == null) {
          open.addEntry(entry);
        }
      }
    }
    entries.subList(keptCount, entries.size()).clear();
    openWrites = open;
  }

  private void finishWrite(Entry entry, Outcome outcome) {
    entry.verdict = outcome;
    lastOutcome = outcome;
    entry.request.setOutcome(entry.index, outcome);
  }

  /** Among writes of one version, CONFLICT implies the least about a later one. */
  private static Entry selectHigherFinished(@Nullable Entry earlier, Entry later) {
    if (earlier == null) {
      return later;
    }
    int order = later.compareWith(earlier);
    return order > 0 || (order == 0 && later.verdict != Outcome.CONFLICT) ? later : earlier;
  }

  private static boolean hasQuorum(Outcome outcome) {
    return outcome != Outcome.TIMEOUT && !outcome.isRefusal();
  }

  private static boolean isBelowStored(@Nullable Outcome outcome) {
    return outcome == Outcome.SUPERSEDED || outcome == Outcome.STALE_GENERATION;
  }

  /** Returns the outcome that stands for the higher stored version. */
  private static Outcome selectOutcome(Outcome left, @Nullable Outcome right) {
    return right != null && WriteRound.getPrecedence(right) > WriteRound.getPrecedence(left)
        ? right
        : left;
  }

  /** Returns whether a new read would release held writes. */
  boolean needsCover() {
    return openWrites != null
        && openWrites.isCoverAwaited
        && (activeReadCount == 0
            || nextSerial - readEndSerial
                >= Math.max(MIN_WRITES_PER_CONCURRENT_READ, heldCount / READS_PER_ROUND_TRIP));
  }

  /** Returns the key with a value limit that suffices to compare each unfinished write. */
  RecordList createReadKey() {
    int maxValueLength = 0;
    for (Entry entry : entries) {
      RecordList records = entry.request.getRecords();
      int valueLength = Records.getValueLength(records.getBuffer(), records.getOffset(entry.index));
      maxValueLength = Math.max(maxValueLength, valueLength);
    }
    byte[] keyBytes = getRecords().getKey(getRecordIndex(0));
    RecordList key = new RecordList(1, Records.HEADER_BYTES + keyBytes.length).addKey(keyBytes);
    ValueLimits.setLimit(key.getBuffer(), 0, maxValueLength + 1);
    return key;
  }

  /** Records the start of a read, and returns the {@code endSerial} of the writes it covers. */
  long startCover() {
    activeReadCount++;
    readEndSerial = nextSerial;
    return readEndSerial;
  }

  long getDeadlineNanos() {
    return entries.get(entries.size() - 1).request.deadlineNanos;
  }

  /** Returns whether {@code stored} would make a write stale, and so must be a durable result. */
  boolean needsDurableCover(RecordList stored) {
    long generation = stored.getGeneration(0);
    return entries.stream().anyMatch(it -> !hasCover(it) && it.version.generation() < generation);
  }

  /** {@link #advanceWrites} must follow. */
  void finishCover(long endSerial, RecordList stored) {
    activeReadCount--;
    applyCover(endSerial, stored, 0);
    openWrites = null;
  }

  /** A further cover may have seen the later writes that the first one released. */
  private void applyCover(long endSerial, RecordList stored, int storedIndex) {
    if (endSerial <= coveredEndSerial) {
      return;
    }
    for (int position = entries.size() - 1;
        position >= 0 && !hasCover(entries.get(position));
        position--) {
      Entry entry = entries.get(position);
      if (entry.serial < endSerial) {
        entry.coveredOutcome =
            Objects.requireNonNullElse(
                entry.request.findImpliedOutcome(entry.index, stored, storedIndex), Outcome.SAVED);
      }
    }
    coveredEndSerial = endSerial;
  }

  private boolean hasCover(Entry entry) {
    return entry.serial < coveredEndSerial;
  }

  /** Without a quorum, the held writes fail too. Otherwise the next change starts another read. */
  void failCover(long endSerial, Outcome outcome) {
    activeReadCount--;
    for (Entry entry : entries) {
      if (outcome != Outcome.UNAVAILABLE || entry.serial >= endSerial) {
        break;
      } else if (entry.isHeld) {
        entry.request.finishRecord(entry.index, outcome);
      }
    }
  }
}
