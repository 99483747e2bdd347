package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.outage.SharedWatches;
import io.lumen.outage.SilenceEvents;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.lumen.storage.StorageConfig;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each stalled viewer retains another copy of the silent set, of about 0.9 MB. */
class SlowViewerTest extends RawRecordFixture implements SilenceEvents.Listener {
  private static final SilenceFilter FILTER = new SilenceFilter(3600, null);
  private static final int KEY_COUNT = 3000;
  private static final int BATCH_SIZE = 250;
  private static final long MAX_WATCH_BYTES = 4 << 20;

  private int silentCount;

  @Test
  void viewersThatRetainOldSnapshotsAreEndedOldestFirst() {
    startCluster(3);
    restartNodesWith(
        new StorageConfig(64 << 20, 256 << 10, false, 4 << 20, 1 << 20, 4 << 20, false));
    var watches = new SharedWatches(client.router(), MAX_WATCH_BYTES, () -> Long.MAX_VALUE);
    SharedWatches.Viewer current = openViewer(watches);
    List<SharedWatches.Viewer> stalledViewers = new ArrayList<>();

    for (int sequence = 1; sequence <= 6; sequence++) {
      saveOldReadings(sequence);
      runRound(current);
      runRound(current);
      stalledViewers.add(openViewer(watches));
      runRound(stalledViewers.getLast());
    }

    assertThatThrownBy(() -> runRound(stalledViewers.getFirst())).hasMessageContaining("slowly");
    runRound(stalledViewers.get(4));
    assertThat(silentCount).isEqualTo((1 + stalledViewers.size()) * KEY_COUNT);
  }

  @Test
  void viewerThatEndsAnOldRoundLastDoesNotDisplaceTheOthers() {
    startCluster(3);
    restartNodesWith(
        new StorageConfig(64 << 20, 256 << 10, false, 4 << 20, 1 << 20, 4 << 20, false));
    var watches = new SharedWatches(client.router(), MAX_WATCH_BYTES, () -> Long.MAX_VALUE);
    SharedWatches.Viewer current = openViewer(watches);
    List<SharedWatches.Viewer> slowViewers = new ArrayList<>();
    for (int sequence = 1; sequence <= 6; sequence++) {
      saveOldReadings(sequence);
      runRound(current);
      runRound(current);
      slowViewers.add(openViewer(watches));
      callRouter(() -> slowViewers.getLast().runStep(this));
    }
    saveOldReadings(7);
    runRound(current);
    runRound(current);
    slowViewers.forEach(this::runRound);

    saveOldReadings(8);

    assertThatCode(() -> List.of(current, current).forEach(this::runRound))
        .doesNotThrowAnyException();
  }

  @Test
  void closedViewerFreesItsFilterAtOnce() {
    startCluster(3);
    restartNodesWith(
        new StorageConfig(64 << 20, 256 << 10, false, 4 << 20, 1 << 20, 4 << 20, false));
    var watches = new SharedWatches(client.router(), MAX_WATCH_BYTES, () -> Long.MAX_VALUE);
    saveOldReadings(1);

    for (int seconds = 1; seconds <= 8; seconds++) {
      SharedWatches.Viewer viewer = openViewer(watches, new SilenceFilter(seconds, null));
      runRound(viewer);
      viewer.close();
    }

    assertThat(silentCount).isEqualTo(8 * KEY_COUNT);
  }

  /** One set and its viewer take about 1.1 MB. */
  @Test
  void watchesEndWhenTheyExceedTheirCommonQuota() {
    startCluster(3);
    restartNodesWith(
        new StorageConfig(64 << 20, 256 << 10, false, 4 << 20, 1 << 20, 4 << 20, false));
    var quotaBytes = new AtomicLong(2 << 20);
    var watches = new SharedWatches(client.router(), MAX_WATCH_BYTES, quotaBytes::get);
    saveOldReadings(1);
    SharedWatches.Viewer first = openViewer(watches);
    runRound(first);

    SharedWatches.Viewer second =
        callRouter(
            () ->
                CompletableFuture.completedFuture(watches.openViewer(new SilenceFilter(1, null))));

    assertThatThrownBy(() -> runRound(second)).hasMessageContaining("no heap");
    runRound(first);
    quotaBytes.set(1 << 19);
    assertThatThrownBy(() -> watches.openViewer(FILTER)).hasMessageContaining("no heap");
    runForSeconds(6);
    assertThatThrownBy(() -> runRound(first)).hasMessageContaining("no heap");
  }

  private SharedWatches.Viewer openViewer(SharedWatches watches) {
    return openViewer(watches, FILTER);
  }

  private SharedWatches.Viewer openViewer(SharedWatches watches, SilenceFilter filter) {
    return callRouter(() -> CompletableFuture.completedFuture(watches.openViewer(filter)));
  }

  private void runRound(SharedWatches.Viewer viewer) {
    boolean isEnded = false;
    while (!isEnded) {
      isEnded = callRouter(() -> viewer.runStep(this));
    }
  }

  private void saveOldReadings(long sequence) {
    Instant time = Instant.ofEpochMilli(cluster.getSimulation().getUnixMillis()).minusSeconds(7200);
    for (int startIndex = 0; startIndex < KEY_COUNT; startIndex += BATCH_SIZE) {
      var records = new RecordList();
      IntStream.range(startIndex, startIndex + BATCH_SIZE)
          .mapToObj(
              index -> "%s{%d}%0230d".formatted(Meters.UNTRACKED_KEY_PREFIX, index % 50, index))
          .forEach(key -> records.add(key.getBytes(UTF_8), 0, sequence, time, new byte[1]));
      saveRecords(records);
    }
  }

  @Override
  public void onSilent(RecordList versions, int index) {
    silentCount++;
  }

  @Override
  public void onReturned(RecordList versions, int index) {}

  @Override
  public void onRemoved(RecordList versions, int index) {}

  @Override
  public void onUnknown(PartitionRange partitions) {}
}
