package io.lumen.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Generations;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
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

  /** Adds a record of generation 0 to write, copying the key and the value. */
  public RecordList add(byte[] key, long sequence, byte[] value) {
    return add(key, 0, sequence, value);
  }

  /** Adds a record to write, copying the key and the value. */
  public RecordList add(byte[] key, long generation, long sequence, byte[] value) {
    return add(wrap(key), 0, key.length, generation, sequence, wrap(value), 0, value.length);
  }

  /**
   * Adds a record with the time of its reading, which billing cut-offs and silent listings use in
   * place of its arrival.
   *
   * @param time counted in whole seconds; a write refuses one that is over a minute ahead
   */
  public RecordList add(byte[] key, long generation, long sequence, Instant time, byte[] value) {
    long writerTime = WriterTimes.checkRange(time.getEpochSecond());
    return add(
        wrap(key), 0, key.length, generation, sequence, writerTime, wrap(value), 0, value.length);
  }

  /** Adds a record of generation 0 to write, copying it from ranges of little-endian buffers. */
  public RecordList add(
      ByteBuffer key,
      int keyOffset,
      int keyLength,
      long sequence,
      ByteBuffer value,
      int valueOffset,
      int valueLength) {
    return add(key, keyOffset, keyLength, 0, sequence, value, valueOffset, valueLength);
  }

  /** Adds a record to write, copying it from ranges of little-endian buffers. */
  public RecordList add(
      ByteBuffer key,
      int keyOffset,
      int keyLength,
      long generation,
      long sequence,
      ByteBuffer value,
      int valueOffset,
      int valueLength) {
    return add(
        key,
        keyOffset,
        keyLength,
        generation,
        sequence,
        WriterTimes.NONE,
        value,
        valueOffset,
        valueLength);
  }

  /**
   * Adds a record to write, copying it from ranges of little-endian buffers.
   *
   * @param time the time of the reading in Unix seconds, or 0 for its arrival
   */
  public RecordList add(
      ByteBuffer key,
      int keyOffset,
      int keyLength,
      long generation,
      long sequence,
      long time,
      ByteBuffer value,
      int valueOffset,
      int valueLength) {
    Generations.checkRange(generation);
    Limits.checkSequence(sequence);
    if (time != WriterTimes.NONE) {
      WriterTimes.checkRange(time);
    }
    if (value.order() != ByteOrder.LITTLE_ENDIAN) {
      throw new IllegalArgumentException("value buffer must be little-endian");
    }
    checkRange("key", key, keyOffset, keyLength);
    checkRange("value", value, valueOffset, valueLength);
    reserveRecord(keyLength, generation, time, valueLength);
    Records.append(bytes, key, keyOffset, keyLength, sequence, value, valueOffset, valueLength);
    if ((generation | time) != 0) {
      Records.setLastGeneration(bytes, offsets[size - 1], generation, time);
    }
    return this;
  }

  /** Adds a deletion in generation 0. */
  public RecordList addDeletion(byte[] key, long sequence) {
    return addDeletion(key, 0, sequence);
  }

  /**
   * Adds a deletion to write: it removes the readings of {@code key} up to this version. Like a
   * deleted key in a result, its element has no reading.
   */
  public RecordList addDeletion(byte[] key, long generation, long sequence) {
    return addDeletion(key, generation, sequence, WriterTimes.NONE);
  }

  /** Adds a deletion with its time in Unix seconds, or 0 for its arrival. */
  public RecordList addDeletion(byte[] key, long generation, long sequence, long time) {
    Limits.checkSequence(sequence);
    return addTombstone(key, generation, sequence, time);
  }

  /**
   * Adds a reset to write: it removes the readings of lower generations. Its outcome is {@code
   * SUPERSEDED} if {@code generation} already has a sequence, which stays.
   *
   * @param generation a time in Unix milliseconds
   */
  public RecordList addReset(byte[] key, long generation) {
    Generations.checkReset(generation);
    return addTombstone(key, generation, Records.ABSENT);
  }

  /**
   * Adds a tombstone; with the sequence -1, a reset marker.
   *
   * @hidden
   */
  public RecordList addTombstone(byte[] key, long generation, long sequence) {
    return addTombstone(key, generation, sequence, WriterTimes.NONE);
  }

  /**
   * Adds a tombstone with a writer's time in Unix seconds, or 0.
   *
   * @hidden
   */
  public RecordList addTombstone(byte[] key, long generation, long sequence, long time) {
    Generations.checkRange(generation);
    if (time != WriterTimes.NONE) {
      WriterTimes.checkRange(time);
    }
    reserveRecord(key.length, generation, time, 0);
    ByteBuffer source = wrap(key);
    Records.append(bytes, source, 0, key.length, Records.ABSENT, source, 0, 0);
    Records.setTombstone(getBuffer(), offsets[size - 1], sequence);
    Records.setLastGeneration(bytes, offsets[size - 1], generation, time);
    return this;
  }

  /** Adds a key to read. */
  public RecordList addKey(byte[] key) {
    return addKey(ByteBuffer.wrap(key), 0, key.length);
  }

  /** Adds a key to read, copying it from a range of a buffer. */
  public RecordList addKey(ByteBuffer key, int keyOffset, int keyLength) {
    checkRange("key", key, keyOffset, keyLength);
    reserveRecord(keyLength, 0, WriterTimes.NONE, 0);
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
  private void reserveRecord(int keyLength, long generation, long time, int valueLength) {
    Limits.checkKeyLength(keyLength);
    Limits.checkValueLength(valueLength);
    bytes.ensureSpace(Records.computeSize(keyLength, generation, time, valueLength));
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
    bytes.clear();
  }

  /**
   * Removes all records and gives up their memory. The call is optional. It lets later requests
   * reuse the memory of a read's result.
   */
  public void release() {
    detachFromSnapshots(0);
    size = 0;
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
   * Returns the time that the writer of the record at {@code index} stated, or 0.
   *
   * @hidden
   */
  public long getWriterTime(int index) {
    return WriterTimes.getTime(getBuffer(), getOffset(index));
  }

  /** Returns the generation at {@code index}, also of a deleted or reset key. */
  public long getGeneration(int index) {
    return Records.getGeneration(getBuffer(), getOffset(index));
  }

  /** Returns the version at {@code index}, also of a key that has no reading. */
  public KeyVersion getVersion(int index) {
    return KeyVersion.fromRecord(getBuffer(), getOffset(index));
  }

  /**
   * Returns the highest generation, or 0 if the list is empty.
   *
   * @hidden
   */
  public long findMaxGeneration() {
    long maxGeneration = 0;
    for (int index = 0; index < size; index++) {
      maxGeneration = Math.max(maxGeneration, getGeneration(index));
    }
    return maxGeneration;
  }

  /**
   * Returns whether the version at {@code index} has two values, of which the saved one is unknown.
   * {@link #getValue} and {@link #getReading} then throw {@link LumenException} with {@code
   * CONFLICT}.
   */
  public boolean isConflict(int index) {
    return ConflictMarkers.isMarker(getBuffer(), getOffset(index));
  }

  /** Returns a copy of the value at {@code index}. */
  public byte[] getValue(int index) {
    if (isConflict(index)) {
      throw new LumenException(Outcome.CONFLICT, ConflictMarkers.DESCRIPTION)
          .withContext("keys[%d]=%s".formatted(index, new String(getKey(index), UTF_8)));
    }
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
   * Adds a copy of an encoded record.
   *
   * @hidden
   */
  public void addRecord(ByteBuffer source, int offset) {
    if (size == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * size);
    }
    set(size, source, offset);
  }

  /**
   * Adds the version entry of an encoded record.
   *
   * @hidden
   */
  public void addVersion(ByteBuffer source, int offset) {
    reserveRecord(
        Records.getKeyLength(source, offset),
        Records.getGeneration(source, offset),
        WriterTimes.getTime(source, offset),
        0);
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
      copy.set(copy.size, getBuffer(), getOffset(index));
    }
    return copy;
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
