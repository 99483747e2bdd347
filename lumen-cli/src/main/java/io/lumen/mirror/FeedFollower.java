package io.lumen.mirror;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.client.ChangePage;
import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.RecoveredException;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the whole change feed, with a thread for each range of partitions, until the consumer or
 * the cluster refuses. It retries while partitions are unavailable.
 *
 * <p>Invariant: a cursor is stored only after the consumer has processed every page before it, and
 * has reached the {@link OutputMark} that followed them. A page that the consumer has processed
 * only in part delays no other key: its range is read on, and then again from the stored cursor.
 */
public final class FeedFollower {
  /** A page can have the keys of each home's list. */
  private static final int MAX_RESULT_BYTES = Ring.RACK_COUNT * PageAdmission.MAX_PAGE_BYTES;

  /** A page is also on the heap as replies, and as the consumer's copies. */
  private static final int HEAP_BYTES_PER_PAGE_BYTE = 8;

  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** It is called from several threads, but for one key from only one. */
  @FunctionalInterface
  public interface PageConsumer {
    /** Returns false if some records must be delivered again. An exception ends the follower. */
    boolean processRecords(RecordList records) throws InterruptedException;

    /** Precedes the records of {@code partitions}, which may then have lower versions. */
    default void processRecovery(List<PartitionRange> partitions) {}

    /** Returns a mark that is reached once no failure can lose what has been processed so far. */
    default OutputMark markOutput() {
      return () -> true;
    }
  }

  /** A position in a consumer's output. */
  @FunctionalInterface
  public interface OutputMark {
    boolean isReached() throws IOException;
  }

  /** As {@link LumenClient#pollChangesAsync}. */
  @FunctionalInterface
  public interface PageSource {
    CompletableFuture<ChangePage> pollChanges(
        String cursor, PartitionRange partitions, String pattern, int count);

    static PageSource forClient(LumenClient client) {
      return client::pollChangesAsync;
    }
  }

  private record ProcessedPage(String cursor, boolean isRoundEnded, boolean isComplete) {}

  private record Checkpoint(FeedProgress progress, OutputMark mark) {}

  /** {@code interval} is the shortest time between the starts of two rounds. */
  public record Settings(String pattern, Duration interval, @Nullable Path cursorFile) {}

  private final List<PageSource> sources;
  private final Settings settings;
  private final FeedProgress.@Nullable Target target;
  private final AtomicReferenceArray<FeedProgress.Part> parts;
  private final Warnings warnings;
  private final MonotonicWallClock clock;

  /** Bounds the pages that are requested or being processed. */
  private final Semaphore freeBytes;

  private final PageAdmission admission = new PageAdmission();
  private @Nullable FeedProgress savedProgress;

  /** The progress that is stored next, once its mark is reached. */
  private @Nullable Checkpoint checkpoint;

  /** {@code sources} are clients of one cluster, among which the ranges are divided. */
  public FeedFollower(
      List<PageSource> sources, Settings settings, FeedProgress start, Warnings warnings) {
    this(
        sources,
        settings,
        start,
        warnings,
        new MonotonicWallClock(),
        Runtime.getRuntime().maxMemory());
  }

  FeedFollower(
      List<PageSource> sources,
      Settings settings,
      FeedProgress start,
      Warnings warnings,
      MonotonicWallClock clock,
      long heapBytes) {
    freeBytes =
        new Semaphore(
            Math.clamp(heapBytes / HEAP_BYTES_PER_PAGE_BYTE, MAX_RESULT_BYTES, Integer.MAX_VALUE),
            true);
    this.clock = clock;
    this.sources = sources;
    this.settings = settings;
    this.warnings = warnings;
    target = start.target();
    long nowMillis = clock.getUnixMillis();
    parts =
        new AtomicReferenceArray<>(
            start.parts().stream()
                .map(part -> part.removeTimesAfter(nowMillis))
                .toArray(FeedProgress.Part[]::new));
  }

  /** Callable from any thread. */
  public FeedProgress getProgress() {
    return new FeedProgress(
        IntStream.range(0, parts.length()).mapToObj(parts::get).toList(), target);
  }

  /**
   * Returns the age of the start of the last complete round, which is infinite before the first.
   */
  double computeLagSeconds() {
    long coveredMillis = getProgress().findCoveredMillis();
    return coveredMillis == 0
        ? Double.POSITIVE_INFINITY
        : (clock.getUnixMillis() - coveredMillis) / 1e3;
  }

