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
      long sequence = Records.getSequence(records.getBuffer(), records.getOffset(index));
      if (sequence < 0 || records.getReceiveTime(index) != 0 || records.getGeneration(index) != 0) {
        return encodeElements(
            "records",
            IntStream.range(0, records.size()).boxed().toList(),
            (copy, each) ->
                copy.add(records.getKey(each), records.getSequence(each), records.getValue(each)));
      }
    }
    return records;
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
