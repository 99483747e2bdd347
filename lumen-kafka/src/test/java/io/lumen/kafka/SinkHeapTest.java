package io.lumen.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Measures the live heap of a task whose writes are never answered. */
class SinkHeapTest {
  private static final int SET_COUNT = 100;
  private static final int POLL_RECORDS = 500;
  private static final long DOCUMENTED_BYTES = 64 << 20;

  enum Shape {
    BYTES,
    TEXT,
    STRUCTURED,
    MANY_HEADERS
  }

  @ParameterizedTest
  @EnumSource
  void staysWithinTheDocumentedHeap(Shape shape) {
    var context = new FakeTaskContext();
    var config = new SinkConfig(Map.of(SinkConfig.SEEDS, "unused:1"));
    var pipeline =
        new SinkPipeline(
            config,
            context,
            context,
            () -> false,
            new FakeSinkClient(SET_COUNT),
            new FakeTopicCatalog(context),
            null,
            () -> 0,
            Duration.ZERO);
    context.assignment.add(new TopicPartition("readings", 0));
    pipeline.putRecords(List.of());
    long initialBytes = measureLiveHeap();

    for (int offset = 0; context.pausedPartitions.isEmpty(); offset += POLL_RECORDS) {
      pipeline.putRecords(
          IntStream.range(offset, offset + POLL_RECORDS)
              .mapToObj(it -> createRecord(shape, it))
              .toList());
    }

    assertThat(measureLiveHeap() - initialBytes)
        .isGreaterThan(DOCUMENTED_BYTES / 8)
        .isLessThan(pipeline.getMetrics().getBufferedBytes())
        .isLessThan(DOCUMENTED_BYTES);
  }

  private static long measureLiveHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static SinkRecord createRecord(Shape shape, int offset) {
    Map<String, Double> fields = new HashMap<>();
    IntStream.range(0, 12).forEach(index -> fields.put("f" + index, 0.5 * index));
    Object value =
        switch (shape) {
          case BYTES, MANY_HEADERS -> new byte[1_000];
          case TEXT -> "€" + "x".repeat(1_000);
          case STRUCTURED -> fields;
        };
    byte[] key = {(byte) (offset % SET_COUNT)};
    var record = new SinkRecord("readings", 0, null, key, null, value, offset);
    record.headers().addLong("sequence", offset);
    if (shape == Shape.MANY_HEADERS) {
      fields.keySet().forEach(name -> record.headers().addBytes(name, new byte[55]));
    }
    return record;
  }
}
