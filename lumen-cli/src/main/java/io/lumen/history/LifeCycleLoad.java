package io.lumen.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.history.Operation.Kind;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Races writes, deletes, resets, reads and silent listings on a few keys, and records their
 * history. It moves on from one group of keys to the next, so that no later write hides a revived
 * reading.
 *
 * <p>The fault test and the simulator both run it. Thread-safe.
 */
public final class LifeCycleLoad {
  /** A listing waits for these many seconds of silence, in turn. */
  private static final int[] SILENCE_SECONDS = {0, 0, 2, 5};

  private static final int GROUP_KEYS = 5;
  private static final int GROUP_REQUESTS = 100;

  /** Above every sequence that a group's own requests reach. */
  private static final long LATE_SEQUENCE_BASE = 1000;

  /** A client. A future may fail with {@link LumenException}. */
  public interface Target {
    /** Writes one reading or deletion. */
    CompletableFuture<Outcome> writeRecord(RecordList record);

    CompletableFuture<Outcome> deleteCurrent(byte[] key);

    CompletableFuture<RecordList> readKeys(RecordList keys);

    /** The future has the sequence of each listed key. */
    CompletableFuture<Map<String, Long>> listSilent(int seconds, String pattern);
  }

  private final String keyPrefix;
  private final RandomGenerator random;
  private final LongSupplier nanoClock;
  private final Consumer<Operation> history;
  private final Set<Operation> unansweredMutations = new LinkedHashSet<>();
  private final Queue<String> timedOutResetKeys = new ArrayDeque<>();
  private final long[] lastSequences = new long[GROUP_KEYS];
  private @Nullable Throwable unexpectedFailure;
  private int requestCount;

  public LifeCycleLoad(
      String keyPrefix,
      RandomGenerator random,
      LongSupplier nanoClock,
      Consumer<Operation> history) {
    this.keyPrefix = keyPrefix;
    this.random = random;
    this.nanoClock = nanoClock;
    this.history = history;
  }

  /** Returns every key that a request may have used. */
  public synchronized List<String> getKeys() {
    return IntStream.range(0, (requestCount / GROUP_REQUESTS + 1) * GROUP_KEYS)
        .mapToObj(index -> formatKey(index / GROUP_KEYS, index % GROUP_KEYS))
        .toList();
  }

  /**
   * Starts one random request. It also writes a key whose reset has timed out, since its group has
   * usually ended by then.
   */
  public synchronized void sendRequest(Target target) {
    if (!timedOutResetKeys.isEmpty()) {
      sendWrite(target, timedOutResetKeys.remove(), LATE_SEQUENCE_BASE + requestCount);
    }
    int group = ++requestCount / GROUP_REQUESTS;
    int keyIndex = random.nextInt(GROUP_KEYS);
    int percentile = random.nextInt(100);
    int readGroup = random.nextInt(4) == 0 ? random.nextInt(group + 1) : group;
    if (percentile < 55) {
      sendMutation(target, formatKey(group, keyIndex), keyIndex);
    } else if (percentile < 88) {
      sendRead(target, formatKey(readGroup, keyIndex));
    } else {
      sendListing(target, readGroup);
    }
  }

  /**
   * Records each unanswered mutation as a TIMEOUT, and throws if a request failed with no outcome.
   */
  public synchronized void finishHistory() {
    unansweredMutations.forEach(
        each -> history.accept(each.withResult(nanoClock.getAsLong(), Outcome.TIMEOUT)));
    unansweredMutations.clear();
    if (unexpectedFailure != null) {
      throw new IllegalStateException(
          "A request failed without an outcome: " + unexpectedFailure, unexpectedFailure);
    }
  }

