package io.lumen.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/**
 * Writes dead letters in Connect's format. Connect's own reporter hides the result of a send that
 * ends at once, and waits for a deleted topic without a timeout.
 */
final class DeadLetterProducer implements ErrantRecordReporter, AutoCloseable {
  private final Producer<byte[], byte[]> producer;
  private final KafkaClientSettings clientSettings;
  private final String topic;
  private final boolean hasContextHeaders;

  DeadLetterProducer(KafkaClientSettings clientSettings, SinkConfig config) {
    this.clientSettings = clientSettings;
    topic = config.getDeadLetterTopic();
    hasContextHeaders = config.hasDeadLetterHeaders();
    producer =
        new KafkaProducer<>(
            clientSettings.getDeadLetterProducerSettings(),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback gets every result.
  public Future<Void> report(SinkRecord record, Throwable cause) {
    ConsumerRecord<byte[], byte[]> original = ConnectInternals.getOriginalRecord(record);
    // The topic may refuse a future timestamp (message.timestamp.after.max.ms).
    Long timestamp =
        original.timestamp() < 0
            ? null
            : Math.min(original.timestamp(), System.currentTimeMillis());
    var deadLetter =
        new ProducerRecord<>(
            topic,
            null,
            timestamp,
            original.key(),
            original.value(),
            List.of(original.headers().toArray()));
    if (hasContextHeaders) {
      addContextHeaders(deadLetter.headers(), original, cause);
    }
    var result = new CompletableFuture<Void>();
    producer.send(
        deadLetter,
        (metadata, failure) -> {
          if (failure == null) {
            result.complete(null);
          } else {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  private void addContextHeaders(Headers headers, ConsumerRecord<?, ?> original, Throwable cause) {
    var stackTrace = new StringWriter();
    cause.printStackTrace(new PrintWriter(stackTrace));
    addHeader(headers, "topic", original.topic());
    addHeader(headers, "partition", original.partition());
    addHeader(headers, "offset", original.offset());
    addHeader(headers, "connector.name", clientSettings.getConnectorName());
    addHeader(headers, "task.id", clientSettings.getTaskIndex());
    addHeader(headers, "stage", "TASK_PUT");
    addHeader(headers, "class.name", SinkTask.class.getName());
    addHeader(headers, "exception.class.name", cause.getClass().getName());
    addHeader(headers, "exception.message", cause.getMessage());
    addHeader(headers, "exception.stacktrace", stackTrace);
  }

  private static void addHeader(Headers headers, String name, @Nullable Object value) {
    headers.add(
        "__connect.errors." + name, value == null ? null : value.toString().getBytes(UTF_8));
  }

  /** Drops unsent dead letters, whose offsets are not committed. */
  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
