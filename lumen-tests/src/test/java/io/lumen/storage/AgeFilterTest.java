package io.lumen.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.storage.Entries.AgeFilter;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgeFilterTest {
  private static final int SLOT_BITS = 8;
  private static final int MAX_AGE = 20;
  private static final long MAX_ADDRESS = (1L << SlabAllocator.ADDRESS_BITS) - 1;

  /** An entry keeps 28 bits of its commit number, of which the highest is its sign. */
  @ParameterizedTest
  @ValueSource(longs = {MAX_AGE, 1L << 27, 1L << 28, 3L << 28})
  void nativeSweepFindsExactlyTheOldEntriesAroundCommit(long centerCommit) {
    var random = new SplittableRandom(1);
    var allocator = new SlabAllocator(Memory.MAPPED, StorageConfig.SMALL.pageBytes());
    var subTable = new SubTable(allocator, new PartitionSummaries(), 0, 0, SLOT_BITS);
    for (long commit = Math.max(MAX_AGE, centerCommit - MAX_AGE);
        commit <= centerCommit + 2 * MAX_AGE;
        commit++) {
      int[] ages = random.ints(subTable.getSlotCount(), -MAX_AGE, MAX_AGE).toArray();
      for (int slot = 0; slot < ages.length; slot++) {
        long entry = Entries.create(random.nextBoolean() ? 1 : MAX_ADDRESS, commit - ages[slot]);
        entry = random.nextBoolean() ? entry : Entries.markCopied(entry, commit - ages[slot]);
        subTable.setEntry(slot, ages[slot] < 0 ? Entries.NONE : entry);
      }
      for (int minAge : IntStream.rangeClosed(0, MAX_AGE).toArray()) {
        int[] slots = new int[ages.length + 1];

        int count = subTable.collectAcceptedSlots(0, new AgeFilter(commit, minAge), slots);

        assertThat(Arrays.copyOf(slots, count))
            .isEqualTo(IntStream.range(0, ages.length).filter(it -> ages[it] >= minAge).toArray());
      }
    }
    allocator.close();
  }
}
