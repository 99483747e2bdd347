package io.lumen.client;

import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Encodes and checks the arguments of batch methods. An exception names the invalid index. */
final class BatchEncoder {
  private BatchEncoder() {}

  static RecordList encodeReadings(List<Reading> readings) {
    return encodeElements(
        "readings",
        readings,
        (records, reading) -> records.add(reading.key(), reading.sequence(), reading.value()));
  }

  static RecordList encodeKeys(List<byte[]> keys) {
    return encodeElements("keys", keys, RecordList::addKey);
  }

  /**
   * Returns the records as a writer sends them: a read's result is copied without its receive
   * times, but with its writers' times.
   *
   * @throws IllegalArgumentException for a key with no reading, from a list of keys or a result
   */
  static RecordList prepareWrite(RecordList records) {
    for (int index = 0; index < records.size(); index++) {
      if (!isCallerWrite(records, index)) {
        return encodeElements(
            "records",
            IntStream.range(0, records.size()).boxed().toList(),
            (copy, each) -> copyWrite(records, each, copy));
      }
    }
    return records;
  }

  private static boolean isCallerWrite(RecordList records, int index) {
    return records.getReceiveTime(index) == records.getWriterTime(index)
        && !records.isConflict(index)
        && (records.getSequence(index) != Records.ABSENT
            || Records.isTombstone(records.getBuffer(), records.getOffset(index)));
  }

  private static void copyWrite(RecordList source, int index, RecordList target) {
    KeyVersion version = source.getVersion(index);
    long time = source.getWriterTime(index);
    if (isCallerWrite(source, index) && source.getSequence(index) == Records.ABSENT) {
      target.addTombstone(source.getKey(index), version.generation(), version.sequence(), time);
    } else if (time != WriterTimes.NONE) {
      target.add(
          source.getKey(index),
          version.generation(),
          source.getSequence(index),
          Instant.ofEpochSecond(time),
          source.getValue(index));
    } else {
      target.add(
          source.getKey(index),
          version.generation(),
          source.getSequence(index),
          source.getValue(index));
    }
  }

  private static <T> RecordList encodeElements(
      String parameter, List<T> elements, BiConsumer<RecordList, T> encoder) {
    var records = new RecordList();
    try {
      elements.forEach(element -> encoder.accept(records, element));
    } catch (IllegalArgumentException e) {
      throw addIndex(e, parameter, records.size());
    }
    return records;
  }

  private static IllegalArgumentException addIndex(
      IllegalArgumentException cause, String parameter, int index) {
    return new IllegalArgumentException(
        "%s[%d]: %s".formatted(parameter, index, cause.getMessage()), cause);
  }
}
