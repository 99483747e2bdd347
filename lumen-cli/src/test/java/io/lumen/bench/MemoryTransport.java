package io.lumen.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A store in memory with one chosen defect. It answers before it returns. */
final class MemoryTransport implements Transport {
  enum Defect {
    NONE,
    LOSES_WRITES,
    LAST_WRITE_WINS,
    CORRUPTS_LAST_BYTE,
    TRUNCATES_VALUES,
    APPLIES_REFUSED_WRITES,
    NEVER_SUPERSEDES,
    ALWAYS_SUPERSEDES,
    IGNORES_GENERATIONS,
    STALE_IS_SUPERSEDED,
    /** Not a wrong answer. */
    REFUSES_WRITES
  }

  private static final int DEFECT_PERIOD = 7;

  final Map<String, Reading> readings = new HashMap<>();
  final Map<String, Long> generations = new HashMap<>();
  private final Defect defect;
  private int writeCount;

  MemoryTransport(Defect defect) {
    this.defect = defect;
  }

  @Override
  public synchronized CompletableFuture<List<Outcome>> write(RecordList records) {
    List<Outcome> outcomes = new ArrayList<>();
    for (int index = 0; index < records.size(); index++) {
      var reading =
          new Reading(records.getKey(index), records.getSequence(index), records.getValue(index));
      outcomes.add(
          apply(
              reading,
              records.getGeneration(index),
              ++writeCount % DEFECT_PERIOD == 0 ? defect : Defect.NONE));
    }
    return CompletableFuture.completedFuture(outcomes);
  }

  private Outcome apply(Reading reading, long generation, Defect current) {
    String key = new String(reading.key(), US_ASCII);
    Reading stored = readings.get(key);
    int generationOrder =
        current == Defect.IGNORES_GENERATIONS
            ? 0
            : Long.compare(generation, generations.getOrDefault(key, 0L));
    boolean isStale =
        generationOrder < 0
            || (generationOrder == 0 && stored != null && stored.sequence() > reading.sequence());
    byte[] value = reading.value();
    if (current == Defect.CORRUPTS_LAST_BYTE) {
      value[value.length - 1] ^= 1;
    }
    boolean isDropped = current == Defect.LOSES_WRITES || current == Defect.REFUSES_WRITES;
    if (!isDropped && (!isStale || current == Defect.LAST_WRITE_WINS)) {
      byte[] storedValue = current == Defect.TRUNCATES_VALUES ? new byte[0] : value;
      readings.put(key, new Reading(key, reading.sequence(), storedValue));
      generations.put(key, generation);
    }
    return switch (current) {
      case APPLIES_REFUSED_WRITES, REFUSES_WRITES -> Outcome.UNAVAILABLE;
      case NEVER_SUPERSEDES -> Outcome.SAVED;
      case ALWAYS_SUPERSEDES -> Outcome.SUPERSEDED;
      case NONE ->
          generationOrder < 0
              ? Outcome.STALE_GENERATION
              : isStale ? Outcome.SUPERSEDED : Outcome.SAVED;
      default -> isStale ? Outcome.SUPERSEDED : Outcome.SAVED;
    };
  }

  @Override
  public synchronized CompletableFuture<RecordList> read(RecordList keys) {
    var answers = new RecordList();
    for (int index = 0; index < keys.size(); index++) {
      Reading reading = readings.get(new String(keys.getKey(index), US_ASCII));
      if (reading == null) {
        answers.addKey(keys.getKey(index));
      } else {
        answers.add(reading.key(), reading.sequence(), reading.value());
      }
    }
    return CompletableFuture.completedFuture(answers);
  }

  @Override
  public void close() {}
}
