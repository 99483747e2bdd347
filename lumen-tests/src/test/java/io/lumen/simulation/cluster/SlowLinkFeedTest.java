package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.ChangePage;
import io.lumen.client.RecordList;
import io.lumen.feed.ChangeFeed;
import io.lumen.feed.FeedFilter;
import io.lumen.mirror.FeedFollower;
import io.lumen.mirror.PageAdmission;
import io.lumen.protocol.Partitions;
import io.lumen.ring.PartitionRange;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A consumer of the feed receives each reply once, and reads at the speed of its link. */
class SlowLinkFeedTest extends RawRecordFixture {
  private static final int RANGE_COUNT = 128;

  /** The keys, the headers and the other homes' version lists add to the values. */
  private static final double MAX_BYTES_PER_VALUE_BYTE = 1.3;

  private final PageAdmission admission = new PageAdmission();
  private final String[] cursors = new String[RANGE_COUNT];
  private int valueBytes = 1000;
  private int recordCount;
  private int endedRangeCount;
  private int failureCount;

  @Test
  void pageThatTakesSecondsIsSentOnce() {
    saveMeters(300, 1);
    long startBytes = limitLink(150_000);

    ChangePage page = callRouter(() -> readPage(ChangePage.FIRST_CURSOR, PartitionRange.ALL, 1000));
    runForSeconds(5);

    assertThat(page.records().size()).isEqualTo(300);
    assertThat(getReceivedBytes() - startBytes).isLessThan(computeMaxBytes(300));
  }

  /** The backlog is 16 s of the link, and so more than a request's timeout and that of a link. */
  @Test
  void followerCatchesUpAtTheSpeedOfItsLink() {
    int meterCount = 8000;
    long bytesPerSecond = 500_000;
    saveMeters(meterCount, 1);
    long startBytes = limitLink(bytesPerSecond);
    Arrays.fill(cursors, ChangePage.FIRST_CURSOR);

    readRound(computeMaxBytes(meterCount) / bytesPerSecond + 1);

    assertThat(recordCount).isEqualTo(meterCount);
    assertThat(failureCount).isZero();
    assertThat(getReceivedBytes() - startBytes).isLessThan(computeMaxBytes(meterCount));
    readRound(5);
    assertThat(recordCount).as("repeats, for omitted homes").isLessThan(meterCount / 20);
  }

  /** One value for each range would exceed a request's timeout. */
  @ParameterizedTest
  @CsvSource({"0, 1.3", "8000, 3"})
  void followerReadsLargeValuesAtTheSpeedOfItsLink(int smallCount, double maxSlowdown) {
    int meterCount = 300;
    long bytesPerSecond = 1_000_000;
    saveMeters(smallCount, 1);
    limitLink(bytesPerSecond);
    Arrays.fill(cursors, ChangePage.FIRST_CURSOR);
    if (smallCount > 0) {
      readRound(30);
    }
    valueBytes = 65_000;
    overwriteMeters(meterCount, 2);

    readRound((long) (maxSlowdown * meterCount * valueBytes / bytesPerSecond));

    assertThat(recordCount).isGreaterThanOrEqualTo(meterCount);
  }

  /** Reads keep each link receiving data, so only the deadline shows that a list is missing. */
  @Test
  void pageAvoidsAHomeWhoseDiskHangs() {
    saveMeters(1, 1);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getDisk().setHung(true);
      saveRecords(createMeters(0, 1, 2 + cluster.getNodes().indexOf(node)));
      runForSeconds(1);

      assertThat(callRouter(() -> readPage(ChangePage.FIRST_CURSOR, PartitionRange.ALL, 10)))
          .matches(page -> page.records().size() == 1);
      node.getDisk().setHung(false);
      runForSeconds(5);
    }
  }

  private void readRound(long timeoutSeconds) {
    recordCount = 0;
    endedRangeCount = 0;
    for (int index = 0; index < RANGE_COUNT; index++) {
      int rangeIndex = index;
      client.thread().execute(() -> followRange(rangeIndex));
    }
    cluster.pollUntil(() -> endedRangeCount == RANGE_COUNT, SECONDS.toNanos(timeoutSeconds));
    assertThat(endedRangeCount).as("ended ranges").isEqualTo(RANGE_COUNT);
  }

  /** Does what a thread of {@link FeedFollower} does. */
  private void followRange(int index) {
    var _ = admission.acquirePermit().thenAccept(permit -> requestPage(index, permit));
  }

  private void requestPage(int index, PageAdmission.Permit permit) {
    int size = Partitions.COUNT / RANGE_COUNT;
    int count = permit.recordCount();
    long startNanos = cluster.getSimulation().getNanos();
    var _ =
        readPage(cursors[index], new PartitionRange(index * size, (index + 1) * size - 1), count)
            .whenComplete(
                (page, _) -> {
                  long latencyNanos = cluster.getSimulation().getNanos() - startNanos;
                  admission.releasePermit(permit, page, latencyNanos);
                  if (page == null) {
                    failureCount++;
                  } else {
                    cursors[index] = page.cursor();
                    recordCount += page.records().size();
                  }
                  if (page != null && page.isRoundEnded()) {
                    endedRangeCount++;
                  } else {
                    followRange(index);
                  }
                });
  }

  private CompletableFuture<ChangePage> readPage(String cursor, PartitionRange range, int count) {
    return ChangeFeed.readPage(client.router(), cursor, FeedFilter.create(range, null), count);
  }

  private void saveMeters(int meterCount, long sequence) {
    startCluster(1, 3, ClusterSettings.FOR_LOAD);
    overwriteMeters(meterCount, sequence);
  }

  private void overwriteMeters(int meterCount, long sequence) {
    int batchSize = 500_000 / valueBytes;
    for (int startIndex = 0; startIndex < meterCount; startIndex += batchSize) {
      saveRecords(createMeters(startIndex, Math.min(meterCount, startIndex + batchSize), sequence));
    }
    runForSeconds(1);
  }

  private RecordList createMeters(int startIndex, int endIndex, long sequence) {
    var records = new RecordList();
    for (int index = startIndex; index < endIndex; index++) {
      byte[] key = (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8);
      records.add(key, sequence, new byte[valueBytes]);
    }
    return records;
  }

  /** Returns the bytes that the client has received so far. */
  private long limitLink(long bytesPerSecond) {
    cluster.getNetwork().setLinkBandwidth(client.getAddress(), bytesPerSecond);
    return getReceivedBytes();
  }

  private long getReceivedBytes() {
    return client.thread().getProcess().getReceivedFrames().getByteCount();
  }

  private long computeMaxBytes(int meterCount) {
    return (long) (MAX_BYTES_PER_VALUE_BYTE * valueBytes * meterCount);
  }
}
