package io.lumen.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.storage.Entries.AgeFilter;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgeFilterTest {
  private static final int SLOT_BITS = 8;
  private static final int MAX_AGE = 20;
  private static final long MAX_ADDRESS = (1L << SlabAllocator.ADDRESS_BITS) - 1;

  /** An entry keeps 28 bits of its commit number, of which the highest is its sign. */
  @ParameterizedTest
  @ValueSource(longs = {MAX_AGE, 1L << 27, 1L << 28, 3L << 28})
  void sweepsBetweenWritesFindExactlyTheOldEntries(long centerCommit) {
    var random = new SplittableRandom(1);
    var allocator = new SlabAllocator(Memory.MAPPED, StorageConfig.SMALL.pageBytes());
    var subTable = new SubTable(allocator, new PartitionSummaries(), 0, 0, SLOT_BITS);
    long[] commits = new long[subTable.getSlotCount()];
    for (long commit = Math.max(1, centerCommit - 4 * MAX_AGE);
        commit <= centerCommit + 4 * MAX_AGE;
        commit++) {
      for (int slot : random.ints(commits.length / MAX_AGE, 0, commits.length).toArray()) {
        long entry = Entries.create(random.nextBoolean() ? 1 : MAX_ADDRESS, commit);
        subTable.setEntry(slot, random.nextBoolean() ? entry : Entries.markCopied(entry, commit));
        commits[slot] = commit;
      }
      int minAge = random.nextInt(MAX_AGE);
      var filter = new AgeFilter(commit, minAge, minAge == 0 ? 0 : random.nextInt(minAge) + 1);
      long maxCommit = commit - minAge;
      int startSlot = random.nextBoolean() ? 0 : random.nextInt(commits.length);
      int[] slots = new int[random.nextInt(1, commits.length)];

      int count = subTable.collectAcceptedSlots(startSlot, filter, slots);

      assertThat(Arrays.copyOf(slots, count))
          .isEqualTo(
              IntStream.range(startSlot, commits.length)
                  .filter(slot -> commits[slot] != 0 && commits[slot] <= maxCommit)
                  .limit(slots.length)
                  .toArray());
    }
    allocator.close();
  }

  @Test
  void sweepFindsARecordThatWasStoredWithAnOldCommitAfterTheLastScan() {
    var table = new RecordTable(new SlabAllocator(Memory.HEAP, StorageConfig.TINY.pageBytes()));
    RecordBatch batch =
        TestRecords.createBatch(
            List.of(
                TestRecords.createVersion("{tag}young", 1, 1, 0),
                TestRecords.createVersion("{tag}old", 1, 1, 0)));
    table.store(batch, 0, 100, RecordTable.KEEP_RECEIVE_TIME);
    SubTable subTable = table.getSubTable(Positions.getStart(batch.getPartition(0)));
    var filter = AgeFilter.forCommitsBefore(100, 50, 70);
    int[] slots = new int[2];
    assertThat(subTable.collectAcceptedSlots(0, filter, slots)).isZero();

    table.store(batch, 1, 49, RecordTable.KEEP_RECEIVE_TIME);

    assertThat(subTable.collectAcceptedSlots(0, filter, slots)).isOne();
  }
}
