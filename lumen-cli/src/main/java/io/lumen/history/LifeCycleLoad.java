package io.lumen.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.history.Operation.Kind;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Races writes, meter swaps, deletes, resets, late resends, imports, reads and silent listings on a
 * few keys, and records their history. It moves on from one group of keys to the next, so that no
 * later write hides a revived reading.
 *
 * <p>The fault test and the simulator both run it. Thread-safe.
 */
public final class LifeCycleLoad {
  /** A listing waits for these many seconds of silence, in turn. */
  private static final int[] SILENCE_SECONDS = {0, 0, 2, 5};

  private static final int GROUP_KEYS = 5;
  private static final int GROUP_REQUESTS = 100;

  /** The number of records that are kept for resends, and for imports. */
  private static final int MAX_KEPT_RECORDS = 200;

  /** A client. A future may fail with {@link LumenException}. */
  public interface Target {
    /** Writes one reading, deletion or reset. */
    CompletableFuture<Outcome> writeRecord(RecordList record);

    CompletableFuture<Outcome> deleteCurrent(byte[] key);

    CompletableFuture<RecordList> readKeys(RecordList keys);

    /** The future has the sequence of each listed key. */
    CompletableFuture<Map<String, Long>> listSilent(int seconds, String pattern);
  }

  private final String keyPrefix;
  private final RandomGenerator random;
  private final LongSupplier nanoClock;
  private final LongSupplier unixMillisClock;
  private final Consumer<Operation> history;

  /** By a serial number, because a resend can equal its original in every field. */
  private final Map<Integer, Operation> unansweredMutations = new LinkedHashMap<>();

  private final List<RecordList> sentRecords = new ArrayList<>();
  private final List<RecordList> exportedRecords = new ArrayList<>();
  private final long[] generations = new long[GROUP_KEYS];
  private final long[] lastSequences = new long[GROUP_KEYS];
  private @Nullable Throwable unexpectedFailure;
  private int requestCount;
  private int mutationCount;

  public LifeCycleLoad(
      String keyPrefix,
      RandomGenerator random,
      LongSupplier nanoClock,
      LongSupplier unixMillisClock,
      Consumer<Operation> history) {
    this.keyPrefix = keyPrefix;
    this.random = random;
    this.nanoClock = nanoClock;
    this.unixMillisClock = unixMillisClock;
    this.history = history;
  }

  /** Returns every key that a request may have used. */
  public synchronized List<String> getKeys() {
    return IntStream.range(0, (requestCount / GROUP_REQUESTS + 1) * GROUP_KEYS)
        .mapToObj(index -> formatKey(index / GROUP_KEYS, index % GROUP_KEYS))
        .toList();
  }

