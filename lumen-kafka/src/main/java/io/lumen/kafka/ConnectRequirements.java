package io.lumen.kafka;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.utils.AppInfoParser;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * What the sink needs of Connect in order to receive exactly the committed records. The validation
 * of a connector sees only its own settings, and the start of a task also the worker's.
 */
final class ConnectRequirements {
  static final String ISOLATION_LEVEL = "consumer.override.isolation.level";
  static final String BYTE_ARRAY_CONVERTER =
      "org.apache.kafka.connect.converters.ByteArrayConverter";

  /** By alias. {@link ReadingConverter} detects what StringConverter has changed. */
  private static final Set<String> EXACT_CONVERTERS = Set.of("ByteArray", "String");

  /** By alias. These wrap or round numbers, or take any text of the right length for a number. */
  private static final Set<String> LOSSY_CONVERTERS =
      Set.of("Json", "JsonSchema", "Boolean", "Short", "Integer", "Long", "Float", "Double");

  /** A consumer setting whose default in Connect is the {@code safeValue}. */
  private record ConsumerRule(String name, String safeValue, String hazard) {}

  private static final List<ConsumerRule> CONSUMER_RULES =
      List.of(
          new ConsumerRule(
              "enable.auto.commit",
              "false",
              "the consumer would commit records that are not stored"),
          new ConsumerRule(
              "auto.offset.reset",
              "earliest",
              "the consumer would skip records, or fail the task, when its offset is missing or out"
                  + " of range. The sink reports expired records by itself"),
          new ConsumerRule(
              "group.protocol",
              "classic",
              "with that protocol, Connect fails a task in an ordinary rebalance"));

  private ConnectRequirements() {}

  static void checkSettings(Map<String, String> settings) {
    throwViolations(findViolations(settings));
  }

  static void checkConsumerSettings(KafkaClientSettings settings) {
    throwViolations(findConsumerViolations(settings));
  }

  private static void throwViolations(Map<String, String> violations) {
    if (!violations.isEmpty()) {
      throw new ConfigException(String.join(". ", violations.values()));
    }
  }

  /** Returns a message for the name of each unsafe setting. */
  static Map<String, String> findViolations(Map<String, String> settings) {
    return findViolations(settings, SinkRecord.class);
  }

  static Map<String, String> findViolations(Map<String, String> settings, Class<?> recordClass) {
    Map<String, String> violations = new LinkedHashMap<>();
    if (Arrays.stream(recordClass.getMethods())
        .noneMatch(method -> method.getName().equals("originalKafkaOffset"))) {
      violations.put(
          "connector.class",
          "The Lumen sink needs Kafka Connect 3.6 or later, but this worker has version "
              + AppInfoParser.getVersion());
    }
    if (!getSetting(settings, ISOLATION_LEVEL).equals("read_committed")) {
      violations.put(
          ISOLATION_LEVEL,
          describeViolation(settings, ISOLATION_LEVEL, "read_committed")
              + "a reading of an aborted transaction would be stored for good");
    }
    violations.putAll(findConsumerViolations(new KafkaClientSettings(Map.of(), settings)));
    boolean canConversionFail = !getSetting(settings, "transforms").isEmpty();
    for (String part : List.of("key", "value", "header")) {
      String name = part + ".converter";
      String alias = getSetting(settings, name).replaceAll(".*\\.|Converter$", "");
      boolean isAllowed =
          part.equals("header")
              ? EXACT_CONVERTERS.contains(alias)
              : !alias.isEmpty() && !LOSSY_CONVERTERS.contains(alias);
      canConversionFail |= isAllowed && !EXACT_CONVERTERS.contains(alias);
      if (!isAllowed) {
        violations.put(
            name,
            describeViolation(settings, name, BYTE_ARRAY_CONVERTER)
                + (alias.isEmpty() ? "the worker's default converter" : "that converter")
                + " can change the data. The sink reads JSON fields by itself, and 8-byte headers"
                + " with %s=int64_header".formatted(SinkConfig.SEQUENCE_SOURCE));
      }
    }
    if (canConversionFail) {
      // With a retry timeout, Connect drops the record that it is retrying when the task stops.
      checkErrorSetting(settings, "errors.tolerance", "none", violations);
      checkErrorSetting(settings, "errors.retry.timeout", "0", violations);
    }
    return violations;
  }

  private static void checkErrorSetting(
      Map<String, String> settings, String name, String safeValue, Map<String, String> violations) {
    String value = getSetting(settings, name);
    if (!value.isEmpty() && !value.equalsIgnoreCase(safeValue)) {
      violations.put(
          name,
          describeViolation(settings, name, safeValue)
              + "Connect would commit a record that fails in a converter or transformation,"
              + " without a confirmed dead letter. The sink's own dead letters need only "
              + SinkConfig.DEAD_LETTER_TOPIC);
    }
  }

  private static Map<String, String> findConsumerViolations(KafkaClientSettings settings) {
    Map<String, String> violations = new LinkedHashMap<>();
    for (ConsumerRule rule : CONSUMER_RULES) {
      Object value = settings.getConsumerSettings().get(rule.name());
      if (value != null && !rule.safeValue().equalsIgnoreCase(value.toString().trim())) {
        String name = "consumer.override." + rule.name();
        violations.put(
            name,
            "Set %s=%s. The connector or its worker sets it to %s, and %s"
                .formatted(name, rule.safeValue(), value, rule.hazard()));
      }
    }
    return violations;
  }

  private static String describeViolation(
      Map<String, String> settings, String name, String expectedValue) {
    String value = getSetting(settings, name);
    return "Set %s=%s. It is %s, and "
        .formatted(name, expectedValue, value.isEmpty() ? "not set" : value);
  }

  private static String getSetting(Map<String, String> settings, String name) {
    return Objects.requireNonNullElse(settings.get(name), "").trim();
  }
}
