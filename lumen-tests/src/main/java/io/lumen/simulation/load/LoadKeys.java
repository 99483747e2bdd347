package io.lumen.simulation.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.RecordList;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.simulation.cluster.Invariant;
import io.lumen.simulation.cluster.Meters;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The keys of a load, with the sequences that a read of each may return. Unlike a {@code Meter}, a
 * key has no history, so that a run can write millions of records.
 */
public final class LoadKeys {
  private static final int KEY_BYTES = Meters.UNTRACKED_KEY_PREFIX.length() + 10;
  private static final int FIRST_KEY_NUMBER = 1_000_000_000;
  private static final byte[] VALUE = new byte[200];

  /** The size of each record, on the wire and in the log. */
  public static final int RECORD_BYTES = Records.HEADER_BYTES + KEY_BYTES + VALUE.length;

  private final byte[][] keys;
  private final long[] sentSequences;

  /** The counts cover the writes of each key above this sequence. */
  private final long[] uncountedSequences;

  private final long[] acknowledgementCounts;

  /** The highest sequence of each key that was acknowledged or read. */
  private final long[] confirmedSequences;

  /** Creates {@code keyCount} keys whose partitions pass {@code partitionFilter}. */
  public LoadKeys(int keyCount, IntPredicate partitionFilter) {
    this(FIRST_KEY_NUMBER, keyCount, partitionFilter);
  }

  private LoadKeys(int firstKeyNumber, int keyCount, IntPredicate partitionFilter) {
    keys =
        IntStream.range(firstKeyNumber, Integer.MAX_VALUE)
            .mapToObj(number -> (Meters.UNTRACKED_KEY_PREFIX + number).getBytes(UTF_8))
            .filter(key -> partitionFilter.test(Partitions.compute(key)))
            .limit(keyCount)
            .toArray(byte[][]::new);
    sentSequences = new long[keyCount];
    Arrays.fill(sentSequences, Records.ABSENT);
    confirmedSequences = sentSequences.clone();
    uncountedSequences = sentSequences.clone();
    acknowledgementCounts = new long[keyCount];
  }

  /** Creates keys of all partitions that no instance from the constructor has. */
  static LoadKeys createUnusedKeys(int keyCount) {
    return new LoadKeys(2 * FIRST_KEY_NUMBER, keyCount, _ -> true);
  }

  /** Leaves the writes so far out of the two counts, even if they are acknowledged later. */
  void resetCounts() {
    System.arraycopy(sentSequences, 0, uncountedSequences, 0, keys.length);
    Arrays.fill(acknowledgementCounts, 0);
  }

  long countWrites(IntPredicate partitionFilter) {
    return selectKeys(partitionFilter)
        .mapToLong(index -> sentSequences[index] - uncountedSequences[index])
        .sum();
  }

  long countAcknowledgements(IntPredicate partitionFilter) {
    return selectKeys(partitionFilter).mapToLong(index -> acknowledgementCounts[index]).sum();
  }

  private IntStream selectKeys(IntPredicate partitionFilter) {
    return IntStream.range(0, keys.length)
        .filter(index -> partitionFilter.test(Partitions.compute(keys[index])));
  }

  int getKeyCount() {
    return keys.length;
  }

  /** Adds the key's next reading to {@code records}, and returns its sequence. */
  long addNextReading(int keyIndex, RecordList records) {
    records.add(keys[keyIndex], ++sentSequences[keyIndex], VALUE);
    return sentSequences[keyIndex];
  }

  /** Adds the key to {@code records}, and returns the lowest sequence that a read may return. */
  long addKey(int keyIndex, RecordList records) {
    records.addKey(keys[keyIndex]);
    return confirmedSequences[keyIndex];
  }

  void recordAcknowledgement(int keyIndex, long sequence) {
    acknowledgementCounts[keyIndex] += sequence > uncountedSequences[keyIndex] ? 1 : 0;
    confirmSequence(keyIndex, sequence);
  }

  private void confirmSequence(int keyIndex, long sequence) {
    confirmedSequences[keyIndex] = Math.max(confirmedSequences[keyIndex], sequence);
  }

  void checkRead(int keyIndex, long sequence, long minSequence) {
    if (sequence < minSequence || sequence > sentSequences[keyIndex]) {
      Invariant.P3.check(
          false,
          "read %s#%d, but expected a sequence from %d to %d",
          new String(keys[keyIndex], UTF_8),
          sequence,
          minSequence,
          sentSequences[keyIndex]);
    }
    confirmSequence(keyIndex, sequence);
  }
}
