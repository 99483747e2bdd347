package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.outage.CountRequest;
import io.lumen.outage.SilentQuery;
import io.lumen.outage.SilentSet;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.SilenceFilter;
import io.lumen.simulation.NetworkConditions;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Outages whose keys are spread over thousands of partitions. A key is silent after an hour. */
class ScatteredOutageTest extends RawRecordFixture {
  private static final SilenceFilter FILTER = new SilenceFilter(3600, null);
  private static final int BATCH_KEY_COUNT = 500;

  private RecordList createSilentReadings(int batchIndex) {
    Instant time = Instant.ofEpochMilli(cluster.getSimulation().getUnixMillis()).minusSeconds(7200);
    var records = new RecordList();
    for (int index = 0; index < BATCH_KEY_COUNT; index++) {
      String key = Meters.UNTRACKED_KEY_PREFIX + batchIndex + "-" + index;
      records.add(key.getBytes(UTF_8), 0, 1, time, new byte[1]);
    }
    return records;
  }

  @Test
  void watchRefreshesWithinItsIntervalOnALongRoundTrip() {
    startCluster(3);
    for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
      saveRecords(createSilentReadings(batchIndex));
    }
    cluster
        .getNetwork()
        .setConditions(
            NetworkConditions.HEALTHY.withDelay(
                MILLISECONDS.toNanos(74), MILLISECONDS.toNanos(75)));
    long startNanos = cluster.getSimulation().getNanos();

    callRouter(() -> new SilentSet(FILTER, Long.MAX_VALUE).refresh(client.router()));

    assertThat(cluster.getSimulation().getNanos() - startNanos)
        .isLessThan(SilentSet.REFRESH_INTERVAL.toNanos());
  }

  @Test
  void joinedListingCountsNoAgreedPartitionAgain() {
    startCluster(3);
    var holds = new FrameHolds(cluster);
    cluster.getNodes().forEach(node -> holds.drop(node, FrameType.GET_DIGESTS));
    saveRecords(createSilentReadings(0));
    RecordList missedRecords = createSilentReadings(1);
    storeRecords(getNode(0), missedRecords);
    storeRecords(getNode(1), missedRecords);
    getNode(0).kill();

    var counts =
        callRouter(() -> CountRequest.countKeys(client.router(), new SilentQuery(FILTER, 0)));

    assertThat(counts.sumCounts()).isEqualTo(2 * BATCH_KEY_COUNT);
  }
}
