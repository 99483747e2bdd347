package io.lumen.mirror;

import io.lumen.client.ChangePage;
import io.lumen.client.LumenClient;
import io.lumen.metrics.Metric;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a target cluster up to date from the feed of a source. The merge is a maximum, so a crash,
 * a second mirror and one in the other direction need no coordination.
 */
public final class Mirror {
  private final List<LumenClient> sources;
  private final LumenClient target;
  private final Path cursorFile;
  private final FeedFollower.Settings settings;
  private final Consumer<String> printer;
  private final LongAdder recordCount = new LongAdder();
  private final LongAdder conflictCount = new LongAdder();
  private volatile @Nullable FeedFollower follower;

  /** {@code sources} are clients of one cluster. */
  public Mirror(
      List<LumenClient> sources,
      LumenClient target,
      Path cursorFile,
      Duration interval,
      Consumer<String> printer) {
    this.sources = sources;
    this.target = target;
    this.cursorFile = cursorFile;
    this.printer = printer;
    settings = new FeedFollower.Settings("*", interval, cursorFile);
  }

  /**
   * Runs until it fails, or its thread is interrupted.
   *
   * @param erasureInterval the shortest time between two erasure requests to the target
   */
  public void run(boolean trustsGenerations, Duration erasureInterval)
      throws IOException, InterruptedException {
    if (sources.getFirst().getClusterId() == target.getClusterId()) {
      throw new IllegalArgumentException("--from and --to name the same cluster");
    }
    Optional<FeedProgress> stored = FeedProgress.readFile(cursorFile);
    FeedProgress progress = stored.isPresent() ? stored.get() : createFirstProgress();
    var warnings = new Warnings(printer);
    var erasures = new ErasureSchedule(erasureInterval, target::requestErasure, warnings);
    long startNanos = System.nanoTime();
    while (true) {
      FeedProgress.Target origin = progress.target();
      if (origin == null || origin.clusterId() != target.getClusterId()) {
        throw new IllegalArgumentException(
            cursorFile + " belongs to another target; name a new file to copy everything");
      }
      var current =
          new FeedFollower(
              sources.stream().map(FeedFollower.PageSource::forClient).toList(),
              settings,
              progress,
              warnings);
      follower = current;
      current.followFeed(
          new MirrorWriter(
              target::putVersions,
              target::getAll,
              trustsGenerations || origin.wasEmpty(),
              warnings,
              recordCount,
              conflictCount),
          () -> {
            erasures.requestErasureIfDue(
                Duration.ofNanos(System.nanoTime() - startNanos), recordCount.sum());
            return hasRecovered(origin);
          });
      printer.accept("A recovery may have lost records of the target; copying everything again");
      progress =
          FeedProgress.createFirst(
              new FeedProgress.Target(
                  origin.clusterId(), target.getRing().getEpoch(), origin.wasEmpty()));
    }
  }

  private boolean hasRecovered(FeedProgress.Target origin) {
    target.checkConnection(); // An idle source causes no request to the target.
    Ring ring = target.getRing();
    return ring.getEpoch() >= origin.epoch()
        && (ring.hasRecoveredSince(origin.epoch()) || !ring.descendsFromEpoch(origin.epoch()));
  }

  private FeedProgress createFirstProgress() {
    int epoch = target.getRing().getEpoch();
    ChangePage page = target.pollChanges(ChangePage.FIRST_CURSOR, PartitionRange.ALL, "*", 1);
    while (page.records().size() == 0 && !page.isRoundEnded()) {
      page = target.pollChanges(page.cursor(), PartitionRange.ALL, "*", 1);
    }
    return FeedProgress.createFirst(
        new FeedProgress.Target(target.getClusterId(), epoch, page.records().size() == 0));
  }

  /** Callable from any thread. */
  public List<Metric> collectMetrics() {
    FeedFollower current = follower;
    return List.of(
        Metric.createGauge(
            "lumen_mirror_lag_seconds",
            "Age of the start of the last complete round; infinite before the first",
            current == null ? Double.POSITIVE_INFINITY : current.computeLagSeconds()),
        Metric.createCounter(
            "lumen_mirror_records", "Records merged into the target", recordCount.doubleValue()),
        Metric.createCounter(
            "lumen_mirror_conflicts",
            "Records for whose version the target keeps another value",
            conflictCount.doubleValue()));
  }
}
