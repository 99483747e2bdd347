package io.lumen.client;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Limits;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriteTimestamp;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records or keys in their wire encoding: the batch form that needs no object per record.
 *
 * <p>Not thread-safe. A request sends the records that the list held at the call, so the list can
 * be cleared and refilled as soon as the call returns. Every {@code add} method throws {@link
 * IllegalArgumentException}, and adds nothing, if the record is invalid or the list would exceed 2
 * GiB.
 */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
public final class RecordList {
  /**
   * The number of open snapshots that share {@link #bytes} and {@link #offsets}, or null before the
   * first. Invariant: while it is positive, that memory is only appended to.
   */
  private @Nullable AtomicInteger snapshotCount;

  private ByteSink bytes;
  private int[] offsets;
  private int size;
  private boolean hasDeletion;

  /** By index, or null if no record has one. Snapshots share it, so {@link #clear} drops it. */
  private @Nullable WriteTimestamp @Nullable [] timestamps;

  /** Creates an empty list. */
  public RecordList() {
    this(8, 256);
  }

  /**
   * Creates an empty list with room for this many records and encoded bytes; it grows by itself.
   */
  public RecordList(int recordCapacity, int byteCapacity) {
    this(recordCapacity, new ByteSink(byteCapacity));
  }

  private RecordList(int recordCapacity, ByteSink bytes) {
    this.bytes = bytes;
    offsets = new int[Math.max(1, recordCapacity)];
  }

  private RecordList(RecordList origin) {
    snapshotCount = origin.snapshotCount;
    bytes = origin.bytes.share();
    offsets = origin.offsets;
    size = origin.size;
    hasDeletion = origin.hasDeletion;
    timestamps = origin.timestamps;
  }

  /**
   * Creates an empty list whose memory {@link #release} returns to a pool. An earlier result of
   * {@link #getBuffer} must not be used once such a list has grown.
   *
   * @hidden
   */
  public static RecordList createPooled(int recordCapacity, int byteCapacity) {
    return new RecordList(recordCapacity, new ByteSink(byteCapacity, true));
  }

  /**
   * Creates a pooled list with the records of a frame.
   *
   * @hidden
   */
  public static RecordList copyOf(RecordBatch batch) {
    RecordList list = createPooled(batch.getCount(), batch.getByteCount());
    list.bytes.put(batch.getBuffer(), batch.getOffset(0), batch.getByteCount());
    for (; list.size < batch.getCount(); list.size++) {
      list.offsets[list.size] = batch.getOffset(list.size) - batch.getOffset(0);
    }
    return list;
  }

  /** Grows the list, if necessary, so that {@code byteCount} more encoded bytes fit. */
  public void ensureSpace(int byteCount) {
    bytes.ensureSpace(byteCount);
  }

  /** Adds a record to write, copying the key and the value. */
  public RecordList add(byte[] key, long sequence, byte[] value) {
    return add(wrap(key), 0, key.length, sequence, wrap(value), 0, value.length);
  }

  /** Adds a record to write, copying it from ranges of little-endian buffers. */
  public RecordList add(
      ByteBuffer key,
      int keyOffset,
      int keyLength,
      long sequence,
      ByteBuffer value,
      int valueOffset,
      int valueLength) {
    Limits.checkSequence(sequence);
    if (value.order() != ByteOrder.LITTLE_ENDIAN) {
      throw new IllegalArgumentException("value buffer must be little-endian");
    }
    checkRange("key", key, keyOffset, keyLength);
    checkRange("value", value, valueOffset, valueLength);
    reserveRecord(keyLength, valueLength);
    Records.append(bytes, key, keyOffset, keyLength, sequence, value, valueOffset, valueLength);
    return this;
  }

  /**
   * Adds a deletion to write: it removes the readings of {@code key} up to {@code sequence}. Like a
   * deleted key in a result, its element has no reading.
   */
  public RecordList addDeletion(byte[] key, long sequence) {
    Limits.checkSequence(sequence);
    return addTombstone(key, 0, sequence);
  }

  /**
   * Returns whether a deletion or a tombstone was added to this list, or to the one it is a copy
   * of.
   *
   * @hidden
   */
  public boolean hasDeletion() {
    return hasDeletion;
  }

  /**
   * Adds a tombstone; with the sequence -1, a reset marker.
   *
   * @hidden
   */
  public RecordList addTombstone(byte[] key, int generation, long sequence) {
    addKey(key);
    Records.setTombstone(getBuffer(), getOffset(size - 1), sequence);
    Records.setGeneration(getBuffer(), getOffset(size - 1), generation);
    hasDeletion = true;
    return this;
  }

