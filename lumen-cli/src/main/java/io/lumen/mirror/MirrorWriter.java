package io.lumen.mirror;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Generations;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Merges pages of the feed into another cluster, with their versions and times. Thread-safe.
 *
 * <p>Invariant: it returns true only when the target holds each version or a higher one, or another
 * value of that version. It reports and skips a conflict of the source.
 */
public final class MirrorWriter implements FeedFollower.PageConsumer {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final Function<RecordList, List<Outcome>> targetWriter;
  private final UnaryOperator<RecordList> targetReader;
  private final boolean trustsGenerations;
  private final Warnings warnings;
  private final LongAdder recordCount;
  private final LongAdder conflictCount;

  /** The two functions block, as {@link LumenClient#putVersions} and its {@code getAll} do. */
  public MirrorWriter(
      Function<RecordList, List<Outcome>> targetWriter,
      UnaryOperator<RecordList> targetReader,
      boolean trustsGenerations,
      Warnings warnings,
      LongAdder recordCount,
      LongAdder conflictCount) {
    this.targetWriter = targetWriter;
    this.targetReader = targetReader;
    this.trustsGenerations = trustsGenerations;
    this.warnings = warnings;
    this.recordCount = recordCount;
    this.conflictCount = conflictCount;
  }

  @Override
  public boolean processRecords(RecordList records) throws InterruptedException {
    for (int index = 0; index < records.size(); index++) {
      if (records.isConflict(index)) {
        conflictCount.increment();
        warnings.printEvent(
            "CONFLICT: the source has two values, and neither is copied: "
                + describeRecord(records, index));
      } else if (records.getReceiveTime(index) == 0) {
        Records.setRestoredReceiveTime(records.getBuffer(), records.getOffset(index), 0);
      }
    }
    int[] indexes =
        IntStream.range(0, records.size()).filter(it -> !records.isConflict(it)).toArray();
    RecordList remaining =
        indexes.length == records.size() ? records : records.copyRecords(indexes);
    for (boolean isRetry = false; remaining.size() > 0; isRetry = true) {
      var attempt = new Attempt();
      tryWriteRecords(remaining, attempt);
      if (attempt.failed.size() == 0) {
        return true;
      } else if (isRetry && attempt.refusedCount == remaining.size()) {
        return false;
      }
      remaining = attempt.failed;
      Thread.sleep(RETRY_DELAY);
    }
    return true;
  }

  /**
   * The records to write again, and how many of them have reachable homes. Two full homes give
   * TIMEOUT for a key that the third has stored.
   */
  private static final class Attempt {
    final RecordList failed = new RecordList(0, 0);
    int refusedCount;

    void addFailure(RecordList records, int index, boolean isRefused) {
      failed.addRecord(records.getBuffer(), records.getOffset(index));
      refusedCount += isRefused ? 1 : 0;
    }
  }

  private void tryWriteRecords(RecordList records, Attempt attempt) {
    try {
      writeRecords(records, attempt);
    } catch (LumenException e) {
      warnings.printRetry("Retrying writes to the target: " + e.getMessage());
      IntStream.range(0, records.size()).forEach(it -> attempt.addFailure(records, it, false));
    } catch (IllegalArgumentException e) {
      // One time or generation that is ahead of the target's clock rejects the whole call.
      int size = records.size();
      if (size == 1) {
        warnings.printRetry(
            "Retrying %s: %s".formatted(describeRecord(records, 0), e.getMessage()));
        attempt.addFailure(records, 0, true);
      } else {
        tryWriteRecords(records.copyRecords(IntStream.range(0, size / 2).toArray()), attempt);
        tryWriteRecords(records.copyRecords(IntStream.range(size / 2, size).toArray()), attempt);
      }
    }
  }

  private void writeRecords(RecordList records, Attempt attempt) {
    checkOrder(records, index -> Generations.isCount(records.getGeneration(index)));
    List<Outcome> outcomes = targetWriter.apply(records);
    checkOrder(records, index -> outcomes.get(index) == Outcome.STALE_GENERATION);
    int firstFailure = attempt.failed.size();
    for (int index = 0; index < records.size(); index++) {
      switch (outcomes.get(index)) {
        case SAVED, SUPERSEDED, STALE_GENERATION -> {}
        case CONFLICT -> {
          conflictCount.increment();
          warnings.printEvent(
              "CONFLICT: the target keeps another value: " + describeRecord(records, index));
        }
        case UNAVAILABLE, OVERLOADED, TIMEOUT -> {
          Outcome outcome = outcomes.get(index);
          if (attempt.failed.size() == firstFailure) {
            warnings.printRetry(
                "Retrying writes to the target: %s %s; its 'lumen status' names full or failed nodes"
                    .formatted(outcome, outcome.getDescription()));
          }
          attempt.addFailure(records, index, outcome != Outcome.UNAVAILABLE);
        }
      }
    }
    recordCount.add(records.size() - (attempt.failed.size() - firstFailure));
  }

  /** Generations 1 to 31 count one cluster's resets, so they order no versions of two clusters. */
  private void checkOrder(RecordList records, IntPredicate needsCheck) {
    int[] indexes =
        trustsGenerations
            ? new int[0]
            : IntStream.range(0, records.size()).filter(needsCheck).toArray();
    if (indexes.length == 0) {
      return;
    }
    var keys = new RecordList();
    Arrays.stream(indexes).forEach(index -> keys.addKey(records.getKey(index)));
    RecordList stored = targetReader.apply(keys);
    for (int keyIndex = 0; keyIndex < indexes.length; keyIndex++) {
      KeyVersion version = records.getVersion(indexes[keyIndex]);
      KeyVersion storedVersion = stored.getVersion(keyIndex);
      if (!storedVersion.equals(KeyVersion.NEVER_WRITTEN)
          && !storedVersion.equals(version)
          && Generations.isCount(Math.max(version.generation(), storedVersion.generation()))) {
        throw new IllegalStateException(
            "the order of two versions is unknown, because a generation from 1 to 31 counts one cluster's resets: %s, targetVersion=%s. Give the meter a time as its generation, or use --trust-generations if the target is a copy of the source"
                .formatted(describeRecord(records, indexes[keyIndex]), storedVersion));
      }
    }
  }

  private static String describeRecord(RecordList records, int index) {
    return "key=%s, version=%s"
        .formatted(
            URLEncoder.encode(new String(records.getKey(index), ISO_8859_1), ISO_8859_1),
            records.getVersion(index));
  }
}
