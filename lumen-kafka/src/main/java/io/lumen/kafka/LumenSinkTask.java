package io.lumen.kafka;

import static java.lang.management.ManagementFactory.getPlatformMBeanServer;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Sanitizer;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One task of {@link LumenSinkConnector}: a client, and the pipeline that feeds it. */
public final class LumenSinkTask extends SinkTask {
  private static final Logger LOG = LoggerFactory.getLogger(LumenSinkTask.class);

  /** The longest that an unanswered write delays other replica sets. */
  private static final Duration STALL_TIMEOUT = Duration.ofMillis(250);

  private @Nullable ConnectingClient client;
  private @Nullable SinkPipeline pipeline;
  private @Nullable ObjectName metricsName;

  @Override
  public String version() {
    return LumenSinkConnector.VERSION;
  }

  @Override
  public void start(Map<String, String> settings) {
    // Connect does not validate the stored settings of an earlier release again.
    ConnectRequirements.checkSettings(settings);
    var config = new SinkConfig(settings);
    client = new ConnectingClient(config.createClientOptions());
    pipeline = new SinkPipeline(config, context, client, System::nanoTime, STALL_TIMEOUT);
    registerMetrics(pipeline.getMetrics(), settings);
  }

  private void registerMetrics(SinkMetricsMXBean metrics, Map<String, String> settings) {
    String name =
        "io.lumen.kafka:type=sink-task,connector=%s,task=%s"
            .formatted(
                Sanitizer.jmxSanitize(settings.getOrDefault("name", "")),
                settings.get(SinkConfig.TASK_INDEX));
    try {
      metricsName =
          getPlatformMBeanServer().registerMBean(metrics, new ObjectName(name)).getObjectName();
    } catch (JMException e) {
      LOG.warn("Cannot register the metrics: name={}", name, e);
    }
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    requireNonNull(pipeline).openPartitions(partitions);
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    requireNonNull(pipeline).putRecords(records);
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
    return requireNonNull(pipeline).getCommittableOffsets(consumedOffsets);
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    requireNonNull(pipeline).closePartitions(partitions);
  }

  @Override
  public void stop() {
    try {
      if (metricsName != null) {
        getPlatformMBeanServer().unregisterMBean(metricsName);
      }
    } catch (JMException e) {
      LOG.warn("Cannot unregister the metrics: name={}", metricsName, e);
    }
    if (client != null) {
      client.close();
    }
  }
}