  /** Adds a key to read. */
  public RecordList addKey(byte[] key) {
    return addKey(ByteBuffer.wrap(key), 0, key.length);
  }

  /** Adds a key to read, copying it from a range of a buffer. */
  public RecordList addKey(ByteBuffer key, int keyOffset, int keyLength) {
    checkRange("key", key, keyOffset, keyLength);
    reserveRecord(keyLength, 0);
    Records.append(bytes, key, keyOffset, keyLength, Records.ABSENT, Frame.EMPTY_BODY, 0, 0);
    return this;
  }

  private static void checkRange(String name, ByteBuffer buffer, int offset, int length) {
    if (length > buffer.limit() - (long) offset || offset < 0) {
      throw new IllegalArgumentException(
          "%s range exceeds its buffer: offset=%d, length=%d, limit=%d"
              .formatted(name, offset, length, buffer.limit()));
    }
  }

  /** Counts a record, so the caller must have checked everything else that can fail. */
  private void reserveRecord(int keyLength, int valueLength) {
    Limits.checkKeyLength(keyLength);
    Limits.checkValueLength(valueLength);
    bytes.ensureSpace(Records.HEADER_BYTES + keyLength + valueLength);
    if (size == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * size);
    }
    offsets[size++] = bytes.getSize();
  }

  /** Returns the number of records. */
  public int size() {
    return size;
  }

  /** Removes all records. It keeps the memory, unless a request in flight still reads that. */
  public void clear() {
    detachFromSnapshots(getByteCount());
    size = 0;
    hasDeletion = false;
    timestamps = null;
    bytes.clear();
  }

  /**
   * Removes all records and gives up their memory. The call is optional. It lets later requests
   * reuse the memory of a read's result.
   */
  public void release() {
    detachFromSnapshots(0);
    size = 0;
    hasDeletion = false;
    timestamps = null;
    bytes.release();
  }

  private void detachFromSnapshots(int byteCapacity) {
    if (snapshotCount != null && snapshotCount.get() > 0) {
      snapshotCount = null;
      bytes = new ByteSink(byteCapacity);
      offsets = new int[Math.max(1, size)];
    }
  }

  /** Returns the present records, which no change of this list affects until they are closed. */
  RecordList openSnapshot() {
    if (snapshotCount == null) {
      snapshotCount = new AtomicInteger();
    }
    snapshotCount.incrementAndGet();
    return new RecordList(this);
  }

  /** Lets the origin of this snapshot reuse the memory. Callable from any thread, once. */
  void closeSnapshot() {
    Objects.requireNonNull(snapshotCount).decrementAndGet();
  }

  /** Returns a copy of the key at {@code index}. */
  public byte[] getKey(int index) {
    return Records.copyKey(getBuffer(), getOffset(index));
  }

  /** Returns the sequence at {@code index}, or -1 for a key that has no reading. */
  public long getSequence(int index) {
    int offset = getOffset(index);
    return Records.isTombstone(getBuffer(), offset)
        ? Records.ABSENT
        : Records.getSequence(getBuffer(), offset);
  }

  /** Returns {@link Reading#receivedAt} of the reading at {@code index}, in Unix seconds. */
  public long getReceiveTime(int index) {
    return Records.getReceiveTime(getBuffer(), getOffset(index));
  }

  /**
   * Returns the generation of the version at {@code index}.
   *
   * @hidden
   */
  public int getGeneration(int index) {
    return Records.getGeneration(getBuffer(), getOffset(index));
  }

  /**
   * Returns {@link Records#getResetMillis} of the version at {@code index}.
   *
   * @hidden
   */
  public long getResetMillis(int index) {
    return Records.getResetMillis(getBuffer(), getOffset(index));
  }

  /**
   * Returns {@link Records#getResetId} of the version at {@code index}.
   *
   * @hidden
   */
  public long getResetId(int index) {
    return Records.getResetId(getBuffer(), getOffset(index));
  }

  /** Returns a copy of the value at {@code index}. */
  public byte[] getValue(int index) {
    return Records.copyValue(getBuffer(), getOffset(index));
  }

  /** Returns the record at {@code index} as an object, or null for a key that has no reading. */
  public @Nullable Reading getReading(int index) {
    long sequence = getSequence(index);
    return sequence == Records.ABSENT
        ? null
        : new Reading(
            getKey(index), sequence, getValue(index), Instant.ofEpochSecond(getReceiveTime(index)));
  }

  /**
   * Returns the buffer that holds the records until {@link #release}, for read access through
   * {@link Records}.
   *
   * @hidden
   */
  public ByteBuffer getBuffer() {
    return bytes.getBuffer();
  }

  /**
   * Returns where the record at {@code index} starts in {@link #getBuffer}.
   *
   * @hidden
   */
  public int getOffset(int index) {
    return offsets[Objects.checkIndex(index, size)];
  }

  /** Returns the encoded size of all records. */
  public int getByteCount() {
    return bytes.getSize();
  }

  /**
   * Stores an encoded record at an index below the record capacity, in any order of indexes.
   *
   * @hidden
   */
  public void set(int index, ByteBuffer source, int offset) {
    size = Math.max(size, index + 1);
    offsets[index] = bytes.getSize();
    Records.appendCopy(bytes, source, offset);
  }

  /**
   * As {@link #set}, for a record of another list, with its timestamp.
   *
   * @hidden
   */
  public void copyRecord(int index, RecordList source, int sourceIndex) {
    set(index, source.getBuffer(), source.getOffset(sourceIndex));
    storeTimestamp(index, source.getTimestamp(sourceIndex));
  }

  /**
   * Gives the record at {@code index} a {@link WriteTimestamp}.
   *
   * @hidden
   */
  public void setTimestamp(int index, long unixMillis) {
    storeTimestamp(index, new WriteTimestamp(unixMillis));
  }

  /**
   * Returns whether a finished write took the record at {@code index} for one from before a reset.
   *
   * @hidden
   */
  public boolean isBeforeReset(int index) {
    WriteTimestamp timestamp = getTimestamp(index);
    return timestamp != null && timestamp.isBeforeReset();
  }

  private void storeTimestamp(int index, @Nullable WriteTimestamp timestamp) {
    if (timestamp == null) {
      return;
    } else if (timestamps == null) {
      timestamps = new WriteTimestamp[offsets.length];
    } else if (index >= timestamps.length) {
      timestamps = Arrays.copyOf(timestamps, offsets.length);
    }
    timestamps[index] = timestamp;
  }

  /**
   * Returns the timestamp of the record at {@code index}, if it has one.
   *
   * @hidden
   */
  public @Nullable WriteTimestamp getTimestamp(int index) {
    return timestamps == null || index >= timestamps.length ? null : timestamps[index];
  }

  /**
   * Adds the version entry of an encoded record.
   *
   * @hidden
   */
  public void addVersion(ByteBuffer source, int offset) {
    reserveRecord(Records.getKeyLength(source, offset), 0);
    Records.appendVersion(bytes, source, offset);
  }

  /**
   * Removes the keys that have no reading.
   *
   * @hidden
   */
  public void removeAbsent() {
    retainIf(index -> getSequence(index) != Records.ABSENT);
  }

  /**
   * Removes the keys that have neither a reading nor a tombstone.
   *
   * @hidden
   */
  public void removeUnstored() {
    retainIf(
        index ->
            getSequence(index) != Records.ABSENT
                || Records.isTombstone(getBuffer(), getOffset(index)));
  }

  private void retainIf(IntPredicate isKept) {
    int keptCount = 0;
    for (int index = 0; index < size; index++) {
      if (isKept.test(index)) {
        offsets[keptCount++] = offsets[index];
      }
    }
    size = keptCount;
  }

  /**
   * Returns a new list with the records at {@code indexes}.
   *
   * @hidden
   */
  public RecordList copyRecords(int[] indexes) {
    var copy = new RecordList(indexes.length, sumSizes(indexes));
    for (int index : indexes) {
      copy.copyRecord(copy.size, this, index);
    }
    copy.hasDeletion = hasDeletion;
    return copy;
  }

  /**
   * As {@link #copyRecords}, with the reset ID that the function returns for each index.
   *
   * @hidden
   */
  public RecordList copyWithResetTimes(int[] indexes, IntToLongFunction resetIdByIndex) {
    var copy = new RecordList(indexes.length, sumSizes(indexes) + indexes.length * Long.BYTES);
    for (int index : indexes) {
      copy.storeTimestamp(copy.size, getTimestamp(index));
      copy.offsets[copy.size++] = copy.bytes.getSize();
      Records.appendWithResetTime(
          copy.bytes, getBuffer(), getOffset(index), resetIdByIndex.applyAsLong(index));
    }
    copy.hasDeletion = hasDeletion;
    return copy;
  }

  /**
   * The same, for all records.
   *
   * @hidden
   */
  public RecordList copyWithResetTimes(IntToLongFunction resetIdByIndex) {
    return copyWithResetTimes(IntStream.range(0, size).toArray(), resetIdByIndex);
  }

  private int sumSizes(int[] indexes) {
    return Arrays.stream(indexes)
        .map(index -> Records.getSize(getBuffer(), getOffset(index)))
        .sum();
  }

  private static ByteBuffer wrap(byte[] array) {
    return ByteBuffer.wrap(array).order(ByteOrder.LITTLE_ENDIAN);
  }
}
