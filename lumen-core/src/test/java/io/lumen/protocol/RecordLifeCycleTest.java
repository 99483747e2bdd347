package io.lumen.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecordLifeCycleTest {
  @Test
  void ordersByGenerationThenSequenceThenTombstone() {
    List<ByteBuffer> ascending = new ArrayList<>();
    for (int generation : new int[] {0, 1, 16, Records.MAX_GENERATION}) {
      ascending.add(
          generation == 0
              ? createLive(0, Records.ABSENT, 0)
              : createTombstone(generation, Records.ABSENT));
      for (long sequence : new long[] {0, 1, Long.MAX_VALUE}) {
        ascending.add(createLive(generation, sequence, Limits.MAX_VALUE_BYTES - generation));
        ascending.add(createTombstone(generation, sequence));
      }
    }

    for (int left = 0; left < ascending.size(); left++) {
      ByteBuffer record = ascending.get(left);
      var entry = new ByteSink();
      Records.appendVersion(entry, record, 0);
      assertThat(Records.checkRecord(record, 0, record.limit(), left == 0 ? Records.ABSENT : 0))
          .isEqualTo(record.limit());
      for (int right = 0; right < ascending.size(); right++) {
        int order = Records.compareVersions(entry.toBuffer(), 0, ascending.get(right), 0);
        assertThat(Integer.signum(order)).isEqualTo(Integer.signum(left - right));
      }
    }
  }

  @Test
  void rejectsAnInvalidRecordAfterAValidOneWithTheSameDescriptor() {
    assertMalformed(createTombstone(0, 1), createTombstone(0, Records.ABSENT));
    assertMalformed(createTombstone(1, 1), createTombstone(1, -2));
    assertMalformed(createLive(1, 1, 0), createLive(1, Records.ABSENT, 0));
    assertMalformed(
        createTombstone(0, 1), createTombstone(0, 1).putLong(Records.VALUE_HASH_OFFSET, 1));
  }

  @Test
  void rejectsATombstoneWithAValue() {
    ByteBuffer record = createLive(0, 1, 5).putLong(Records.VALUE_HASH_OFFSET, 0);

    assertMalformed(record.putInt(0, record.getInt(0) | createTombstone(0, 1).getInt(0)));
  }

  @Test
  void batchReportsTombstonesAndGenerations() {
    var batch = new RecordBatch();
    for (ByteBuffer record : List.of(createLive(1, 1, 5), createTombstone(0, 1))) {
      batch.wrapRecords(concatenate(createLive(0, 1, 5), record, createLive(0, 1, 5)));
      assertThat(batch.hasLifeCycleBits()).isTrue();
    }
    assertThat(batch.wrapRecords(createLive(0, 1, 5)).hasLifeCycleBits()).isFalse();
  }

  @Test
  void resetTimeChangesNeitherKeyNorValueNorVersion() {
    KeyedHash hash = KeyedHash.create(new SplittableRandom(1));
    for (int keyLength = 1; keyLength <= Limits.MAX_KEY_BYTES; keyLength++) {
      byte[] value = new byte[keyLength % 2 == 0 ? Limits.MAX_VALUE_BYTES : keyLength - 1];
      RecordList plain = new RecordList().add(new byte[keyLength], 1, value);
      assertMalformed(plain.copyWithResetTimes(index -> 7).getBuffer());
      Records.setGeneration(plain.getBuffer(), 0, 1);
      RecordList timed = plain.copyWithResetTimes(index -> 7);

      assertThat(Records.checkRecord(timed.getBuffer(), 0, timed.getByteCount(), 0))
          .isEqualTo(plain.getByteCount() + Long.BYTES)
          .isLessThanOrEqualTo(Records.MAX_BYTES);
      assertThat(timed.getResetMillis(0)).isEqualTo(7);
      assertThat(timed.getReading(0)).isEqualTo(plain.getReading(0));
      assertThat(Records.isDuplicate(timed.getBuffer(), 0, plain.getBuffer(), 0)).isTrue();
      assertThat(hash.hashRecord(timed.getBuffer(), 0))
          .isEqualTo(hash.hashRecord(plain.getBuffer(), 0));
      var entries = new RecordList();
      entries.addVersion(timed.getBuffer(), 0);
      assertThat(Records.getSize(entries.getBuffer(), 0))
          .isEqualTo(entries.getByteCount())
          .isEqualTo(Records.HEADER_BYTES + keyLength);
    }
  }

  @Test
  void receiveTimeIsUnsignedAndClamped() {
    assertThat(roundTripReceiveTime(4_000_000_000_999L)).isEqualTo(4_000_000_000L);
    assertThat(roundTripReceiveTime(-5)).isEqualTo(1);
    assertThat(roundTripReceiveTime(Long.MAX_VALUE)).isEqualTo(0xFFFF_FFFFL);
  }

  private static long roundTripReceiveTime(long unixMillis) {
    ByteBuffer record = createLive(0, 1, 5);
    record.putInt(Records.RECEIVE_TIME_OFFSET, Records.encodeReceiveTime(unixMillis));
    var entry = new ByteSink();
    Records.appendVersion(entry, record, 0);
    return Records.getReceiveTime(entry.toBuffer(), 0);
  }

  private static void assertMalformed(ByteBuffer... records) {
    assertThatThrownBy(() -> new RecordBatch().wrapVersions(concatenate(records)))
        .isInstanceOf(ProtocolException.class)
        .hasMessageContaining("Malformed record");
  }

  private static ByteBuffer concatenate(ByteBuffer... records) {
    var sink = new ByteSink();
    List.of(records).forEach(sink::put);
    return sink.toBuffer();
  }

  private static ByteBuffer createLive(int generation, long sequence, int valueLength) {
    var sink = new ByteSink();
    ByteBuffer key = ByteBuffer.allocate(Limits.MAX_KEY_BYTES);
    ByteBuffer value = ByteBuffer.allocate(valueLength);
    Records.append(sink, key, 0, key.limit(), sequence, value, 0, valueLength);
    Records.setGeneration(sink.getBuffer(), 0, generation);
    return sink.toBuffer();
  }

  private static ByteBuffer createTombstone(int generation, long sequence) {
    var sink = new ByteSink();
    Records.appendTombstone(sink, createLive(0, 0, 5), 0, generation, sequence);
    return sink.toBuffer();
  }
}
