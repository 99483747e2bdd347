package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.ResetTimes;
import io.lumen.routing.Router;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Enumerates all short histories of one key in two clusters: writes of the old and the new meter,
 * deletes, resets, and imports of any version that either cluster has had. A simulated cluster
 * executes each distinct import. Each meter has lower sequences than the one that it replaces.
 */
class RestoreModelTest {
  private static final int STEP_COUNT = Integer.getInteger("restoreModel.stepCount", 5);
  private static final int LAST_METER = 2;
  private static final int SEQUENCES_PER_METER = 2;
  private static final long START_MILLIS = 1_000_000_100;
  private static final String CONFLICTING_IMPORT = "conflicting import";
  private static final Version NEVER_WRITTEN = new Version(KeyVersion.NEVER_WRITTEN, 0, 0);

  private record Version(KeyVersion id, long receiveSeconds, long resetId) {
    long resetMillis() {
      return ResetTimes.getMillis(resetId);
    }

    boolean isReading() {
      return id.sequence() != Records.ABSENT && !id.isDeleted();
    }

    boolean hasSameContent(Version other) {
      return id.sequence() == other.id.sequence() && id.isDeleted() == other.id.isDeleted();
    }
  }

  private record Result(Outcome outcome, Version version) {}

  private record Step(String operation, int clusterIndex, Version version) {}

  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
  private final Gateway gateway = cluster.addDirectClient();
  private final Map<List<Version>, Result> resultsByImport = new HashMap<>();
  private final Map<String, List<Step>> shortestHistoryByViolation = new TreeMap<>();
  private final Version[] storedVersions = {NEVER_WRITTEN, NEVER_WRITTEN};
  private final List<Step> history = new ArrayList<>();

  /** The meter for which each reset of the history was made. */
  private final TreeMap<Long, Integer> meterByResetMillis = new TreeMap<>(Map.of(0L, 0));

  @ParameterizedTest
  @ValueSource(ints = {400, 1000})
  void importKeepsTheNewestMetersReadingOrReportsAConflict(int stepMillis) {
    exploreSteps(stepMillis);

    assertThat(shortestHistoryByViolation).isEmpty();
  }

  private void exploreSteps(int stepMillis) {
    long nowMillis = START_MILLIS + (long) history.size() * stepMillis;
    int currentMeter = meterByResetMillis.lastEntry().getValue();
    // The clusters are symmetric, so the first step is in cluster 0.
    for (int index = 0; index < (history.isEmpty() ? 1 : 2); index++) {
      Version stored = storedVersions[index];
      int generation = stored.id().generation();
      List<Step> steps = listWrites(index, currentMeter, nowMillis / 1000);
      for (Version row : history.stream().map(Step::version).distinct().toList()) {
        steps.add(checkImport(index, row));
      }
      steps.forEach(step -> applyStep(step, stepMillis));

      var marker =
          new Version(
              new KeyVersion(generation + 1, Records.ABSENT, false), nowMillis / 1000, nowMillis);
      for (int meter = currentMeter + (mayDuplicateReset(stored, currentMeter) ? 0 : 1);
          meter <= Math.min(currentMeter + 1, LAST_METER);
          meter++) {
        meterByResetMillis.put(nowMillis, meter);
        applyStep(new Step("reset for meter " + meter, index, marker), stepMillis);
        meterByResetMillis.remove(nowMillis);
      }
    }
  }

  /**
   * Returns whether the operator also resets this cluster for {@code meter}. The model omits that
   * if it looks like a reset for the next meter: it has a higher generation than the first reset,
   * or follows a reading of {@code meter} that does not show the first reset.
   */
  private boolean mayDuplicateReset(Version stored, int meter) {
    return findResetMeter(stored) < meter
        && history.stream()
            .map(Step::version)
            .filter(version -> findMeter(version) == meter)
            .allMatch(
                version ->
                    findResetMeter(version) == meter
                        && stored.id().generation() < version.id().generation());
  }

  /** The old meter writes only to a cluster that does not have the reset for the current one. */
  private List<Step> listWrites(int clusterIndex, int currentMeter, long nowSeconds) {
    Version stored = storedVersions[clusterIndex];
    int generation = stored.id().generation();
    List<KeyVersion> ids = new ArrayList<>();
    if (stored.isReading()) {
      ids.add(new KeyVersion(generation, stored.id().sequence(), true));
    }
    for (long sequence = stored.id().sequence() + 1;
        computeMeter(sequence) >= Math.max(currentMeter - 1, findResetMeter(stored));
        sequence++) {
      if (computeMeter(sequence) <= currentMeter) {
        ids.add(new KeyVersion(generation, sequence, false));
      }
    }
    List<Step> steps = new ArrayList<>();
    for (KeyVersion id : ids) {
      steps.add(new Step("write", clusterIndex, new Version(id, nowSeconds, stored.resetId())));
    }
    return steps;
  }

  private void applyStep(Step step, int stepMillis) {
    Version previous = storedVersions[step.clusterIndex()];
    if (history.size() + 1 < STEP_COUNT && !step.version().equals(previous)) {
      storedVersions[step.clusterIndex()] = step.version();
      history.add(step);
      exploreSteps(stepMillis);
      history.removeLast();
      storedVersions[step.clusterIndex()] = previous;
    }
  }

