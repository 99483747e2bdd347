package io.lumen.protocol;

import com.dynatrace.hash4j.hashing.ByteAccess;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/**
 * A hash of whole records under random seeds, which a requester draws after the records were
 * written. A writer therefore cannot choose records that collide or cancel in it, as it can in the
 * stored digests. Nodes compare it, so it is protocol.
 */
public final class KeyedHash implements VersionEncoder {
  private final long firstSeed;
  private final long secondSeed;
  private final Hasher64 hasher;

  private KeyedHash(long firstSeed, long secondSeed) {
    this.firstSeed = firstSeed;
    this.secondSeed = secondSeed;
    hasher = Hashing.polymurHash2_0(0, firstSeed, secondSeed);
  }

  public static KeyedHash create(RandomGenerator random) {
    return new KeyedHash(random.nextLong(), random.nextLong());
  }

  public static KeyedHash decode(ByteSource source) {
    return new KeyedHash(source.getLong(), source.getLong());
  }

  public ByteSink encode(ByteSink sink) {
    return sink.putLong(firstSeed).putLong(secondSeed);
  }

  /** Covers the key, the version and the value, whatever their encoding. */
  public long hashRecord(ByteBuffer buffer, int offset) {
    return hashRecord(buffer, offset, new ByteSink(Records.getSize(buffer, offset)));
  }

  /** The same with a copy in the unpooled {@code sink}, whose array saves a buffer's checks. */
  @SuppressWarnings("ByteBufferBackingArray") // An unpooled sink wraps a whole array.
  public long hashRecord(ByteBuffer buffer, int offset, ByteSink sink) {
    sink.clear();
    int descriptor = buffer.getInt(offset);
    if (Records.hasTrailer(descriptor)) {
      Records.appendWithGeneration(sink, buffer, offset, Records.getGeneration(buffer, offset));
    } else {
      sink.put(buffer, offset, Records.decodeValueEnd(descriptor));
    }
    byte[] bytes = sink.getBuffer().array();
    return hasher.hashLongLongToLong(
        hasher.hashBytesToLong(bytes, 0, Records.RECEIVE_TIME_OFFSET),
        hasher.hashBytesToLong(bytes, Records.HEADER_BYTES, sink.getSize() - Records.HEADER_BYTES));
  }

  /** Covers the key, the version and the stored value hash, and reads no value. */
  public long hashVersion(ByteBuffer buffer, int offset) {
    return hashVersion(buffer, offset, Records.BUFFER_ACCESS);
  }

  /** The same for a record that {@code access} reads. */
  public <T> long hashVersion(T data, long offset, ByteAccess<T> access) {
    int descriptor = access.getInt(data, offset);
    long keyHash =
        hasher.hashBytesToLong(
            data, offset + Records.HEADER_BYTES, Records.decodeKeyLength(descriptor), access);
    long trailer =
        Records.hasGenerationTrailer(descriptor)
            ? access.getLong(data, offset + Records.decodeValueEnd(descriptor))
            : 0;
    long lifeCycle =
        Records.decodeGeneration(descriptor, trailer) << 1
            | (Records.decodeTombstone(descriptor) ? 1 : 0);
    return hasher.hashLongLongLongToLong(
        keyHash ^ lifeCycle,
        access.getLong(data, offset + Records.SEQUENCE_OFFSET),
        access.getLong(data, offset + Records.VALUE_HASH_OFFSET));
  }

  /** Covers every byte of the record, so also its receive time. */
  public long hashCopy(ByteBuffer buffer, int offset) {
    int size = Records.getSize(buffer, offset);
    return buffer.hasArray()
        ? hasher.hashBytesToLong(buffer.array(), buffer.arrayOffset() + offset, size)
        : hasher.hashBytesToLong(buffer, offset, size, Records.BUFFER_ACCESS);
  }

  /** Returns the value hash field of the record's keyed version entry. */
  public long computeValueHash(ByteBuffer buffer, int offset) {
    return Records.isTombstone(buffer, offset) ? 0 : hashRecord(buffer, offset);
  }

  @Override
  public void appendVersion(ByteSink sink, ByteBuffer buffer, int offset) {
    int start = sink.getSize();
    Records.appendVersion(sink, buffer, offset);
    sink.getBuffer().putLong(start + Records.VALUE_HASH_OFFSET, computeValueHash(buffer, offset));
  }
}
