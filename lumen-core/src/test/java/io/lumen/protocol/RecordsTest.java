package io.lumen.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordsTest {
  @Property(seed = "1", tries = 300)
  void recordRoundTripsAtAnyOffset(
      @ForAll @Size(min = 1, max = Limits.MAX_KEY_BYTES) byte[] key,
      @ForAll @LongRange(min = 0) long sequence,
      @ForAll @IntRange(max = Limits.MAX_VALUE_BYTES) int valueLength,
      @ForAll @IntRange(max = 9) int offset) {
    byte[] value = new byte[valueLength];
    new SplittableRandom(sequence).nextBytes(value);
    var sink = new ByteSink();
    sink.reserve(offset);

    Records.appendCopy(sink, encode(key, sequence, value), 0);

    ByteBuffer buffer = sink.toBuffer();
    assertThat(Records.checkRecord(buffer, offset, buffer.limit(), 0))
        .isEqualTo(buffer.limit() - offset);
    assertThat(Records.copyKey(buffer, offset)).isEqualTo(key);
    assertThat(Records.getSequence(buffer, offset)).isEqualTo(sequence);
    assertThat(Records.copyValue(buffer, offset)).isEqualTo(value);
    assertThat(Records.computePartition(buffer, offset)).isEqualTo(Partitions.compute(key));
    assertThatThrownBy(() -> Records.checkRecord(buffer, offset, buffer.limit() - 1, 0))
        .isInstanceOf(ProtocolException.class);
  }

  @Property(seed = "2", tries = 300)
  void versionEntryEqualsItsRecordAndAbsentIsLower(
      @ForAll @Size(min = 1, max = 40) byte[] key,
      @ForAll @LongRange(min = 0) long sequence,
      @ForAll byte[] value) {
    ByteBuffer record = encode(key, sequence, value);
    var version = new ByteSink();
    var absent = new ByteSink();

    Records.appendVersion(version, record, 0);
    Records.appendAbsent(absent, record, 0);

    assertThat(version.getSize()).isEqualTo(Records.HEADER_BYTES + key.length);
    assertThat(Records.compareVersions(version.toBuffer(), 0, record, 0)).isZero();
    assertThat(Records.compareVersions(absent.toBuffer(), 0, record, 0)).isNegative();
    assertThat(Records.hashKey(absent.toBuffer(), 0)).isEqualTo(Records.hashKey(record, 0));
    assertThatThrownBy(() -> new RecordBatch().wrapRecords(absent.toBuffer()))
        .isInstanceOf(ProtocolException.class);
  }

  @Property(seed = "3")
  void ordersBySequenceAndThenByValue(
      @ForAll @LongRange(min = 0, max = 2) long leftSequence,
      @ForAll @LongRange(min = 0, max = 2) long rightSequence,
      @ForAll @Size(max = 1) byte[] leftValue,
      @ForAll @Size(max = 1) byte[] rightValue) {
    ByteBuffer left = encode(new byte[1], leftSequence, leftValue);
    ByteBuffer right = encode(new byte[1], rightSequence, rightValue);

    int order = Integer.signum(Records.compareVersions(left, 0, right, 0));

    assertThat(Integer.signum(Records.compareVersions(right, 0, left, 0))).isEqualTo(-order);
    if (leftSequence == rightSequence) {
      assertThat(order == 0).isEqualTo(Arrays.equals(leftValue, rightValue));
    } else {
      assertThat(order).isEqualTo(Long.signum(leftSequence - rightSequence));
    }
  }

  @Property(seed = "4", tries = 300)
  void keysDifferInAnyByteOrInLength(
      @ForAll @Size(min = 1, max = 40) byte[] key, @ForAll int index) {
    byte[] changedKey = key.clone();
    changedKey[Math.floorMod(index, key.length)] ^= 1;
    ByteBuffer record = encode(key, 1, new byte[8]);

    assertThat(Records.haveSameKey(record, 0, encode(key, 2, new byte[] {1}), 0)).isTrue();
    assertThat(Records.haveSameKey(record, 0, encode(changedKey, 1, new byte[8]), 0)).isFalse();
    assertThat(
            Records.haveSameKey(
                record, 0, encode(Arrays.copyOf(key, key.length + 1), 1, new byte[7]), 0))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0,0", "1,65537"})
  void rejectsLengthsBeyondLimits(int keyLength, int valueLength) {
    ByteBuffer record = encode(new byte[keyLength], 0, new byte[valueLength]);

    assertThatThrownBy(() -> Records.checkRecord(record, 0, record.limit(), 0))
        .hasMessageContaining("valueLength=%d", valueLength);
  }

  private static ByteBuffer encode(byte[] key, long sequence, byte[] value) {
    var sink = new ByteSink();
    ByteBuffer source =
        new ByteSink().put(ByteBuffer.wrap(key)).put(ByteBuffer.wrap(value)).toBuffer();
    Records.append(sink, source, 0, key.length, sequence, source, key.length, value.length);
    return sink.toBuffer();
  }
}
