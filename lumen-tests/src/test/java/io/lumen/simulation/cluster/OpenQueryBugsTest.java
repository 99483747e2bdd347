package io.lumen.simulation.cluster;

import static io.lumen.simulation.OpenBugs.assertBugShows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lumen.client.RecordList;
import io.lumen.outage.CountRequest;
import io.lumen.outage.SilentQuery;
import io.lumen.protocol.SilenceFilter;
import io.lumen.routing.RecordLifeCycle;
import io.lumen.routing.RouterConfig;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The expected-to-fail tests of counts and the client's errors. */
class OpenQueryBugsTest extends RawRecordFixture {
  private static final int SILENCE_SECONDS = 900;

  /** Two homes are paused. The control is a read. */
  @Test
  void countIgnoresTheClientTimeout() {
    assertBugShows(
        (seed, isControl) -> {
          startCluster(seed, 3, ClusterSettings.DEFAULT);
          addMeters(1);
          cluster.getNodes().subList(0, 2).forEach(node -> node.getProcess().pause());
          long startNanos = cluster.getSimulation().getNanos();
          var keys = new RecordList().addKey(createKey(0));
          callRouter(
              () ->
                  (isControl ? client.router().read(keys) : countSilentKeys(0))
                      .handle((_, _) -> true));
          long elapsedNanos = cluster.getSimulation().getNanos() - startNanos;
          return elapsedNanos > RouterConfig.DEFAULT.timeoutNanos() + SECONDS.toNanos(1);
        });
  }

  /** 100 counts of different patterns start within 1 s. In the control, 8 run at a time. */
  @Test
  void concurrentCountsNeverFinish() {
    int queryCount = 100;
    assertBugShows(
        (seed, isControl) -> {
          startCluster(seed, 3, ClusterSettings.FOR_LOAD);
          saveSilentRecords(1000);
          cluster.getNodes().forEach(node -> node.setCpuShare(0.05));
          var startedCount = new AtomicInteger();
          var endedCount = new AtomicInteger();
          Runnable worker =
              new Runnable() {
                @Override
                public void run() {
                  if (startedCount.get() < queryCount) {
                    var _ =
                        countSilentKeys(startedCount.getAndIncrement())
                            .whenComplete(
                                (_, _) -> {
                                  endedCount.incrementAndGet();
                                  client.thread().execute(this);
                                });
                  }
                }
              };
          for (int index = 0; index < (isControl ? 8 : queryCount); index++) {
            client.thread().schedule(MILLISECONDS.toNanos(7L * index), worker);
          }
          return !cluster.pollUntil(() -> endedCount.get() == queryCount, SECONDS.toNanos(15));
        });
  }

  @Test
  void futureRecordErrorLacksItsIndex() {
    Instant now = Instant.parse("2026-01-01T00:00:00Z");
    var records =
        new RecordList()
            .add(createKey(0), 1, new byte[1])
            .add(createKey(1), 0, 1, now.plusSeconds(3600), new byte[1]);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> RecordLifeCycle.checkClock(records, now.toEpochMilli()))
        .withMessageContaining("ahead")
        .withMessageNotContaining("[1]");
  }

  private CompletableFuture<?> countSilentKeys(int feederIndex) {
    byte[] pattern = (Meters.UNTRACKED_KEY_PREFIX + feederIndex + "*").getBytes(UTF_8);
    var query = new SilentQuery(new SilenceFilter(SILENCE_SECONDS, pattern), 0);
    return CountRequest.countKeys(client.router(), query);
  }

  private void saveSilentRecords(int recordCount) {
    Instant time = Instant.ofEpochMilli(cluster.getSimulation().getUnixMillis()).minusSeconds(3600);
    for (int startIndex = 0; startIndex < recordCount; startIndex += 500) {
      var records = new RecordList();
      for (int index = startIndex; index < startIndex + 500; index++) {
        records.add(createKey(index), 0, 1, time, new byte[1]);
      }
      saveRecords(records);
    }
  }

  private static byte[] createKey(int index) {
    return (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8);
  }
}
