package io.lumen.kafka;

import io.lumen.client.ClientOptions;
import io.lumen.security.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;

/** The settings of the sink connector. */
final class SinkConfig extends AbstractConfig {
  static final String SEEDS = "lumen.seeds";
  static final String CREDENTIALS_DIRECTORY = "lumen.credentials.directory";
  static final String PLAINTEXT = "lumen.plaintext";
  static final String SEQUENCE_SOURCE = "lumen.sequence.source";
  static final String SEQUENCE_NAME = "lumen.sequence.name";
  static final String GENERATION_NAME = "lumen.generation.name";
  static final String TIME_SOURCE = "lumen.time.source";
  static final String TIME_NAME = "lumen.time.name";
  static final String SKIP_EXPIRED = "lumen.skip.expired";
  static final String SKIP_COMPACTED = "lumen.skip.compacted";
  static final String DELETE_ENABLED = "lumen.delete.enabled";
  static final String BUFFER_BYTES = "lumen.buffer.bytes";
  static final String DEAD_LETTER_TOPIC = "errors.deadletterqueue.topic.name";

  /** The connector sets this for each task. */
  static final String TASK_INDEX = "lumen.task.index";

  private static final long DEFAULT_BUFFER_BYTES = 64 << 20;

  SinkConfig(Map<String, String> settings) {
    super(createDefinition(), settings);
  }

  static ConfigDef createDefinition() {
    return new ConfigDef()
        .define(
            SEEDS,
            ConfigDef.Type.STRING,
            ConfigDef.NO_DEFAULT_VALUE,
            SinkConfig::validateSeeds,
            Importance.HIGH,
            "The peer ports of one or more Lumen nodes, as HOST:PORT[,HOST:PORT...].")
        .define(
            CREDENTIALS_DIRECTORY,
            ConfigDef.Type.STRING,
            null,
            Importance.HIGH,
            "A directory, on every worker, with ca.crt and write.token.")
        .define(
            PLAINTEXT,
            ConfigDef.Type.BOOLEAN,
            false,
            Importance.LOW,
            "Whether the nodes run with --plaintext, so that the token is used without TLS.")
        .define(
            SEQUENCE_SOURCE,
            ConfigDef.Type.STRING,
            "header",
            ConfigDef.ValidString.in("header", "int64_header", "field", "timestamp"),
            Importance.HIGH,
            "Where the sequence is: in a text header, an 8-byte big-endian header, a field of the"
                + " value, or the record's timestamp.")
        .define(
            SEQUENCE_NAME,
            ConfigDef.Type.STRING,
            "sequence",
            new ConfigDef.NonEmptyString(),
            Importance.HIGH,
            "The name of that header or field. Dots separate the names of nested fields.")
        .define(
            GENERATION_NAME,
            ConfigDef.Type.STRING,
            null,
            new ConfigDef.NonEmptyString(),
            Importance.HIGH,
            "A field of the value that has the generation, as the header lumen-generation does.")
        .define(
            TIME_SOURCE,
            ConfigDef.Type.STRING,
            "arrival",
            ConfigDef.ValidString.in("arrival", "header", "int64_header", "field", "timestamp"),
            Importance.HIGH,
            "Where the time of the reading is, which billing cut-offs and silent listings use: Unix seconds or milliseconds, or ISO 8601.")
        .define(
            TIME_NAME,
            ConfigDef.Type.STRING,
            "time",
            new ConfigDef.NonEmptyString(),
            Importance.HIGH,
            "The name of that header or field.")
        .define(
            SKIP_EXPIRED,
            ConfigDef.Type.BOOLEAN,
            // Off, because the loss then shows only in the log and a metric. Turn it on if new
            // readings matter more than expired ones (journal/bugs/kafka/expired-records.md).
            false,
            Importance.MEDIUM,
            "Whether a task continues with a warning, instead of failing, if Kafka has deleted"
                + " records that it had not committed.")
        .define(
            SKIP_COMPACTED,
            ConfigDef.Type.BOOLEAN,
            // Off, because nothing reports what compaction removes. Turn it on if each key's
            // records are in version order, and no deletion waits beyond delete.retention.ms
            // (journal/bugs/kafka/compaction-loses-readings.md).
            false,
            Importance.MEDIUM,
            "Whether a task reads a compacted topic, and silently skips the records that"
                + " compaction has removed.")
        .define(
            DELETE_ENABLED,
            ConfigDef.Type.BOOLEAN,
            // Off, because a deletion is final, and compacted topics also use null values merely to
            // expire keys. Turn it on if a null value retires a meter
            // (journal/decisions/kafka-exactness.md).
            false,
            Importance.MEDIUM,
            "Whether a null value deletes its key's readings up to the record's sequence.")
        .define(
            BUFFER_BYTES,
            ConfigDef.Type.LONG,
            DEFAULT_BUFFER_BYTES,
            ConfigDef.Range.atLeast(1),
            Importance.LOW,
            "The heap that a task's unacknowledged records may take, in bytes.");
  }

  private static void validateSeeds(String name, @Nullable Object seeds) {
    try {
      ClientOptions.forSeeds(seeds == null ? "" : seeds.toString());
    } catch (IllegalArgumentException e) {
      throw new ConfigException(name, seeds, e.getMessage());
    }
  }

  ClientOptions createClientOptions() {
    // SinkBuffer bounds the memory, and the task must not block on one replica set.
    ClientOptions options =
        ClientOptions.forSeeds(getString(SEEDS)).withBackpressure(Integer.MAX_VALUE, Duration.ZERO);
    String directory = getString(CREDENTIALS_DIRECTORY);
    return directory == null
        ? options
        : options.withCredentials(Credentials.load(Path.of(directory), getBoolean(PLAINTEXT)));
  }

  /** Returns an empty name if there is no such topic. */
  String getDeadLetterTopic() {
    return getConnectSetting(DEAD_LETTER_TOPIC);
  }

  boolean hasDeadLetterHeaders() {
    return Boolean.parseBoolean(getConnectSetting("errors.deadletterqueue.context.headers.enable"));
  }

  private String getConnectSetting(String name) {
    return originals().get(name) instanceof String value ? value.trim() : "";
  }

  ReadingConverter createReadingConverter() {
    return new ReadingConverter(
        createExtractor("sequence", SEQUENCE_SOURCE, SEQUENCE_NAME),
        getString(TIME_SOURCE).equals("arrival")
            ? null
            : createExtractor("time", TIME_SOURCE, TIME_NAME),
        getString(GENERATION_NAME),
        getBoolean(DELETE_ENABLED));
  }

  private NumberExtractor createExtractor(
      String quantity, String sourceSetting, String nameSetting) {
    var source = NumberExtractor.Source.valueOf(getString(sourceSetting).toUpperCase(Locale.ROOT));
    return new NumberExtractor(quantity, source, getString(nameSetting));
  }
}
