package io.lumen.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.ChangePage;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.RecoveredException;
import io.lumen.protocol.Outcome;
import io.lumen.ring.PartitionRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FeedFollowerTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private long unixMillis = 100 * HOUR_MILLIS;
  private long nanos;

  /** The first range has rounds of three pages, whose record's sequence is their cursor. */
  private static CompletableFuture<ChangePage> pollChanges(
      String cursor, PartitionRange partitions, String pattern, int count) {
    if (partitions.first() > 0) {
      return CompletableFuture.failedFuture(new LumenException(Outcome.UNAVAILABLE));
    }
    int number = Integer.parseInt(cursor);
    return CompletableFuture.completedFuture(
        new ChangePage(
            new RecordList().add("meter".getBytes(UTF_8), number, new byte[1]),
            String.valueOf(number + 1),
            number % 3 == 2));
  }

  @Test
  void readsPastAnIncompletePageButKeepsItsCursor() {
    FeedFollower follower = createFollower(FeedProgress.createFirst(null));
    List<Long> pageNumbers = new ArrayList<>();

    assertThatThrownBy(
            () ->
                follower.followFeed(
                    records -> {
                      if (pageNumbers.size() == 8) {
                        throw new IllegalStateException("end of the test");
                      }
                      pageNumbers.add(records.getSequence(0));
                      return records.getSequence(0) != 1;
                    },
                    () -> false))
        .hasRootCauseMessage("end of the test");

    assertThat(pageNumbers).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 1L, 2L);
    assertThat(follower.getProgress().parts().getFirst().cursor()).isEqualTo("1");
    assertThat(follower.getProgress().parts().getFirst().coveredMillis()).isZero();
  }

  /** It runs for at least a second, in which no page is processed. */
  @Test
  void blockedConsumerHoldsAtMostAnEighthOfTheHeap() throws Exception {
    int heapBytes = 64 << 20;
    var records = new RecordList();
    for (int index = 0; index < 8; index++) {
      records.add(("meter-" + index).getBytes(UTF_8), 1, new byte[65_000]);
    }
    var pageCount = new AtomicInteger();
    List<Integer> heldCounts = new ArrayList<>();

    new FeedFollower(
            List.of(
                (_, _, _, _) -> {
                  pageCount.incrementAndGet();
                  return CompletableFuture.completedFuture(new ChangePage(records, "1", false));
                }),
            new FeedFollower.Settings("*", Duration.ZERO, null),
            FeedProgress.createFirst(null),
            new Warnings(_ -> {}),
            new MonotonicWallClock(),
            heapBytes)
        .followFeed(
            _ -> {
              new CountDownLatch(1).await();
              return true;
            },
            () -> {
              heldCounts.add(pageCount.get());
              return heldCounts.size() > 1 && heldCounts.getLast() > 0;
            });

    assertThat(heldCounts.getLast() * records.getByteCount()).isLessThanOrEqualTo(heapBytes / 8);
  }

  /** The cursor of the exception derives from the requested one, and so passes the same records. */
  @Test
  void recoveryAfterAnIncompletePageContinuesFromTheStoredCursor() {
    var isRecovered = new AtomicBoolean();
    var follower =
        new FeedFollower(
            List.of(
                (cursor, partitions, pattern, count) -> {
                  if (partitions.first() > 0) {
                    return pollChanges(cursor, partitions, pattern, count);
                  } else if (cursor.startsWith("after-")) {
                    throw new IllegalStateException(cursor);
                  }
                  return isRecovered.getAndSet(true)
                      ? CompletableFuture.failedFuture(
                          new RecoveredException("after-" + cursor, List.of(partitions)))
                      : pollChanges(cursor, partitions, pattern, count);
                }),
            new FeedFollower.Settings("*", Duration.ZERO, null),
            FeedProgress.createFirst(null),
            new Warnings(_ -> {}));

    assertThatThrownBy(() -> follower.followFeed(_ -> false, () -> false))
        .hasRootCauseMessage("after-0");
  }

  @Test
  void retryNamesItsCause() {
    var follower =
        new FeedFollower(
            List.of(
                (_, _, _, _) ->
                    CompletableFuture.failedFuture(new LumenException(Outcome.TIMEOUT))),
            new FeedFollower.Settings("*", Duration.ZERO, null),
            FeedProgress.createFirst(null),
            new Warnings(
                message -> {
                  throw new IllegalStateException(message);
                }));

    assertThatThrownBy(() -> follower.followFeed(_ -> true, () -> false))
        .hasMessageContaining("no quorum");
  }

  @Test
  void backwardClockStepDoesNotReduceTheLag() {
    var progress =
        new FeedProgress(
            Collections.nCopies(FeedProgress.PART_COUNT, new FeedProgress.Part("0", 0, unixMillis)),
            null);
    FeedFollower follower = createFollower(progress);

    nanos += TimeUnit.SECONDS.toNanos(15);
    unixMillis -= HOUR_MILLIS;

    assertThat(follower.computeLagSeconds()).isEqualTo(15);
    assertThat(createFollower(progress).computeLagSeconds()).as("after a restart").isInfinite();
  }

  private FeedFollower createFollower(FeedProgress progress) {
    return new FeedFollower(
        List.of(FeedFollowerTest::pollChanges),
        new FeedFollower.Settings("*", Duration.ZERO, null),
        progress,
        new Warnings(_ -> {}),
        new MonotonicWallClock(() -> unixMillis, () -> nanos),
        Long.MAX_VALUE);
  }
}