  private Step checkImport(int clusterIndex, Version row) {
    Version stored = storedVersions[clusterIndex];
    Result result =
        resultsByImport.computeIfAbsent(List.of(stored, row), _ -> executeImport(stored, row));
    String operation = result.outcome() == Outcome.CONFLICT ? CONFLICTING_IMPORT : "import";
    var step = new Step(operation, clusterIndex, result.version());
    for (String violation : listViolations(stored, row, result)) {
      List<Step> steps = new ArrayList<>(history);
      steps.add(new Step(result.outcome() + " import of " + row, clusterIndex, result.version()));
      shortestHistoryByViolation.merge(
          violation, steps, (first, next) -> next.size() < first.size() ? next : first);
    }
    return step;
  }

  private List<String> listViolations(Version stored, Version row, Result result) {
    List<String> violations = new ArrayList<>();
    Version actual = result.version();
    if (meterByResetMillis.containsKey(actual.resetMillis())
        && findMeter(actual) < findResetMeter(actual)) {
      violations.add("an old meter's version has the time of a later reset");
    }
    if (result.outcome() == Outcome.CONFLICT) {
      if (!actual.hasSameContent(stored) || actual.receiveSeconds() != stored.receiveSeconds()) {
        violations.add("a conflict changed the stored reading");
      }
      if (row.resetMillis() == stored.resetMillis() || stored.equals(NEVER_WRITTEN)) {
        violations.add("a conflict was reported although the order is known");
      }
      if (actual.resetMillis() == 0) {
        violations.add("a conflict left the stored version unprotected from older rows");
      }
      return violations;
    }
    boolean isRowNewer =
        Comparator.comparingInt(this::findMeter)
                .thenComparingLong(version -> version.id().sequence())
                .thenComparing(version -> version.id().isDeleted())
                .compare(row, stored)
            > 0;
    // No import can apply a reset that neither version follows.
    int olderMeter = Math.min(findMeter(row), findMeter(stored));
    boolean isResetUnknown =
        findMeter(row) != findMeter(stored)
            && Math.max(findFollowedReset(row), findFollowedReset(stored)) <= olderMeter;
    boolean hasResetTime = Math.max(findResetMeter(row), findResetMeter(stored)) > olderMeter;
    boolean isRowObsolete = findMeter(row) < findResetMeter(stored);
    boolean keepsReportedConflict = actual.hasSameContent(stored) && hasReportedConflict(stored);
    if (!result.outcome().isAcknowledged()) {
      violations.add("the import failed");
    } else if (!(isResetUnknown && (!hasResetTime || keepsReportedConflict))
        && !(isRowObsolete && actual.equals(stored) && keepsReportedConflict)
        && !actual.hasSameContent(isRowNewer ? row : stored)) {
      violations.add(isRowNewer ? "a newer row was dropped" : "a newer version was replaced");
    }
    return violations;
  }

  /** Returns whether an import that ended as CONFLICT left the reset time of {@code version}. */
  private boolean hasReportedConflict(Version version) {
    return history.stream()
        .filter(step -> step.operation().equals(CONFLICTING_IMPORT))
        .anyMatch(step -> step.version().resetMillis() == version.resetMillis());
  }

  private static int computeMeter(long sequence) {
    return LAST_METER - (int) (sequence / SEQUENCES_PER_METER);
  }

  private int findMeter(Version version) {
    long sequence = version.id().sequence();
    return sequence == Records.ABSENT ? findResetMeter(version) : computeMeter(sequence);
  }

  private int findFollowedReset(Version version) {
    return Math.min(findMeter(version), findResetMeter(version));
  }

  /** A provisional reset time is just below that of its reset. */
  private int findResetMeter(Version version) {
    return meterByResetMillis.ceilingEntry(version.resetMillis()).getValue();
  }

  private Result executeImport(Version stored, Version row) {
    byte[] key = (Meters.UNTRACKED_KEY_PREFIX + resultsByImport.size()).getBytes(UTF_8);
    if (!stored.equals(NEVER_WRITTEN)) {
      assertThat(restoreVersion(key, stored)).isEqualTo(new Result(Outcome.SAVED, stored));
    }
    return restoreVersion(key, row);
  }

  private Result restoreVersion(byte[] key, Version version) {
    KeyVersion id = version.id();
    RecordList record =
        version.isReading()
            ? new RecordList().add(key, id.sequence(), new byte[1])
            : new RecordList().addTombstone(key, id.generation(), id.sequence());
    Records.setGeneration(record.getBuffer(), 0, id.generation());
    Records.setRestoredReceiveTime(record.getBuffer(), 0, version.receiveSeconds());
    RecordList row = record.copyWithResetTimes(index -> version.resetId());
    Outcome outcome = callRouter(router -> router.getLifeCycle().restoreVersions(row))[0];
    RecordList read = callRouter(router -> router.read(new RecordList().addKey(key)));
    return new Result(
        outcome,
        new Version(
            KeyVersion.fromRecord(read.getBuffer(), read.getOffset(0)),
            read.getReceiveTime(0),
            read.getResetId(0)));
  }

  private <T> T callRouter(Function<Router, CompletableFuture<T>> request) {
    return cluster.join(
        CompletableFuture.completedFuture(gateway.router())
            .thenComposeAsync(request, gateway.thread()::execute));
  }
}
