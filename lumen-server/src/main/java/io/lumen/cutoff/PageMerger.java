package io.lumen.cutoff;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.ring.ReplicaSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects each key's highest version from the pages of several homes. Among its values, the one of
 * the most homes wins, and then the one that was received first.
 *
 * <p>A version is <em>contested</em> if only one voter answers with it, and it is known to have
 * another value after the cut-off's time. If two other voters have answered, it was never
 * acknowledged, and their answers cover every write that was. Otherwise the key is undecided.
 *
 * <p>So is a tie that the third home may have broken with a vote that it no longer has, because it
 * abstains or has overwritten its value with a contested version.
 */
final class PageMerger {
  /** One value of one version. A key's candidates form a list, by descending version. */
  private static final class Candidate {
    final long keyHash;
    ByteBuffer buffer;
    int offset;
    int pageMask;
    boolean hasLaterValue;
    @Nullable Candidate next;

    Candidate(long keyHash, ByteBuffer buffer, int offset, int pageMask) {
      this.keyHash = keyHash;
      this.buffer = buffer;
      this.offset = offset;
      this.pageMask = pageMask;
    }

    int compareVersion(ByteBuffer other, int otherOffset) {
      return Records.compareIgnoringValues(buffer, offset, other, otherOffset);
    }
  }

  private interface KeyVisitor {
    /** {@code slot} is that of the record's key, and may be empty. */
    void visitRecord(int slot, long keyHash, ByteBuffer buffer, int offset);
  }

  private final List<Page> pages;
  private final long end;
  private final int voterMask;
  private final boolean hasAbstention;
  private final RecordBatch batch = new RecordBatch();

  /** Each key's first candidate, with open addressing by key hash. */
  private final @Nullable Candidate[] slots;

  /** The occupied slots, in the order of the pages. */
  private final int[] usedSlots;

  private int keyCount;
  private boolean hasTie;
  private byte @Nullable [] undecidedKey;

  private PageMerger(List<Page> pages, long end, int voterCount, boolean hasAbstention) {
    this.pages = pages;
    this.end = end;
    this.hasAbstention = hasAbstention;
    voterMask = (1 << voterCount) - 1;
    int maxKeyCount = pages.stream().mapToInt(page -> countRecords(page.records())).sum();
    slots = new Candidate[Integer.highestOneBit(maxKeyCount + 1) * 2];
    usedSlots = new int[maxKeyCount];
  }

  private static int countRecords(ByteBuffer records) {
    int count = 0;
    for (int offset = 0; offset < records.limit(); count++) {
      offset += Records.checkRecord(records, offset, records.limit(), Records.ABSENT);
    }
    return count;
  }

  /** Returns the merged records before the position {@code end}. */
  static MergedPage computeResult(List<Page> pages, long end, boolean hasAbstention) {
    return new PageMerger(pages, end, pages.size(), hasAbstention).mergePages(0, Frame.EMPTY_BODY);
  }

  /** Returns what {@code ownPage} lacks of the merged records, and the others' conflicts. */
  static MergedPage computeAdditions(
      List<Page> otherPages, Page ownPage, boolean isOwnPageVoter, boolean hasAbstention) {
    List<Page> pages = new ArrayList<>(otherPages);
    pages.add(ownPage);
    int voterCount = isOwnPageVoter ? pages.size() : otherPages.size();
    var merger = new PageMerger(pages, ownPage.end(), voterCount, hasAbstention);
    var conflicts = new ByteSink();
    otherPages.forEach(page -> conflicts.put(page.conflicts()));
    return merger.mergePages(1 << otherPages.size(), conflicts.toBuffer());
  }

