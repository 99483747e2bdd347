package io.lumen.cutoff;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects each key's highest version from the pages of several homes. Among its values, the one of
 * the most homes wins, and then the one that was received first.
 */
final class PageMerger {
  /** One value of the highest version so far. */
  private static final class Candidate {
    final long keyHash;
    ByteBuffer buffer;
    int offset;
    int pageMask;
    @Nullable Candidate otherValue;

    Candidate(long keyHash, ByteBuffer buffer, int offset, int pageMask) {
      this.keyHash = keyHash;
      this.buffer = buffer;
      this.offset = offset;
      this.pageMask = pageMask;
    }
  }

  private final RecordBatch batch = new RecordBatch();
  private final List<Candidate> candidates = new ArrayList<>();

  /** Open addressing by key hash. */
  private @Nullable Candidate[] slots = new Candidate[0];

  /**
   * Returns the merged records before the position {@code end}.
   *
   * @param omittedPageMask a record is left out if a page with a bit in this mask has it
   */
  ByteBuffer mergePages(List<Page> pages, long end, int omittedPageMask) {
    int totalBytes = pages.stream().mapToInt(page -> page.records().limit()).sum();
    slots = new Candidate[Integer.highestOneBit(totalBytes / Records.HEADER_BYTES + 1) * 2];
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      addPage(pages.get(pageIndex).records(), end, 1 << pageIndex);
    }
    var merged = new ByteSink(totalBytes / Math.max(1, pages.size()));
    for (Candidate candidate : candidates) {
      Candidate winner = selectValue(candidate);
      if ((winner.pageMask & omittedPageMask) == 0) {
        Records.appendCopy(merged, winner.buffer, winner.offset);
      }
    }
    candidates.clear();
    slots = new Candidate[0];
    return merged.toBuffer();
  }

  private void addPage(ByteBuffer records, long end, int pageMask) {
    for (int offset = 0; offset < records.limit(); ) {
      offset = batch.wrapPrefix(records, offset, records.limit(), 0);
      for (int index = 0; index < batch.getCount(); index++) {
        if (Positions.compute(batch.getPartition(index), batch.getKeyHash(index)) < end) {
          addRecord(batch.getKeyHash(index), records, batch.getOffset(index), pageMask);
        }
      }
    }
  }

  private void addRecord(long keyHash, ByteBuffer buffer, int offset, int pageMask) {
    for (int slot = (int) keyHash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
      Candidate candidate = slots[slot];
      if (candidate == null) {
        candidate = new Candidate(keyHash, buffer, offset, pageMask);
        slots[slot] = candidate;
        candidates.add(candidate);
        return;
      } else if (candidate.keyHash == keyHash
          && Records.haveSameKey(candidate.buffer, candidate.offset, buffer, offset)) {
        addVersion(candidate, buffer, offset, pageMask);
        return;
      }
    }
  }

  private static void addVersion(Candidate first, ByteBuffer buffer, int offset, int pageMask) {
    int order = Records.compareIgnoringValues(buffer, offset, first.buffer, first.offset);
    if (order > 0) {
      first.buffer = buffer;
      first.offset = offset;
      first.pageMask = pageMask;
      first.otherValue = null;
    } else if (order == 0) {
      addValue(first, buffer, offset, pageMask);
    }
  }

  private static void addValue(Candidate candidate, ByteBuffer buffer, int offset, int pageMask) {
    if (Records.isDuplicate(buffer, offset, candidate.buffer, candidate.offset)) {
      candidate.pageMask |= pageMask;
      if (Records.isReceivedEarlier(buffer, offset, candidate.buffer, candidate.offset)) {
        candidate.buffer = buffer;
        candidate.offset = offset;
      }
    } else if (candidate.otherValue == null) {
      candidate.otherValue = new Candidate(candidate.keyHash, buffer, offset, pageMask);
    } else {
      addValue(candidate.otherValue, buffer, offset, pageMask);
    }
  }

  private static Candidate selectValue(Candidate candidate) {
    if (candidate.otherValue == null) {
      return candidate;
    }
    Candidate other = selectValue(candidate.otherValue);
    int order = compareHomeCounts(candidate, other);
    if (order == 0) {
      order =
          Records.compareCopiesWithValues(
              candidate.buffer, candidate.offset, other.buffer, other.offset);
    }
    return order > 0 ? candidate : other;
  }

  private static int compareHomeCounts(Candidate left, Candidate right) {
    return Integer.bitCount(left.pageMask) - Integer.bitCount(right.pageMask);
  }
}