  /** Returns when {@code isEnded} is true, which it checks every second. */
  @SuppressWarnings("FutureReturnValueIgnored") // The completion service has the futures.
  public void followFeed(PageConsumer consumer, BooleanSupplier isEnded)
      throws IOException, InterruptedException {
    saveProgress(getProgress());
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var endedParts = new ExecutorCompletionService<Void>(threads);
      try {
        IntStream.range(0, parts.length())
            .forEach(index -> endedParts.submit(() -> followPart(index, consumer)));
        while (!isEnded.getAsBoolean()) {
          Future<Void> failed = endedParts.poll(SAVE_INTERVAL.toNanos(), NANOSECONDS);
          saveCheckpoint(consumer);
          if (failed != null) {
            throw new CompletionException(failed.exceptionNow());
          }
        }
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private void saveCheckpoint(PageConsumer consumer) throws IOException {
    if (checkpoint == null) {
      checkpoint = new Checkpoint(getProgress(), consumer.markOutput());
    }
    if (settings.cursorFile() != null && checkpoint.mark().isReached()) {
      saveProgress(checkpoint.progress());
      checkpoint = null;
    }
  }

  private void saveProgress(FeedProgress progress) throws IOException {
    if (settings.cursorFile() != null && !progress.equals(savedProgress)) {
      progress.writeFile(settings.cursorFile());
      savedProgress = progress;
    }
  }

  private Void followPart(int index, PageConsumer consumer) throws InterruptedException {
    int size = LumenClient.PARTITION_COUNT / parts.length();
    var partitions = new PartitionRange(index * size, (index + 1) * size - 1);
    while (true) {
      long startNanos = System.nanoTime();
      try {
        followRound(index, partitions, consumer);
        Thread.sleep(settings.interval().minusNanos(System.nanoTime() - startNanos));
      } catch (RecoveredException e) {
        warnings.printEvent(
            "A recovery may have lowered versions in the source; listing its partitions again: "
                + e.getPartitions());
        consumer.processRecovery(e.getPartitions());
        parts.set(index, new FeedProgress.Part(e.getCursor(), 0, parts.get(index).coveredMillis()));
      } catch (LumenException e) {
        warnings.printRetry("Retrying a page of the feed: " + e.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /**
   * After an incomplete page, it also reads the following round, which has the keys that precede
   * the stored cursor.
   */
  private void followRound(int index, PartitionRange partitions, PageConsumer consumer)
      throws InterruptedException {
    FeedProgress.Part first = parts.get(index);
    long startMillis =
        first.roundStartMillis() != 0 ? first.roundStartMillis() : clock.getUnixMillis();
    String cursor = first.cursor();
    boolean isComplete = true;
    for (int roundCount = 0; roundCount < (isComplete ? 1 : 2); ) {
      ProcessedPage page;
      try {
        page = processPage(cursor, partitions, consumer);
      } catch (RecoveredException e) {
        if (isComplete) {
          throw e;
        }
        return; // Its cursor passes the refused records; the stored one gets an exception too.
      }
      cursor = page.cursor();
      isComplete &= page.isComplete();
      roundCount += page.isRoundEnded() ? 1 : 0;
      if (isComplete) {
        parts.set(
            index,
            page.isRoundEnded()
                ? new FeedProgress.Part(cursor, 0, startMillis)
                : new FeedProgress.Part(cursor, startMillis, first.coveredMillis()));
      }
    }
  }

  private ProcessedPage processPage(String cursor, PartitionRange partitions, PageConsumer consumer)
      throws InterruptedException {
    int heldBytes = MAX_RESULT_BYTES;
    freeBytes.acquire(heldBytes);
    try {
      ChangePage page = awaitResult(requestPage(cursor, partitions));
      RecordList records = page.records();
      int excessBytes = Math.max(0, heldBytes - records.getByteCount());
      heldBytes -= excessBytes;
      freeBytes.release(excessBytes);
      boolean isComplete = records.size() == 0 || consumer.processRecords(records);
      return new ProcessedPage(page.cursor(), page.isRoundEnded(), isComplete);
    } finally {
      freeBytes.release(heldBytes);
    }
  }

  private CompletableFuture<ChangePage> requestPage(String cursor, PartitionRange partitions)
      throws InterruptedException {
    PageSource source = sources.get(partitions.first() / partitions.getSize() % sources.size());
    PageAdmission.Permit permit = awaitResult(admission.acquirePermit());
    long startNanos = System.nanoTime();
    return CompletableFuture.completedFuture(permit.recordCount())
        .thenCompose(count -> source.pollChanges(cursor, partitions, settings.pattern(), count))
        .whenComplete(
            (page, _) -> admission.releasePermit(permit, page, System.nanoTime() - startNanos));
  }

  private static <T> T awaitResult(CompletableFuture<T> result) throws InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e);
    }
  }
}