  /** Starts one random request. */
  public synchronized void sendRequest(Target target) {
    int group = ++requestCount / GROUP_REQUESTS;
    if (requestCount % GROUP_REQUESTS == 0) {
      Arrays.fill(generations, 0);
    }
    int keyIndex = random.nextInt(GROUP_KEYS);
    int percentile = random.nextInt(100);
    int readGroup = random.nextInt(4) == 0 ? random.nextInt(group + 1) : group;
    if (percentile < 48) {
      sendMutation(target, formatKey(group, keyIndex), keyIndex);
    } else if (percentile < 53) {
      sendAgain(target, sentRecords);
    } else if (percentile < 58) {
      sendAgain(target, exportedRecords);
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
    unansweredMutations
        .values()
        .forEach(each -> history.accept(each.withResult(nanoClock.getAsLong(), Outcome.TIMEOUT)));
    unansweredMutations.clear();
    if (unexpectedFailure != null) {
      throw new IllegalStateException(
          "A request failed without an outcome: " + unexpectedFailure, unexpectedFailure);
    }
  }

  private void sendMutation(Target target, String key, int keyIndex) {
    byte[] keyBytes = key.getBytes(UTF_8);
    int percentile = random.nextInt(100);
    if (percentile < 10) {
      recordMutation(
          createOperation(Kind.DELETE, key, Operation.NO_VERSION, 0),
          target.deleteCurrent(keyBytes));
      return;
    }
    boolean isReset = percentile < 17;
    if (percentile < 26) {
      long unixMillis = unixMillisClock.getAsLong();
      generations[keyIndex] =
          isReset
              ? MeterSwaps.chooseResetGeneration(generations[keyIndex], unixMillis, random)
              : MeterSwaps.chooseSwapGeneration(generations[keyIndex], unixMillis, random);
      lastSequences[keyIndex] = 0;
    }
    long generation = generations[keyIndex];
    long sequence = Math.max(0, lastSequences[keyIndex] + random.nextInt(-1, 4));
    lastSequences[keyIndex] = sequence;
    var record = new RecordList();
    if (isReset) {
      record.addReset(keyBytes, generation);
    } else if (percentile < 90) {
      byte[] value = ByteBuffer.allocate(Integer.BYTES).putInt(random.nextInt()).array();
      record.add(keyBytes, generation, sequence, value);
    } else {
      record.addDeletion(keyBytes, generation, sequence);
    }
    keepRecord(sentRecords, record);
    sendRecord(target, record);
  }

  private static void keepRecord(List<RecordList> records, RecordList record) {
    records.add(record);
    if (records.size() > MAX_KEPT_RECORDS) {
      records.removeFirst();
    }
  }

  /** Sends one of {@code records} unchanged; recent ones are more likely. */
  private void sendAgain(Target target, List<RecordList> records) {
    if (!records.isEmpty()) {
      int age = random.nextInt(1 + random.nextInt(records.size()));
      sendRecord(target, records.reversed().get(age).copyRecords(new int[] {0}));
    }
  }

  private void sendRecord(Target target, RecordList record) {
    KeyVersion version = record.getVersion(0);
    Kind kind = version.hasReading() ? Kind.WRITE : version.isDeleted() ? Kind.DELETE : Kind.RESET;
    var key = new String(record.getKey(0), UTF_8);
    recordMutation(
        createOperation(kind, key, version, getValue(record)), target.writeRecord(record));
  }

  private static int getValue(RecordList record) {
    return ByteBuffer.wrap(Arrays.copyOf(record.getValue(0), Integer.BYTES)).getInt();
  }

  private void recordMutation(Operation mutation, CompletableFuture<Outcome> answer) {
    int serial = mutationCount++;
    unansweredMutations.put(serial, mutation);
    Consumer<Outcome> recorder =
        outcome -> {
          if (unansweredMutations.remove(serial) != null) {
            history.accept(mutation.withResult(nanoClock.getAsLong(), outcome));
          }
        };
    handleAnswer(answer, recorder, recorder);
  }

  private void sendRead(Target target, String key) {
    Operation read = createOperation(Kind.READ, key, Operation.NO_VERSION, 0);
    handleAnswer(
        target.readKeys(new RecordList().addKey(key.getBytes(UTF_8))),
        records -> {
          if (records.isConflict(0)) {
            history.accept(read.withResult(nanoClock.getAsLong(), Outcome.CONFLICT));
            return;
          }
          KeyVersion version = records.getVersion(0);
          recordAnswer(read, key, version, getValue(records));
          if (!version.equals(KeyVersion.NEVER_WRITTEN)) {
            RecordList row = records.copyRecords(new int[] {0});
            Records.setRestoredReceiveTime(row.getBuffer(), 0, records.getReceiveTime(0));
            keepRecord(exportedRecords, row);
          }
        },
        outcome -> history.accept(read.withResult(nanoClock.getAsLong(), outcome)));
  }

  private void sendListing(Target target, int group) {
    int seconds = SILENCE_SECONDS[requestCount % SILENCE_SECONDS.length];
    Operation listing =
        createOperation(Kind.SILENT, formatKey(group, 0), Operation.NO_VERSION, seconds);
    handleAnswer(
        target.listSilent(seconds, keyPrefix + group + "-*"),
        sequences -> {
          for (int keyIndex = 0; keyIndex < GROUP_KEYS; keyIndex++) {
            String key = formatKey(group, keyIndex);
            long sequence = sequences.getOrDefault(key, Records.ABSENT);
            recordAnswer(listing, key, Operation.createSequenceAnswer(sequence), seconds);
          }
        },
        outcome -> history.accept(listing.withResult(nanoClock.getAsLong(), outcome)));
  }

  private void recordAnswer(Operation request, String key, KeyVersion version, int valueHash) {
    history.accept(
        new Operation(
            request.startNanos(),
            nanoClock.getAsLong(),
            request.client(),
            request.kind(),
            key,
            version,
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

  private Operation createOperation(Kind kind, String key, KeyVersion version, int valueHash) {
    long nowNanos = nanoClock.getAsLong();
    return new Operation(
        nowNanos, nowNanos, "life-cycle", kind, key, version, valueHash, Outcome.TIMEOUT);
  }

  private String formatKey(int group, int keyIndex) {
    return keyPrefix + group + "-" + keyIndex;
  }
}
