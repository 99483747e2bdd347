package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.RouterConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests through routers, and checks each answer against the history of its meters.
 *
 * <p>The returned futures complete after the checks, and never if the gateway's process ends first.
 */
public final class CheckedRequests {
  /** In the result of a read: the key failed. */
  public static final long FAILED = -2;

  /** A scan page lists keys until one deadline, and then reads them until a second one. */
  private static final long MAX_RESPONSE_NANOS =
      2 * RouterConfig.DEFAULT.timeoutNanos() + SECONDS.toNanos(2);

  private final SimulatedCluster cluster;
  private final Map<Outcome, Long> writeCounts = new EnumMap<>(Outcome.class);
  private long readCount;
  private long failedReadCount;
  private long scanCount;
  private long attemptCount;

  CheckedRequests(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Writes the versions in one request, in this order. */
  public CompletableFuture<List<Outcome>> write(Gateway gateway, List<Version> versions) {
    return writeRows(gateway, versions.stream().map(Version::toRow).toList());
  }

  /** A request that the router rejects for its feature level is UNAVAILABLE. */
  CompletableFuture<List<Outcome>> writeRows(Gateway gateway, List<Version.Row> rows) {
    var result = new CompletableFuture<List<Outcome>>();
    gateway.thread().execute(() -> startWrite(gateway, rows, result));
    return result;
  }

  private void startWrite(
      Gateway gateway, List<Version.Row> rows, CompletableFuture<List<Outcome>> result) {
    var write = new Write(gateway, gateway.port(), rows);
    await(
        gateway,
        gateway.port().writeRecords(write.records),
        answer -> {
          write.finish(List.of(answer));
          result.complete(write.outcomes);
        });
  }

  /** Call it when {@code sender}, which keeps the order of its writes, sends {@code rows}. */
  Write beginWrite(Gateway gateway, Object sender, List<Version.Row> rows) {
    return new Write(gateway, sender, rows);
  }

  /** Call it when {@code sender}, whose later writes it must not see, sends a read of the meter. */
  KeyRead beginRead(Gateway gateway, Object sender, Meter meter) {
    return new KeyRead(gateway, sender, meter);
  }

  /** Returns empty for a failure of {@code expectedType}, and throws for any other. */
  private static <T> Optional<T> toOptional(
      @Nullable T value, @Nullable Throwable failure, Class<? extends Exception> expectedType) {
    if (failure != null && !expectedType.isInstance(LumenException.unwrap(failure))) {
      throw new IllegalStateException("A request failed without an outcome", failure);
    }
    return Optional.ofNullable(value);
  }

  /** Reads the meters; the result has a sequence, -1 or {@link #FAILED} for each. */
  public CompletableFuture<List<Long>> read(Gateway gateway, List<Meter> meters) {
    var result = new CompletableFuture<List<Long>>();
    gateway
        .thread()
        .execute(
            () -> {
              var keys = new RecordList();
              meters.forEach(meter -> keys.addKey(meter.key));
              List<ReadAttempt> attempts = meters.stream().map(ReadAttempt::new).toList();
              var request = cluster.getAvailability().beginRead(gateway, keys);
              cluster.trace("%s reads %s", gateway, meters);
              await(
                  gateway,
                  gateway.port().readKeys(keys),
                  reply -> {
                    List<Long> sequences = new ArrayList<>();
                    for (int index = 0; index < attempts.size(); index++) {
                      boolean hasFailed = reply.findVersionFailure(index, index + 1) != null;
                      failedReadCount += hasFailed ? 1 : 0;
                      sequences.add(
                          hasFailed ? FAILED : attempts.get(index).finish(reply.records(), index));
                    }
                    cluster.trace("%s read %s: %s", gateway, meters, sequences);
                    request.checkResult(reply);
                    result.complete(sequences);
                  });
            });
    return result;
  }

  /** Scans the partitions page by page; the result tells whether every page succeeded. */
  public CompletableFuture<Boolean> scan(Gateway gateway, PartitionRange range, int pageSize) {
    var scan = new Scan(gateway, range, pageSize);
    scan.requestPage(0);
    return scan.result;
  }

  private <T> void await(Gateway gateway, CompletableFuture<T> future, Consumer<T> check) {
    cluster.getSimulation().runOnCompletion(future, check);
    var _ = checkDeadline(gateway, future);
  }

  /**
   * Returns {@code future}, and checks that it ends by the deadline of a request that starts now.
   */
  <T> CompletableFuture<T> checkDeadline(Gateway gateway, CompletableFuture<T> future) {
    // A paused gateway cannot answer, so the time counts in steps of its own thread.
    checkResponse(gateway, future, MAX_RESPONSE_NANOS);
    return future;
  }

  private void checkResponse(Gateway gateway, CompletableFuture<?> future, long remainingNanos) {
    if (!future.isDone()) {
      Invariant.P6.check(remainingNanos > 0, "a request through %s has no answer", gateway);
      long stepNanos = SECONDS.toNanos(1);
      gateway
          .thread()
          .schedule(stepNanos, () -> checkResponse(gateway, future, remainingNanos - stepNanos));
    }
  }

  public long getWriteCount(Outcome outcome) {
    return writeCounts.getOrDefault(outcome, 0L);
  }

  /** Returns how many keys were read successfully, those of scans included. */
  public long getReadCount() {
    return readCount;
  }

  /** Returns how many scans were complete. */
  public long getScanCount() {
    return scanCount;
  }

  /** Returns how many keys and scans have ended as UNAVAILABLE, OVERLOADED or TIMEOUT. */
  public long getErrorCount() {
    return failedReadCount
        + getWriteCount(Outcome.UNAVAILABLE)
        + getWriteCount(Outcome.OVERLOADED)
        + getWriteCount(Outcome.TIMEOUT);
  }

  /** One request of writes, from its start to its answer. */
  final class Write {
    private final Gateway gateway;
    private final RecordList records = new RecordList();
    private final List<Version> versions;
    private final List<WriteAttempt> attempts;
    private final AvailabilityChecker.Request request;

    /** Empty until the answer. */
    private List<Outcome> outcomes = List.of();

    private Write(Gateway gateway, Object sender, List<Version.Row> rows) {
      this.gateway = gateway;
      rows.forEach(row -> row.addTo(records));
      versions = rows.stream().map(Version.Row::version).toList();
      attempts = rows.stream().map(row -> new WriteAttempt(gateway, sender, row)).toList();
      request = cluster.getAvailability().beginWrite(gateway, records);
      cluster.trace("%s writes %s", gateway, versions);
    }

    void finish(List<Outcome> answer) {
      finishAttempts(answer);
      request.checkOutcomes(answer.toArray(Outcome[]::new));
    }

    private void finishAttempts(List<Outcome> answer) {
      outcomes = answer;
      cluster.trace("%s wrote %s: %s", gateway, versions, outcomes);
      for (int index = 0; index < outcomes.size(); index++) {
        attempts.get(index).finish(outcomes.get(index));
      }
    }
  }

  /** A read of one key through RESP or HTTP, whose reply may show only a part of the version. */
  final class KeyRead {
    private final Gateway gateway;
    private final Object sender;
    private final ReadAttempt attempt;
    private final AvailabilityChecker.Request request;
    private final long lastAttemptIndex = attemptCount - 1;
    private KeyVersion required;
    private boolean followsRejectedWrite;

    private KeyRead(Gateway gateway, Object sender, Meter meter) {
      this.gateway = gateway;
      this.sender = sender;
      attempt = new ReadAttempt(meter);
      required = Meter.chooseHigher(attempt.acknowledgedAtStart, attempt.readAtStart);
      required = Meter.chooseHigher(required, attempt.reportedAtStart);
      request = cluster.getAvailability().beginRead(gateway, new RecordList().addKey(meter.key));
      cluster.trace("%s reads %s on a port", gateway, meter);
    }

    /** Makes the read agree with {@code write}, which was open at its start and has an answer. */
    void requireOutcomes(Write write) {
      for (int index = 0; index < write.versions.size(); index++) {
        Version version = write.versions.get(index);
        Outcome outcome = write.outcomes.get(index);
        if (version.meter.equals(attempt.meter)) {
          required =
              Meter.chooseHigher(required, outcome.computeMinStoredVersion(version.keyVersion));
          followsRejectedWrite |=
              outcome != Outcome.SAVED && outcome != Outcome.TIMEOUT && !outcome.isRefusal();
        }
      }
    }

    void fail(Outcome outcome) {
      Meter meter = attempt.meter;
      Invariant.PORT_READ.check(
          outcome != Outcome.CONFLICT
              || meter.versions.stream()
                  .anyMatch(
                      it ->
                          !required.isAbove(it.keyVersion)
                              && meter.hasSeveralValues(it.keyVersion)),
          "the read of %s through %s is CONFLICT, but no version from %s on has two values",
          meter,
          gateway,
          required);
      failedReadCount += outcome == Outcome.CONFLICT ? 0 : 1;
      request.checkFailure(0, outcome);
    }

    /** The reply says that one of {@code laterWrites} has replaced the version to read. */
    void failForLaterWrite(List<Write> laterWrites) {
      failedReadCount++;
      Invariant.PORT_READ.check(
          followsRejectedWrite
              && laterWrites.stream()
                  .flatMap(write -> write.versions.stream())
                  .anyMatch(
                      it -> it.meter.equals(attempt.meter) && !required.isAbove(it.keyVersion)),
          "the read of %s through %s failed, but is not between a rejected and a higher write",
          attempt.meter,
          gateway);
    }

    /**
     * Checks that a permitted version has {@code value}, unless that is null, and matches {@code
     * filter}. If several do, the lowest counts as read.
     */
    void finish(Predicate<KeyVersion> filter, byte @Nullable [] value) {
      Meter meter = attempt.meter;
      readCount++;
      if (required.equals(KeyVersion.NEVER_WRITTEN) && filter.test(required)) {
        return;
      }
      List<Version> matching =
          meter.versions.stream()
              .filter(it -> filter.test(it.keyVersion))
              .filter(it -> value == null || Arrays.equals(value, it.value))
              .toList();
      cluster.trace("%s read %s on a port: one of %s", gateway, meter, matching);
      List<Version> permitted =
          matching.stream()
              .filter(it -> it.mayExist() && !required.isAbove(it.keyVersion))
              .filter(it -> !it.isOrderedAfter(sender, lastAttemptIndex))
              .sorted(Comparator.comparing(it -> it.keyVersion))
              .toList();
      Invariant.PORT_READ.check(
          !permitted.isEmpty(),
          "the read of %s through %s matches %s, but must cover %s",
          meter,
          gateway,
          matching,
          required);
      Version lowest = permitted.getFirst();
      if (permitted.size() == 1) {
        lowest.recordAppearance();
        cluster.getSavedValues().recordWinner(lowest);
      }
      cluster
          .getDurability()
          .check(Invariant.P4, meter, lowest.keyVersion, "when a port returns it");
      meter.recordRead(lowest.keyVersion);
    }
  }

  private final class WriteAttempt {
    final Gateway gateway;
    final Object sender;
    final Version.Row row;
    final Version version;
    final long attemptIndex = attemptCount++;

    /** The highest version that was acknowledged or read. */
    final KeyVersion storedAtStart;

    final int epochAtStart = cluster.getRings().getLatest().getEpoch();
    final boolean isCertainConflict;

    WriteAttempt(Gateway gateway, Object sender, Version.Row row) {
      this.row = row;
      version = row.version();
      long minTime = row.resolveTime(cluster.getEarliestUnixMillis());
      version.minTime = Math.min(version.minTime, minTime);
      version.mayHaveEarlierTime |= minTime < version.foreignReceiveTime;
      this.sender = sender;
      this.gateway = gateway;
      version.recordAttempt(gateway, sender, attemptIndex);
      cluster.getSavedValues().recordAttempt(version);
      KeyVersion acknowledged = version.meter.getAcknowledgedVersion();
      storedAtStart = Meter.chooseHigher(acknowledged, version.meter.getReadVersion());
      isCertainConflict =
          version.attemptCount == 1
              && acknowledged.equals(version.keyVersion)
              && cluster.getDurability().isCertainConflict(version);
    }

    void finish(Outcome outcome) {
      writeCounts.merge(outcome, 1L, Long::sum);
      KeyVersion written = version.keyVersion;
      if (outcome.isRefusal()) {
        version.recordRefusal();
        return;
      } else if (outcome == Outcome.TIMEOUT) {
        return;
      }
      if (storedAtStart.generation() > written.generation()) {
        checkCertainOutcome(Invariant.V3, outcome, outcome == Outcome.STALE_GENERATION);
      } else if (storedAtStart.isAbove(written)) {
        checkCertainOutcome(
            Invariant.OUTCOME, outcome, outcome != Outcome.SAVED && outcome != Outcome.CONFLICT);
      }
      switch (outcome) {
        case STALE_GENERATION ->
            checkCause(Invariant.V3, outcome, other -> other.generation() > written.generation());
        case SUPERSEDED ->
            checkCause(
                Invariant.OUTCOME,
                outcome,
                other -> other.generation() == written.generation() && other.isAbove(written));
        case CONFLICT -> checkCause(Invariant.OUTCOME, outcome, written::equals);
        default -> checkSaved();
      }
      version.hasConflictOutcome |= outcome == Outcome.CONFLICT;
      if (outcome != Outcome.CONFLICT) {
        cluster.getDurability().check(Invariant.P1, version.meter, written, "at " + outcome);
        version.meter.recordAcknowledgement(written, cluster.getSimulation().getNanos());
        long maxTime = row.resolveTime(cluster.getLatestUnixMillis());
        version.meter.timedWrites.add(
            new Meter.TimedWrite(written, maxTime, cluster.getSimulation().getNanos()));
      }
      if (outcome != Outcome.SAVED) {
        KeyVersion reported = outcome.computeMinStoredVersion(written);
        cluster.getDurability().check(Invariant.OUTCOME, version.meter, reported, "at " + outcome);
        version.meter.reportedVersion = Meter.chooseHigher(version.meter.reportedVersion, reported);
      }
    }

    void checkCertainOutcome(Invariant invariant, Outcome outcome, boolean isExpected) {
      invariant.check(
          isExpected,
          "%s is %s, but %s was acknowledged or read before",
          version,
          outcome,
          storedAtStart);
    }

    void checkSaved() {
      Invariant.OUTCOME.check(
          !isCertainConflict || cluster.getRings().getLatest().getEpoch() != epochAtStart,
          "%s is SAVED, but all homes held another value",
          version);
      version.savedNanos = Math.min(version.savedNanos, cluster.getSimulation().getNanos());
      // A router infers SAVED only for a write that a later one of any of its senders may have
      // passed.
      version.isSavedByVote |=
          version.meter.versions.stream()
              .noneMatch(
                  it ->
                      it.keyVersion.isAbove(version.keyVersion)
                          && it.hasAttemptAfter(gateway, attemptIndex));
      cluster.getSavedValues().checkValues(version);
    }

    /** A sender keeps the order of its writes, so its later ones are no cause. */
    void checkCause(Invariant invariant, Outcome outcome, Predicate<KeyVersion> isCause) {
      invariant.check(
          version.meter.versions.reversed().stream()
              .filter(other -> !other.equals(version) && other.mayExist())
              .filter(other -> !other.isOrderedAfter(sender, attemptIndex))
              .anyMatch(other -> isCause.test(other.keyVersion)),
          "%s is %s, but no other write explains that",
          version,
          outcome);
    }
  }

  private final class ReadAttempt {
    final Meter meter;
    final KeyVersion acknowledgedAtStart;
    final KeyVersion readAtStart;
    final KeyVersion reportedAtStart;

    ReadAttempt(Meter meter) {
      this.meter = meter;
      acknowledgedAtStart = meter.getAcknowledgedVersion();
      readAtStart = meter.getReadVersion();
      reportedAtStart = meter.reportedVersion;
    }

    long finish(RecordList records, int index) {
      Invariant.P7.check(
          Arrays.equals(meter.key, records.getKey(index)),
          "the answer for %s has another key",
          meter);
      KeyVersion version = records.getVersion(index);
      if (!version.equals(KeyVersion.NEVER_WRITTEN)) {
        Version answer = meter.identify(records.getBuffer(), records.getOffset(index));
        cluster.getSavedValues().recordWinner(answer);
        if (answer.isConflictMarker) {
          cluster.incrementCounter("reads with CONFLICT");
        }
      }
      Invariant.P3.check(
          !acknowledgedAtStart.isAbove(version),
          "read %s#%s after %s was acknowledged",
          meter,
          version,
          acknowledgedAtStart);
      Invariant.P4.check(
          !readAtStart.isAbove(version),
          "read %s#%s after %s was read",
          meter,
          version,
          readAtStart);
      Invariant.OUTCOME.check(
          !reportedAtStart.isAbove(version),
          "read %s#%s after an outcome reported at least %s",
          meter,
          version,
          reportedAtStart);
      cluster.getDurability().check(Invariant.P4, meter, version, "when a read returns it");
      meter.recordRead(version);
      readCount++;
      return records.getSequence(index);
    }

    /** A scan may omit the meter only for a tombstone that is not below the earlier answers. */
    void checkOmission() {
      KeyVersion required = Meter.chooseHigher(acknowledgedAtStart, readAtStart);
      Invariant.SCAN.check(
          !required.hasReading()
              || meter.versions.stream()
                  .filter(it -> it.mayExist() && !it.keyVersion.hasReading())
                  .anyMatch(it -> it.keyVersion.isAbove(required)),
          "%s#%s is missing",
          meter,
          required);
    }
  }

  private final class Scan {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    final Map<Meter, ReadAttempt> unseenMeters = new LinkedHashMap<>();
    final Set<Meter> seenMeters = new HashSet<>();
    final Gateway gateway;
    final PartitionRange range;
    final int pageSize;

    Scan(Gateway gateway, PartitionRange range, int pageSize) {
      this.gateway = gateway;
      this.range = range;
      this.pageSize = pageSize;
      for (Meter meter : cluster.getMeters().getAll()) {
        if (meter.isIn(range)) {
          unseenMeters.put(meter, new ReadAttempt(meter));
        }
      }
    }

    void requestPage(long cursor) {
      gateway
          .thread()
          .execute(
              () -> {
                CompletableFuture<ScanPage> page = gateway.router().scan(cursor, range, pageSize);
                await(
                    gateway,
                    page.handle((it, failure) -> toOptional(it, failure, LumenException.class)),
                    this::checkPage);
              });
    }

    void checkPage(Optional<ScanPage> page) {
      if (page.isEmpty()) {
        cluster.trace("a scan through %s failed", gateway);
        failedReadCount++;
        result.complete(false);
        return;
      }
      RecordList records = page.get().records();
      for (int index = 0; index < records.size(); index++) {
        if (!Meters.isTracked(records.getBuffer(), records.getOffset(index))) {
          continue;
        }
        Version version =
            cluster.getMeters().identify(records.getBuffer(), records.getOffset(index));
        ReadAttempt attempt = unseenMeters.remove(version.meter);
        Invariant.SCAN.check(
            version.meter.isIn(range) && seenMeters.add(version.meter),
            "%s is repeated or outside %s",
            version,
            range);
        if (attempt != null) { // Otherwise the meter was added after the scan began.
          attempt.finish(records, index);
        }
      }
      if (page.get().cursor() != 0) {
        requestPage(page.get().cursor());
        return;
      }
      unseenMeters.values().forEach(ReadAttempt::checkOmission);
      scanCount++;
      result.complete(true);
    }
  }
}