  /** Omits a record if a page with a bit in {@code omittedPageMask} has it. */
  private MergedPage mergePages(int omittedPageMask, ByteBuffer conflicts) {
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      int pageMask = 1 << pageIndex;
      visitRecords(
          pages.get(pageIndex).records(),
          (slot, keyHash, buffer, offset) -> addRecord(slot, keyHash, buffer, offset, pageMask));
    }
    if (hasSingleVoterAnswer()) {
      for (Page page : pages) {
        ByteBuffer entries = page.laterVersions();
        for (int offset = 0; offset < entries.limit(); offset += LaterVersions.ENTRY_BYTES) {
          markLaterValue(entries, offset);
        }
        visitRecords(page.conflicts(), this::markConflict);
      }
    }
    var merged = new ByteSink(pages.isEmpty() ? 0 : pages.getFirst().records().limit());
    for (int index = 0; index < keyCount; index++) {
      Candidate winner = selectAnswer(slots[usedSlots[index]]);
      if (winner != null && (winner.pageMask & omittedPageMask) == 0) {
        Records.appendCopy(merged, winner.buffer, winner.offset);
      }
    }
    return new MergedPage(end, merged.toBuffer(), conflicts, hasTie, undecidedKey);
  }

  private void visitRecords(ByteBuffer records, KeyVisitor visitor) {
    for (int next = 0; next < records.limit(); ) {
      next = batch.wrapPrefix(records, next, records.limit(), Records.ABSENT);
      for (int index = 0; index < batch.getCount(); index++) {
        long keyHash = batch.getKeyHash(index);
        if (Positions.compute(batch.getPartition(index), keyHash) < end) {
          int offset = batch.getOffset(index);
          visitor.visitRecord(findSlot(keyHash, records, offset), keyHash, records, offset);
        }
      }
    }
  }

  private int findSlot(long keyHash, ByteBuffer buffer, int offset) {
    for (int slot = (int) keyHash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
      Candidate candidate = slots[slot];
      if (candidate == null
          || (candidate.keyHash == keyHash
              && Records.haveSameKey(candidate.buffer, candidate.offset, buffer, offset))) {
        return slot;
      }
    }
  }

  private void addRecord(int slot, long keyHash, ByteBuffer buffer, int offset, int pageMask) {
    if (slots[slot] == null) {
      usedSlots[keyCount++] = slot;
    }
    slots[slot] = insertRecord(slots[slot], keyHash, buffer, offset, pageMask);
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
      if (!isQuorum(Objects.requireNonNull(slots[usedSlots[index]]).pageMask)) {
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
    for (int slot = (int) keyHash & slotMask; slots[slot] != null; slot = (slot + 1) & slotMask) {
      for (Candidate it = slots[slot]; it != null && it.keyHash == keyHash; it = it.next) {
        it.hasLaterValue |= LaterVersions.hasOtherValue(entries, offset, it.buffer, it.offset);
      }
    }
  }

  /** A conflict may have replaced that of a lower version in its space, so it stands for those. */
  private void markConflict(int slot, long keyHash, ByteBuffer conflicts, int offset) {
    for (Candidate it = slots[slot]; it != null; it = it.next) {
      it.hasLaterValue |= it.compareVersion(conflicts, offset) <= 0;
    }
  }

  /** Returns null if the key has no answer, or is undecided. */
  private @Nullable Candidate selectAnswer(@Nullable Candidate first) {
    int excludedMask = 0;
    for (Candidate next = first; next != null; ) {
      Candidate winner = next;
      int versionMask = winner.pageMask;
      for (next = next.next;
          next != null && next.compareVersion(winner.buffer, winner.offset) == 0;
          next = next.next) {
        versionMask |= next.pageMask;
        winner = selectValue(winner, next);
      }
      if (!winner.hasLaterValue || isQuorum(versionMask)) {
        boolean isTie = versionMask != winner.pageMask && !isQuorum(winner.pageMask);
        hasTie |= isTie;
        boolean lacksVote = hasAbstention || (excludedMask & voterMask & ~versionMask) != 0;
        return isTie && lacksVote ? markUndecided(winner) : winner;
      }
      excludedMask |= versionMask;
      if (!isQuorum(~excludedMask)) {
        return markUndecided(winner);
      }
    }
    return null;
  }

  /** Returns null, the answer of an undecided key. */
  private @Nullable Candidate markUndecided(Candidate candidate) {
    undecidedKey = Records.copyKey(candidate.buffer, candidate.offset);
    return null;
  }

  private Candidate selectValue(Candidate left, Candidate right) {
    int order = compareHomeCounts(left.pageMask & voterMask, right.pageMask & voterMask);
    if (order == 0) {
      order = Records.compareCopiesWithValues(left.buffer, left.offset, right.buffer, right.offset);
    }
    return order > 0 ? left : right;
  }

  private static int compareHomeCounts(int leftPageMask, int rightPageMask) {
    return Integer.bitCount(leftPageMask) - Integer.bitCount(rightPageMask);
  }
}
