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
 * What the sink needs of Connect in order to receive exactly the committed records. A connector
 * cannot read the worker's defaults, so its own settings must name these.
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

  private ConnectRequirements() {}

  static void checkSettings(Map<String, String> settings) {
    Map<String, String> violations = findViolations(settings);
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
    for (String part : List.of("key", "value", "header")) {
      String name = part + ".converter";
      String alias = getSetting(settings, name).replaceAll(".*\\.|Converter$", "");
      boolean isAllowed =
          part.equals("header")
              ? EXACT_CONVERTERS.contains(alias)
              : !alias.isEmpty() && !LOSSY_CONVERTERS.contains(alias);
      if (!isAllowed) {
        violations.put(
            name,
            describeViolation(settings, name, BYTE_ARRAY_CONVERTER)
                + (alias.isEmpty() ? "the worker's default converter" : "that converter")
                + " can change the data. The sink reads JSON fields by itself, and 8-byte headers"
                + " with %s=int64_header".formatted(SinkConfig.SEQUENCE_SOURCE));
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
