package io.lumen.client;

import io.lumen.protocol.Records;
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
   * Returns the records as a writer sends them: a read's result is copied without its generations
   * and receive times.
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
    return Records.getSequence(records.getBuffer(), records.getOffset(index)) >= 0
        && records.getReceiveTime(index) == 0
        && records.getGeneration(index) == 0;
  }

  private static void copyWrite(RecordList source, int index, RecordList target) {
    int offset = source.getOffset(index);
    if (isCallerWrite(source, index) && Records.isTombstone(source.getBuffer(), offset)) {
      target.addDeletion(source.getKey(index), Records.getSequence(source.getBuffer(), offset));
    } else {
      target.add(source.getKey(index), source.getSequence(index), source.getValue(index));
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
