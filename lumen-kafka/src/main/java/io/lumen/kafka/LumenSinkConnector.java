package io.lumen.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** A Kafka Connect sink that stores each record as the reading of the meter that its key names. */
public final class LumenSinkConnector extends SinkConnector {
  /** The version in the jar's manifest. */
  static final String VERSION =
      Objects.requireNonNullElse(
          LumenSinkConnector.class.getPackage().getImplementationVersion(), "unknown");

  private Map<String, String> settings = Map.of();

  @Override
  public String version() {
    return VERSION;
  }

  @Override
  public ConfigDef config() {
    return SinkConfig.createDefinition();
  }

  @Override
  public Config validate(Map<String, String> newSettings) {
    List<ConfigValue> values = new ArrayList<>(super.validate(newSettings).configValues());
    ConnectRequirements.findViolations(newSettings)
        .forEach(
            (name, message) ->
                values.add(new ConfigValue(name, null, List.of(), List.of(message))));
    return new Config(values);
  }

  @Override
  public void start(Map<String, String> newSettings) {
    settings = new HashMap<>(newSettings);
  }

  @Override
  public Class<? extends Task> taskClass() {
    return LumenSinkTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTaskCount) {
    return IntStream.range(0, maxTaskCount).mapToObj(this::createTaskSettings).toList();
  }

  private Map<String, String> createTaskSettings(int taskIndex) {
    Map<String, String> taskSettings = new HashMap<>(settings);
    taskSettings.put(SinkConfig.TASK_INDEX, Integer.toString(taskIndex));
    return taskSettings;
  }

  @Override
  public void stop() {}
}
