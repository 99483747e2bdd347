package io.lumen.storage;

import com.dynatrace.hash4j.hashing.ByteAccess;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/**
 * A batch that hashes the keys in a direct buffer through their native addresses. The buffer's own
 * checks would cost as much as the hashing, and the batch has already validated each key's bounds.
 */
public final class NativeRecordBatch extends RecordBatch {
  /** Takes native addresses within the buffer as offsets. */
  private static final ByteAccess<ByteBuffer> NATIVE_ACCESS =
      new ByteAccess<>() {
        @Override
        public byte getByte(ByteBuffer buffer, long address) {
          return UnsafeApi.getByte(address);
        }

        @Override
        public int getInt(ByteBuffer buffer, long address) {
          return UnsafeApi.getInt(address);
        }

        @Override
        public long getLong(ByteBuffer buffer, long address) {
          return UnsafeApi.getLong(address);
        }
      };

  @Override
  protected void hashKeys(int[] partitions, long[] keyHashes) {
    ByteBuffer buffer = getBuffer();
    if (!buffer.isDirect()) {
      super.hashKeys(partitions, keyHashes);
      return;
    }
    long bufferAddress = BufferUtil.address(buffer);
    if (ShortKeyHasher.tryHashKeys(this, bufferAddress, partitions, keyHashes)) {
      return;
    }
    for (int index = 0, count = getCount(); index < count; index++) {
      long record = bufferAddress + getOffset(index);
      long key = record + Records.HEADER_BYTES;
      int keyLength = Records.decodeKeyLength(UnsafeApi.getInt(record));
      partitions[index] = Partitions.compute(buffer, key, keyLength, NATIVE_ACCESS);
      keyHashes[index] = Records.hashKey(buffer, key, keyLength, NATIVE_ACCESS);
    }
  }
}
