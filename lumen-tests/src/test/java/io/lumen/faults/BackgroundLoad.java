package io.lumen.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.bench.ClientTransport;
import io.lumen.bench.LoadRun;
import io.lumen.bench.LoadStatistics;
import io.lumen.bench.Workload;
import io.lumen.client.ClientOptions;
import io.lumen.cluster.LocalCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Light, checked load. Half of its meters go silent, so that later writes hide no loss. */
public final class BackgroundLoad implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundLoad.class);
  private static final int METER_COUNT = 2000;

  private final ClientOptions options;
  private final LoadRun run;
  private final AtomicLong writeCount = new AtomicLong();
  private final CompletableFuture<LoadStatistics> result;

  /** Starts the load, and returns once every meter has been written. */
  public BackgroundLoad(LocalCluster cluster) {
    var workload = new Workload();
    workload.meterCount = METER_COUNT;
    workload.writeRate = 1000;
    workload.durationSeconds = 3600;
    workload.silentPercent = 50;
    workload.silentSpreadSeconds = 20;
    options = cluster.getClientOptions();
    run = new LoadRun(workload, () -> ClientTransport.connectNonBlocking(options));
    result =
        LoadRun.runInThread(
            "load",
            () -> {
              run.runLoad(run.createSchedule(options.timeout()), List.of(), this::recordProgress);
              return run.getMeasured();
            });
    waitForWrites();
  }

  /** Logs each second with a failed request, to be compared with the nodes' logs. */
  private void recordProgress(LoadRun.Progress progress) {
    writeCount.addAndGet(progress.interval().getWrites().getSuccessCount());
    if (progress.interval().getErrorCount() > 0) {
      LOG.warn("{}", progress.format());
    }
  }

  /** Waits until about one more write for each meter has been acknowledged. */
  public void waitForWrites() {
    long expectedCount = writeCount.get() + METER_COUNT;
    await().atMost(LocalCluster.DEFAULT_TIMEOUT).until(() -> writeCount.get() > expectedCount);
  }

  /** Stops the load, reads every meter back, and returns the number of failed requests. */
  public long stopAndVerify() {
    run.stop();
    LoadStatistics statistics = result.join();
    if (statistics.getErrorCount() > 0) {
      LOG.warn("Requests failed: {}", run.createReport());
    }
    try (var transport = new ClientTransport(options)) {
      assertThat(
              run.getHighWaterMarks()
                  .verify(transport, LocalCluster.DEFAULT_TIMEOUT, run.getViolations()))
          .isPositive();
    }
    assertThat(run.getViolations().getExamples()).isEmpty();
    return statistics.getErrorCount();
  }

  @Override
  public void close() {
    run.stop();
    result.join();
    run.close();
  }
}
