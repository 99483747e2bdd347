package io.lumen.cutoff;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.ring.ReplicaSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects each key's highest version from the pages of several homes. The answer is a conflict
 * marker unless the pages prove which of its values counts.
 *
 * <ul>
 *   <li>Of two values, one needs two voters.
 *   <li>A version is <em>contested</em> if only one voter answers with it, and it is known to have
 *       another value after the cut-off's time. If two other voters have answered, it was never
 *       acknowledged, and their answers cover every write that was.
 *   <li>Two voters prove nothing if a home has met such a later value: one of them may have got its
 *       value only after a higher version, although the writer got CONFLICT.
 * </ul>
 */
final class PageMerger {
  /** One value of one version. A key's candidates form a list, by descending version. */
  private static final class Candidate {
    final long keyHash;
    ByteBuffer buffer;
    int offset;
    int pageMask;
    boolean hasLaterValue;

    /** Whether the conflict space of a home has this very version. */
    boolean wasRejected;

    @Nullable Candidate next;

    Candidate(long keyHash, ByteBuffer buffer, int offset, int pageMask) {
      this.keyHash = keyHash;
      this.buffer = buffer;
      this.offset = offset;
      this.pageMask = pageMask;
    }

    boolean hasSameBytes(ByteBuffer other, int otherOffset, int size) {
      return Records.getSize(buffer, offset) == size
          && buffer.slice(offset, size).equals(other.slice(otherOffset, size));
    }

    boolean isMarker() {
      return ConflictMarkers.isMarker(buffer, offset);
    }

    Candidate createMarker() {
      var marker = new ByteSink();
      ConflictMarkers.append(marker, buffer, offset);
      return new Candidate(keyHash, marker.toBuffer(), 0, 0);
    }

    int compareVersion(ByteBuffer other, int otherOffset) {
      return Records.compareIgnoringValues(buffer, offset, other, otherOffset);
    }
  }

  private final List<Page> pages;
  private final long end;
  private final int voterMask;
  private final Transfer.Kind kind;

  /** Each key's first candidate, in the order of the pages. */
  private final @Nullable Candidate[] candidates;

  /** One more than each key's index in {@link #candidates}, with open addressing by key hash. */
  private final int[] slots;

  private int keyCount;
  private boolean hasUndecidedKey;

  private PageMerger(List<Page> pages, long end, int voterCount, Transfer.Kind kind) {
    this.pages = pages;
    this.end = end;
    this.kind = kind;
    voterMask = (1 << voterCount) - 1;
    int maxKeyCount = pages.stream().mapToInt(page -> countRecords(page.records())).sum();
    slots = new int[Integer.highestOneBit(maxKeyCount + 1) * 2];
    candidates = new Candidate[maxKeyCount];
  }

  private static int countRecords(ByteBuffer records) {
    int count = 0;
    for (int offset = 0; offset < records.limit(); count++) {
      offset += Records.checkRecord(records, offset, records.limit(), Records.ABSENT);
    }
    return count;
  }

  /** Returns the merged records before the position {@code end}. */
  static MergedPage computeResult(List<Page> pages, long end) {
    return new PageMerger(pages, end, pages.size(), Transfer.Kind.COMPUTE_RESULT)
        .mergePages(0, Frame.EMPTY_BODY);
  }

  /** Returns what {@code ownPage} lacks of the merged records, and the others' conflicts. */
  static MergedPage computeAdditions(List<Page> otherPages, Page ownPage, Transfer.Kind kind) {
    List<Page> pages = new ArrayList<>(otherPages);
    pages.add(ownPage);
    int voterCount = kind == Transfer.Kind.REFRESH_OPEN ? pages.size() : otherPages.size();
    var merger = new PageMerger(pages, ownPage.end(), voterCount, kind);
    var conflicts = new ByteSink();
    otherPages.forEach(page -> conflicts.put(page.conflicts()));
    return merger.mergePages(1 << otherPages.size(), conflicts.toBuffer());
  }

