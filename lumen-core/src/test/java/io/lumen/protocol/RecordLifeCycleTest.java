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
    for (long generation : new long[] {0, 1, 16, 31, 32, 33, 1L << 32, Generations.MAX}) {
      ascending.add(
          generation == 0
              ? createLive(0, Records.ABSENT, 0)
              : createTombstone(generation, Records.ABSENT));
      for (long sequence : new long[] {0, 1, Long.MAX_VALUE}) {
        ascending.add(
            createLive(generation, sequence, Limits.MAX_VALUE_BYTES - (int) (generation % 100)));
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
    assertMalformed(createLive(32, 1, 0), createLive(32, Records.ABSENT, 0));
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
  void batchReportsTombstones() {
    var batch = new RecordBatch();
    ByteBuffer live = createLive(32, 1, 5);
    assertThat(batch.wrapRecords(concatenate(live, createTombstone(0, 1), live)).hasTombstone())
        .isTrue();
    assertThat(batch.wrapRecords(live).hasTombstone()).isFalse();
  }

  /** Release 0.3.0 stored the time in a trailer, beside a generation in the descriptor. */
  @Test
  void resetTimeChangesNeitherKeyNorValueNorVersion() {
    KeyedHash hash = KeyedHash.create(new SplittableRandom(1));
    for (int keyLength = 1; keyLength <= Limits.MAX_KEY_BYTES; keyLength++) {
      byte[] value = new byte[keyLength % 2 == 0 ? Limits.MAX_VALUE_BYTES : keyLength - 1];
      RecordList plain = new RecordList().add(new byte[keyLength], 1, 1, value);
      ByteBuffer timed =
          new ByteSink().put(plain.getBuffer(), 0, plain.getByteCount()).putLong(7000).toBuffer();
      timed.putInt(0, timed.getInt(0) ^ 256);

      assertThat(Records.checkRecord(timed, 0, timed.limit(), 0))
          .isEqualTo(plain.getByteCount() + Long.BYTES)
          .isLessThanOrEqualTo(Records.MAX_BYTES);
      assertThat(Records.getGeneration(timed, 0)).isEqualTo(1);
      assertThat(Records.copyValue(timed, 0)).isEqualTo(value);
      assertThat(Records.isDuplicate(timed, 0, plain.getBuffer(), 0)).isTrue();
      assertThat(hash.hashRecord(timed, 0)).isEqualTo(hash.hashRecord(plain.getBuffer(), 0));
      var entries = new RecordList();
      entries.addVersion(timed, 0);
      assertThat(Records.getSize(entries.getBuffer(), 0))
          .isEqualTo(entries.getByteCount())
          .isEqualTo(Records.HEADER_BYTES + keyLength);
    }
  }

  @Test
  void generationInTheTrailerSurvivesEveryCopyAndChangesTheKeyedHash() {
    KeyedHash hash = KeyedHash.create(new SplittableRandom(1));
    for (int keyLength = 1; keyLength <= Limits.MAX_KEY_BYTES; keyLength++) {
      var records =
          new RecordList()
              .add(new byte[keyLength], Generations.MAX, 1, new byte[9])
              .add(new byte[keyLength], Generations.MAX - 1, 1, new byte[9]);
      ByteBuffer buffer = records.getBuffer();
      var entries = new RecordList();
      entries.addVersion(buffer, 0);

      assertThat(records.getKey(0)).hasSize(keyLength);
      assertThat(records.getValue(0)).hasSize(9);
      assertThat(entries.getVersion(0)).isEqualTo(new KeyVersion(Generations.MAX, 1, false));
      assertThat(Records.getGeneration(Records.copyTruncated(buffer, 0, 2), 0))
          .isEqualTo(Generations.MAX);
      assertThat(hash.hashRecord(buffer, 0))
          .isNotEqualTo(hash.hashRecord(buffer, records.getOffset(1)));
    }
  }

  @Test
  void reservedTrailerBitsAreNoPartOfTheVersion() {
    ByteBuffer plain = createLive(32, 1, 5);
    ByteBuffer marked = createLive(32, 1, 5);
    marked.putLong(marked.limit() - Long.BYTES, 32 | ~Generations.MAX);
    KeyedHash hash = KeyedHash.create(new SplittableRandom(1));

    assertThat(Records.isDuplicate(plain, 0, marked, 0)).isTrue();
    assertThat(hash.hashRecord(marked, 0)).isEqualTo(hash.hashRecord(plain, 0));
  }

  @Test
  void writtenVersionIsASequenceWithAnOptionalGeneration() {
    assertThat(KeyVersion.parseWritten("version", "42")).isEqualTo(new KeyVersion(0, 42, false));
    assertThat(KeyVersion.parseWritten("version", "1799539200000:9223372036854775807"))
        .isEqualTo(new KeyVersion(1799539200000L, Long.MAX_VALUE, false));
    for (String text :
        List.of(
            "",
            ":1",
            "1:",
            "-1",
            "1:none",
            "1:2:deleted",
            "9223372036854775808",
            "9999999999999:1")) {
      assertThatThrownBy(() -> KeyVersion.parseWritten("version", text))
          .hasMessageContaining("GENERATION:SEQUENCE");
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

  private static ByteBuffer createLive(long generation, long sequence, int valueLength) {
    var sink = new ByteSink();
    ByteBuffer key = ByteBuffer.allocate(Limits.MAX_KEY_BYTES);
    ByteBuffer value = ByteBuffer.allocate(valueLength);
    Records.append(sink, key, 0, key.limit(), sequence, value, 0, valueLength);
    Records.setLastGeneration(sink, 0, generation);
    return sink.toBuffer();
  }

  private static ByteBuffer createTombstone(long generation, long sequence) {
    var sink = new ByteSink();
    Records.appendTombstone(sink, createLive(0, 0, 5), 0, generation, sequence);
    return sink.toBuffer();
  }
}