  private void sendMutation(Target target, String key, int keyIndex) {
    byte[] keyBytes = key.getBytes(UTF_8);
    long sequence = Math.max(0, lastSequences[keyIndex] + random.nextInt(-1, 4));
    lastSequences[keyIndex] = sequence;
    int percentile = random.nextInt(100);
    if (percentile < 70) {
      sendWrite(target, key, sequence);
    } else if (percentile < 80) {
      recordMutation(
          createOperation(Kind.DELETE, key, sequence, 0),
          target.writeRecord(new RecordList().addDeletion(keyBytes, sequence)));
    } else {
      recordMutation(
          createOperation(Kind.DELETE, key, Records.ABSENT, 0), target.deleteCurrent(keyBytes));
    }
  }

  private void sendWrite(Target target, String key, long sequence) {
    int value = random.nextInt();
    RecordList record =
        new RecordList()
            .add(
                key.getBytes(UTF_8),
                sequence,
                ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
    recordMutation(createOperation(Kind.WRITE, key, sequence, value), target.writeRecord(record));
  }

  private void recordMutation(Operation mutation, CompletableFuture<Outcome> answer) {
    unansweredMutations.add(mutation);
    Consumer<Outcome> recorder =
        outcome -> {
          if (unansweredMutations.remove(mutation)) {
            if (mutation.kind() == Kind.RESET && outcome == Outcome.TIMEOUT) {
              timedOutResetKeys.add(mutation.key());
            }
            history.accept(mutation.withResult(nanoClock.getAsLong(), outcome));
          }
        };
    handleAnswer(answer, recorder, recorder);
  }

  private void sendRead(Target target, String key) {
    Operation read = createOperation(Kind.READ, key, Records.ABSENT, 0);
    handleAnswer(
        target.readKeys(new RecordList().addKey(key.getBytes(UTF_8))),
        records -> {
          int value = ByteBuffer.wrap(Arrays.copyOf(records.getValue(0), Integer.BYTES)).getInt();
          recordAnswer(read, key, records.getSequence(0), value);
        },
        outcome -> history.accept(read.withResult(nanoClock.getAsLong(), outcome)));
  }

  private void sendListing(Target target, int group) {
    int seconds = SILENCE_SECONDS[requestCount % SILENCE_SECONDS.length];
    Operation listing = createOperation(Kind.SILENT, formatKey(group, 0), Records.ABSENT, seconds);
    handleAnswer(
        target.listSilent(seconds, keyPrefix + group + "-*"),
        sequences -> {
          for (int keyIndex = 0; keyIndex < GROUP_KEYS; keyIndex++) {
            String key = formatKey(group, keyIndex);
            recordAnswer(listing, key, sequences.getOrDefault(key, Records.ABSENT), seconds);
          }
        },
        outcome -> history.accept(listing.withResult(nanoClock.getAsLong(), outcome)));
  }

  private void recordAnswer(Operation request, String key, long sequence, int valueHash) {
    history.accept(
        new Operation(
            request.startNanos(),
            nanoClock.getAsLong(),
            request.client(),
            request.kind(),
            key,
            sequence,
            valueHash,
            Outcome.SAVED));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // finishHistory reports an unexpected failure.
  private <T> void handleAnswer(
      CompletableFuture<T> answer, Consumer<T> onSuccess, Consumer<Outcome> onFailure) {
    answer.whenComplete(
        (result, failure) -> {
          synchronized (this) {
            if (failure == null) {
              onSuccess.accept(result);
            } else if (LumenException.unwrap(failure) instanceof LumenException e) {
              onFailure.accept(e.getOutcome());
            } else {
              unexpectedFailure = failure;
            }
          }
        });
  }

  private Operation createOperation(Kind kind, String key, long sequence, int valueHash) {
    long nowNanos = nanoClock.getAsLong();
    return new Operation(
        nowNanos, nowNanos, "life-cycle", kind, key, sequence, valueHash, Outcome.TIMEOUT);
  }

  private String formatKey(int group, int keyIndex) {
    return keyPrefix + group + "-" + keyIndex;
  }
}
