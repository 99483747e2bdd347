package io.lumen.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NativeRecordBatchTest {
  private static final int SLICE_OFFSET = 3;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hashesKeysOfEveryLengthLikeAClient(boolean isDirect) {
    assertHashesLikeAClient(createRecords(), isDirect);
  }

  /** These batches are hashed as a whole, except with keys of 8 or 33 bytes, or with a hash tag. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hashesBatchesOfShortKeysLikeAClient(boolean hasTag) {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      int minLength = random.nextInt(8, 34);
      int maxLength = random.nextInt(minLength, 34);
      int keyCount = random.nextInt(1, 300);
      var records = new RecordList();
      for (int index = 0; index < keyCount; index++) {
        byte[] key = createKeyWithoutBrace(random, random.nextInt(minLength, maxLength + 1));
        if (hasTag && index == round % keyCount) {
          key[random.nextInt(key.length - 2)] = '{';
          key[key.length - 1] = '}';
        }
        records.add(key, random.nextLong(Long.MAX_VALUE), new byte[random.nextInt(3)]);
      }
      assertHashesLikeAClient(records, true);
    }
  }

  private static byte[] createKeyWithoutBrace(SplittableRandom random, int length) {
    byte[] key = new byte[length];
    for (int index = 0; index < length; index++) {
      key[index] = (byte) ('{' + random.nextInt(1, 256));
    }
    return key;
  }

  private static void assertHashesLikeAClient(RecordList records, boolean isDirect) {
    int capacity = SLICE_OFFSET + records.getByteCount();
    ByteBuffer body =
        (isDirect ? ByteBuffer.allocateDirect(capacity) : ByteBuffer.allocate(capacity))
            .slice(SLICE_OFFSET, records.getByteCount())
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(0, records.getBuffer(), 0, records.getByteCount());

    RecordBatch batch = new NativeRecordBatch().wrapRecords(body);

    assertThat(batch.getCount()).isEqualTo(records.size());
    for (int index = 0; index < records.size(); index++) {
      assertThat(batch.getPartition(index)).isEqualTo(Partitions.compute(records.getKey(index)));
      assertThat(batch.getKeyHash(index))
          .isEqualTo(Records.hashKey(records.getBuffer(), records.getOffset(index)));
    }
  }

  /** Every second key has braces, which often form a hash tag. */
  private static RecordList createRecords() {
    var random = new SplittableRandom(1);
    var records = new RecordList();
    for (int index = 0; index < RecordBatch.MAX_RECORDS; index++) {
      byte[] key = new byte[1 + index / 2 % Limits.MAX_KEY_BYTES];
      random.nextBytes(key);
      if (index % 2 == 1) {
        key[random.nextInt(key.length)] = '{';
        key[random.nextInt(key.length)] = '}';
      }
      records.add(key, index, new byte[random.nextInt(3)]);
    }
    return records;
  }
}
