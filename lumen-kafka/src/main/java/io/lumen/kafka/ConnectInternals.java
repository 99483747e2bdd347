package io.lumen.kafka;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.utils.AppInfoParser;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;

/**
 * What the sink needs of Connect's runtime, and its API does not offer. All reflection is here. A
 * method throws {@link ConnectException} if the worker lacks a field.
 */
final class ConnectInternals {
  private ConnectInternals() {}

  /** Returns the properties of the worker, with the values of its config providers. */
  static Map<String, Object> getWorkerSettings(SinkTaskContext context) {
    return ((AbstractConfig) readField(readField(context, "sinkTask"), "workerConfig")).originals();
  }

  static Consumer<?, ?> getConsumer(SinkTaskContext context) {
    return (Consumer<?, ?>) readField(context, "consumer");
  }

  static ConsumerState createConsumerState(SinkTaskContext context) {
    Consumer<?, ?> consumer = getConsumer(context);
    var consumedOffsets = (Map<?, ?>) readField(readField(context, "sinkTask"), "currentOffsets");
    return new ConsumerState() {
      @Override
      public int getLeaderEpoch(SinkRecord record) {
        return getOriginalRecord(record).leaderEpoch().orElse(EpochHistory.UNKNOWN_EPOCH);
      }

      @Override
      public OptionalLong findPosition(TopicPartition partition) {
        try {
          return OptionalLong.of(consumer.position(partition, Duration.ZERO));
        } catch (WakeupException e) {
          consumer.wakeup(); // Connect's next poll must receive it, to pause or stop the task.
          return OptionalLong.empty();
        } catch (TimeoutException e) {
          return OptionalLong.empty();
        }
      }

      @Override
      public void removeConsumedOffsets(Collection<TopicPartition> partitions) {
        // At a stop, partitions is the key set of that map.
        List.copyOf(partitions).forEach(consumedOffsets::remove);
      }
    };
  }

  /**
   * Returns a check whether a converter or transformation has failed beyond {@code
   * errors.tolerance}. Before Kafka 4, Connect then drops the record and continues if the exception
   * is retriable.
   */
  static BooleanSupplier createConversionFailureCheck(SinkTaskContext context) {
    Object task = readField(context, "sinkTask");
    Object operator =
        readField(task, task.getClass().getSuperclass(), "retryWithToleranceOperator");
    return () -> {
      try {
        Method method = operator.getClass().getMethod("withinToleranceLimits");
        return !(Boolean) method.invoke(operator);
      } catch (ReflectiveOperationException e) {
        throw createUnsupportedException("call the method withinToleranceLimits", operator, e);
      }
    };
  }

  /** Returns the record as it was consumed, before the converters and transformations. */
  @SuppressWarnings("unchecked") // Connect consumes with ByteArrayDeserializer.
  static ConsumerRecord<byte[], byte[]> getOriginalRecord(SinkRecord record) {
    Object original;
    try {
      original = readField(readField(record, "context"), "original");
    } catch (ConnectException e) {
      original = readField(record, "originalRecord"); // The field of Connect 3.6.
    }
    return (ConsumerRecord<byte[], byte[]>) original;
  }

  private static Object readField(Object target, String fieldName) {
    return readField(target, target.getClass(), fieldName);
  }

  private static Object readField(Object target, Class<?> declaringClass, String fieldName) {
    try {
      Field field = declaringClass.getDeclaredField(fieldName);
      field.setAccessible(true);
      return field.get(target);
    } catch (ReflectiveOperationException e) {
      throw createUnsupportedException("read the field " + fieldName, target, e);
    }
  }

  private static ConnectException createUnsupportedException(
      String action, Object target, Exception cause) {
    return new ConnectException(
        "The Lumen sink does not support Kafka Connect %s: cannot %s of %s"
            .formatted(AppInfoParser.getVersion(), action, target.getClass().getName()),
        cause);
  }
}
