package io.lumen.kafka;

import java.util.HashMap;
import java.util.Map;

/** Derives the settings of a task's Kafka clients as Connect does: the connector's come last. */
final class KafkaClientSettings {
  private final Map<String, ?> workerSettings;
  private final Map<String, String> taskSettings;

  KafkaClientSettings(Map<String, ?> workerSettings, Map<String, String> taskSettings) {
    this.workerSettings = workerSettings;
    this.taskSettings = taskSettings;
  }

  String getConnectorName() {
    return taskSettings.getOrDefault("name", "");
  }

  String getTaskIndex() {
    return taskSettings.getOrDefault(SinkConfig.TASK_INDEX, "0");
  }

  /** Returns the settings of the task's consumer that differ from Connect's defaults. */
  Map<String, Object> getConsumerSettings() {
    Map<String, Object> settings = getWorkerDefaults("consumer.");
    settings.putIfAbsent("group.id", "connect-" + getConnectorName());
    copySettings(taskSettings, "consumer.override.", settings);
    return settings;
  }

  /** The admin client has the consumer's principal, whose READ permissions include DESCRIBE. */
  Map<String, Object> getAdminSettings() {
    Map<String, Object> settings = getConsumerSettings();
    // Only the admin client refuses a value below request.timeout.ms.
    settings.remove("default.api.timeout.ms");
    settings.put("client.id", getClientId("admin"));
    return settings;
  }

  /**
   * Unlike Connect's producer, this one has Kafka's finite timeouts, and always {@code acks=all}.
   */
  Map<String, Object> getDeadLetterProducerSettings() {
    Map<String, Object> settings = getWorkerDefaults("producer.");
    settings.remove("max.block.ms");
    settings.remove("delivery.timeout.ms");
    settings.putIfAbsent("enable.idempotence", "false");
    settings.putIfAbsent("max.in.flight.requests.per.connection", "1");
    copySettings(taskSettings, "producer.override.", settings);
    settings.put("acks", "all");
    settings.put("client.id", getClientId("dead-letters"));
    return settings;
  }

  private String getClientId(String purpose) {
    return "lumen-%s-%s-%s".formatted(purpose, getConnectorName(), getTaskIndex());
  }

  private Map<String, Object> getWorkerDefaults(String prefix) {
    Map<String, Object> settings = new HashMap<>();
    Object servers = workerSettings.get("bootstrap.servers");
    settings.put("bootstrap.servers", servers == null ? "localhost:9092" : servers);
    copySettings(workerSettings, prefix, settings);
    return settings;
  }

  private static void copySettings(
      Map<String, ?> source, String prefix, Map<String, Object> target) {
    source.forEach(
        (name, value) -> {
          if (name.startsWith(prefix)) {
            target.put(name.substring(prefix.length()), value);
          }
        });
  }
}
