package io.lumen.storage;

import io.lumen.protocol.Partitions;
import java.util.Arrays;

/**
 * A list of replayed records that are in their chunks, and in no index yet. It has all that an
 * insertion needs, so that a record is read again only if its key's hash is in the index.
 */
final class StagedRecords {
  private static final int WORDS_PER_RECORD = 4;
  private static final int ENTRY_WORD = 1;
  private static final int DIGEST_WORD = 2;

  /** From the lowest bit: the partition, the merge flag, the table's index and the descriptor. */
  private static final int FIELDS_WORD = 3;

  private static final int MERGE_FLAG = Partitions.COUNT;

  /** Leaves 16 bits, for more tables than any heap holds. */
  private static final int TABLE_SHIFT = 16;

  private long[] words = new long[0];
  private int count;

  /** Returns the fields that the records of one call of the loader share. */
  static int encodeOrigin(int tableIndex, boolean isMerge) {
    return tableIndex << TABLE_SHIFT | (isMerge ? MERGE_FLAG : 0);
  }

  void addRecord(long keyHash, long entry, long digest, int descriptor, int partition, int origin) {
    resize(count + 1);
    long fields = (long) descriptor << Integer.SIZE | Integer.toUnsignedLong(origin | partition);
    setWords(count - 1, keyHash, entry, digest, fields);
  }

  void copyRecord(int index, StagedRecords source, int sourceIndex) {
    setWords(
        index,
        source.getKeyHash(sourceIndex),
        source.getEntry(sourceIndex),
        source.getDigest(sourceIndex),
        source.getFields(sourceIndex));
  }

  /** Any added records are undefined. */
  void resize(int newCount) {
    count = newCount;
    if (words.length < WORDS_PER_RECORD * count) {
      words = Arrays.copyOf(words, WORDS_PER_RECORD * (count + count / 4));
    }
  }

  int getCount() {
    return count;
  }

  long getKeyHash(int index) {
    return words[WORDS_PER_RECORD * index];
  }

  long getEntry(int index) {
    return words[WORDS_PER_RECORD * index + ENTRY_WORD];
  }

  long getDigest(int index) {
    return words[WORDS_PER_RECORD * index + DIGEST_WORD];
  }

  int getPartition(int index) {
    return (int) getFields(index) & (Partitions.COUNT - 1);
  }

  /** See {@link SpaceChange#isMerge}. */
  boolean isMerge(int index) {
    return (getFields(index) & MERGE_FLAG) != 0;
  }

  int getTableIndex(int index) {
    return (int) getFields(index) >>> TABLE_SHIFT;
  }

  int getDescriptor(int index) {
    return (int) (getFields(index) >>> Integer.SIZE);
  }

  private long getFields(int index) {
    return words[WORDS_PER_RECORD * index + FIELDS_WORD];
  }

  private void setWords(int index, long keyHash, long entry, long digest, long fields) {
    int first = WORDS_PER_RECORD * index;
    words[first] = keyHash;
    words[first + ENTRY_WORD] = entry;
    words[first + DIGEST_WORD] = digest;
    words[first + FIELDS_WORD] = fields;
  }
}
