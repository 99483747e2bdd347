package io.lumen.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/** One task of {@link LumenSinkConnector}: a client, and the pipeline that feeds it. */
public final class LumenSinkTask extends SinkTask {
  /** The longest that an unanswered write delays other replica sets. */
  private static final Duration STALL_TIMEOUT = Duration.ofMillis(250);

  private static final long WATCHDOG_INTERVAL_MILLIS = 250;

  /** What {@link #stop} closes, last opened first. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private @Nullable SinkPipeline pipeline;
  private @Nullable PollWatchdog watchdog;

  @Override
  public String version() {
    return LumenSinkConnector.VERSION;
  }

  @Override
  public void start(Map<String, String> settings) {
    // Connect does not validate the stored settings of an earlier release again.
    ConnectRequirements.checkSettings(settings);
    var config = new SinkConfig(settings);
    var clientSettings =
        new KafkaClientSettings(ConnectInternals.getWorkerSettings(context), settings);
    ConnectRequirements.checkConsumerSettings(clientSettings);
    pipeline =
        new SinkPipeline(
            config,
            context,
            ConnectInternals.createConsumerState(context),
            ConnectInternals.createConversionFailureCheck(context),
            addResource(new ConnectingClient(config.createClientOptions())),
            addResource(new AdminTopicCatalog(clientSettings)),
            config.getDeadLetterTopic().isEmpty()
                ? null
                : addResource(new DeadLetterProducer(clientSettings, config)),
            System::nanoTime,
            STALL_TIMEOUT);
    addResource(
        new MetricsRegistration(
            pipeline.getMetrics(),
            clientSettings.getConnectorName(),
            clientSettings.getTaskIndex()));
    watchdog = startWatchdog();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The shutdown of the executor cancels it.
  private PollWatchdog startWatchdog() {
    Consumer<?, ?> consumer = ConnectInternals.getConsumer(context);
    Runnable pollInterrupter =
        () -> {
          // The wakeup publishes the timeout to the task's thread.
          context.timeout(SinkPipeline.POLL_TIMEOUT_MILLIS);
          consumer.wakeup();
        };
    var newWatchdog = new PollWatchdog(pollInterrupter, System::nanoTime);
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "lumen-sink-watchdog"));
    resources.push(executor::shutdownNow);
    executor.scheduleWithFixedDelay(
        newWatchdog::checkDeadline, 0, WATCHDOG_INTERVAL_MILLIS, MILLISECONDS);
    newWatchdog.startTimer();
    return newWatchdog;
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    requireNonNull(pipeline).resetPartitions(partitions);
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    requireNonNull(watchdog).stopTimer();
    requireNonNull(pipeline).putRecords(records);
    watchdog.startTimer();
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
    requireNonNull(watchdog).stopTimer();
    try {
      return requireNonNull(pipeline).getCommittableOffsets(consumedOffsets);
    } finally {
      // A pause of the connector discards the poll timeout, and then commits.
      context.timeout(SinkPipeline.POLL_TIMEOUT_MILLIS);
      watchdog.startTimer();
    }
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    requireNonNull(pipeline).closePartitions(partitions);
  }

  @Override
  public void stop() {
    while (!resources.isEmpty()) {
      Utils.closeQuietly(resources.pop(), "a resource of the Lumen sink");
    }
  }
}