  /** Omits a record if a page with a bit in {@code omittedPageMask} has it. */
  private MergedPage mergePages(int omittedPageMask, ByteBuffer conflicts) {
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      addRecords(pages.get(pageIndex), 1 << pageIndex);
    }
    boolean hasSingleVoterAnswer = hasSingleVoterAnswer();
    for (Page page : pages) {
      ByteBuffer entries = hasSingleVoterAnswer ? page.laterVersions() : Frame.EMPTY_BODY;
      for (int offset = 0; offset < entries.limit(); offset += LaterVersions.ENTRY_BYTES) {
        markLaterValue(entries, offset);
      }
      markConflicts(page.conflicts());
    }
    var merged = new ByteSink(pages.isEmpty() ? 0 : pages.getFirst().records().limit());
    List<byte[]> markedKeys = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      Candidate winner = selectAnswer(candidates[index]);
      // A refresh leaves a key with a marker to the closing.
      if (winner == null
          || (winner.pageMask & omittedPageMask) != 0
          || (kind == Transfer.Kind.REFRESH_OPEN && winner.isMarker())) {
        continue;
      }
      Records.appendCopy(merged, winner.buffer, winner.offset);
      if (winner.isMarker()) {
        markedKeys.add(Records.copyKey(winner.buffer, winner.offset));
      }
    }
    return new MergedPage(
        end, merged.toBuffer(), conflicts, hasSingleVoterAnswer, hasUndecidedKey, markedKeys);
  }

  /** The homes list mostly equal records in the same order, which then need no hash. */
  private void addRecords(Page page, int pageMask) {
    ByteBuffer records = page.records();
    int nextKeyIndex = 0;
    for (int offset = 0, size; offset < records.limit(); offset += size) {
      size = Records.getSize(records, offset);
      if (nextKeyIndex < keyCount
          && getCandidate(nextKeyIndex).hasSameBytes(records, offset, size)) {
        getCandidate(nextKeyIndex++).pageMask |= pageMask;
        continue;
      }
      long keyHash = Records.hashKey(records, offset);
      if (page.end() <= end
          || Positions.compute(Records.computePartition(records, offset), keyHash) < end) {
        nextKeyIndex = addRecord(keyHash, records, offset, pageMask) + 1;
      }
    }
  }

  private Candidate getCandidate(int keyIndex) {
    return Objects.requireNonNull(candidates[keyIndex]);
  }

  /** Returns the slot of the record's key, which may be empty. */
  private int findSlot(long keyHash, ByteBuffer buffer, int offset) {
    int slotMask = slots.length - 1;
    int slot = (int) keyHash & slotMask;
    for (; slots[slot] != 0; slot = (slot + 1) & slotMask) {
      Candidate candidate = getCandidate(slots[slot] - 1);
      if (candidate.keyHash == keyHash
          && Records.haveSameKey(candidate.buffer, candidate.offset, buffer, offset)) {
        break;
      }
    }
    return slot;
  }

  /** Returns the index of the record's key. */
  private int addRecord(long keyHash, ByteBuffer buffer, int offset, int pageMask) {
    int slot = findSlot(keyHash, buffer, offset);
    if (slots[slot] == 0) {
      slots[slot] = ++keyCount;
    }
    int keyIndex = slots[slot] - 1;
    candidates[keyIndex] = insertRecord(candidates[keyIndex], keyHash, buffer, offset, pageMask);
    return keyIndex;
  }

  /** Returns the first candidate of the list, after the record has joined it. */
  private static Candidate insertRecord(
      @Nullable Candidate first, long keyHash, ByteBuffer buffer, int offset, int pageMask) {
    if (first == null || first.compareVersion(buffer, offset) < 0) {
      var candidate = new Candidate(keyHash, buffer, offset, pageMask);
      candidate.next = first;
      return candidate;
    } else if (Records.isDuplicate(buffer, offset, first.buffer, first.offset)) {
      first.pageMask |= pageMask;
      if (Records.isReceivedEarlier(buffer, offset, first.buffer, first.offset)) {
        first.buffer = buffer;
        first.offset = offset;
      }
    } else {
      first.next = insertRecord(first.next, keyHash, buffer, offset, pageMask);
    }
    return first;
  }

  private boolean hasSingleVoterAnswer() {
    for (int index = 0; index < keyCount; index++) {
      if (!isQuorum(getCandidate(index).pageMask)) {
        return true;
      }
    }
    return false;
  }

  private boolean isQuorum(int pageMask) {
    return Integer.bitCount(pageMask & voterMask) >= ReplicaSet.QUORUM_SIZE;
  }

  private void markLaterValue(ByteBuffer entries, int offset) {
    long keyHash = LaterVersions.getKeyHash(entries, offset);
    int slotMask = slots.length - 1;
    for (int slot = (int) keyHash & slotMask; slots[slot] != 0; slot = (slot + 1) & slotMask) {
      for (Candidate it = candidates[slots[slot] - 1];
          it != null && it.keyHash == keyHash;
          it = it.next) {
        it.hasLaterValue |= LaterVersions.hasOtherValue(entries, offset, it.buffer, it.offset);
      }
    }
  }

  /** A conflict may have replaced that of a lower version in its space, so it stands for those. */
  private void markConflicts(ByteBuffer conflicts) {
    for (int offset = 0, size; offset < conflicts.limit(); offset += size) {
      size = Records.checkRecord(conflicts, offset, conflicts.limit(), Records.ABSENT);
      int slot = findSlot(Records.hashKey(conflicts, offset), conflicts, offset);
      Candidate first = slots[slot] == 0 ? null : candidates[slots[slot] - 1];
      for (Candidate it = first; it != null; it = it.next) {
        int order = it.compareVersion(conflicts, offset);
        it.hasLaterValue |= order <= 0;
        it.wasRejected |= order == 0;
      }
    }
  }

  /** Returns null if the key has no answer. */
  private @Nullable Candidate selectAnswer(@Nullable Candidate first) {
    int excludedMask = 0;
    for (Candidate next = first; next != null; ) {
      Candidate winner = next;
      boolean isTie = false;
      int markerMask = next.isMarker() ? next.pageMask : 0;
      for (next = next.next;
          next != null && next.compareVersion(winner.buffer, winner.offset) == 0;
          next = next.next) {
        isTie = true;
        markerMask |= next.isMarker() ? next.pageMask : 0;
        winner = isMajorityValue(next) ? next : winner;
      }
      if (isQuorum(winner.pageMask & ~markerMask)) {
        // A copy passes the conflict space on, so the closing applies this rule to it too.
        return kind == Transfer.Kind.COMPUTE_RESULT && winner.wasRejected
            ? winner.createMarker()
            : winner;
      } else if (isTie || markerMask != 0) {
        return markUndecided(winner);
      } else if (!winner.hasLaterValue || Records.isTombstone(winner.buffer, winner.offset)) {
        // A tombstone has no second value, and no marker can stand for it.
        return winner;
      }
      excludedMask |= winner.pageMask;
      if (!isQuorum(~excludedMask)) {
        return markUndecided(winner);
      }
    }
    return null;
  }

  private boolean isMajorityValue(Candidate candidate) {
    return isQuorum(candidate.pageMask) && !candidate.isMarker();
  }

  private Candidate markUndecided(Candidate candidate) {
    hasUndecidedKey = true;
    return candidate.createMarker();
  }
}
