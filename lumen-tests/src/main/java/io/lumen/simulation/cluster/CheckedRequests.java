package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.RouterConfig;
import java.util.ArrayList;
import java.util.Arrays;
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

  CheckedRequests(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Writes one version each of distinct meters. */
  public CompletableFuture<List<Outcome>> write(Gateway gateway, List<Version> versions) {
    var result = new CompletableFuture<List<Outcome>>();
    gateway
        .thread()
        .execute(
            () -> {
              var records = new RecordList();
              versions.forEach(it -> records.add(it.meter.key, it.sequence, it.value));
              List<WriteAttempt> attempts = versions.stream().map(WriteAttempt::new).toList();
              var request = cluster.getAvailability().beginWrite(gateway, records);
              cluster.trace("%s writes %s", gateway, versions);
              await(
                  gateway,
                  gateway.router().write(records),
                  outcomes -> {
                    cluster.trace("%s wrote %s: %s", gateway, versions, List.of(outcomes));
                    for (int index = 0; index < outcomes.length; index++) {
                      attempts.get(index).finish(outcomes[index]);
                    }
                    request.checkOutcomes(outcomes);
                    result.complete(List.of(outcomes));
                  });
            });
    return result;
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
                  gateway.router().readEach(keys),
                  reply -> {
                    List<Long> sequences = new ArrayList<>();
                    for (int index = 0; index < attempts.size(); index++) {
                      boolean hasFailed = reply.findFailure(index, index + 1) != null;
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
    // A paused gateway cannot answer, so the time counts in steps of its own thread.
    checkResponse(gateway, future, MAX_RESPONSE_NANOS);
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

  private final class WriteAttempt {
    final Version version;
    final long acknowledgedAtStart;
    final int epochAtStart = cluster.getRings().getLatest().getEpoch();
    final boolean isCertainConflict;

    WriteAttempt(Version version) {
      this.version = version;
      version.attemptCount++;
      acknowledgedAtStart = version.meter.getAcknowledgedSequence();
      isCertainConflict =
          version.attemptCount == 1
              && acknowledgedAtStart == version.sequence
              && cluster.getDurability().isCertainConflict(version);
    }

    void finish(Outcome outcome) {
      writeCounts.merge(outcome, 1L, Long::sum);
      switch (outcome) {
        case SAVED -> checkSaved();
        case SUPERSEDED -> checkCause(outcome, other -> other.sequence > version.sequence);
        case CONFLICT -> checkCause(outcome, other -> other.sequence == version.sequence);
        case UNAVAILABLE, OVERLOADED -> version.recordRefusal();
        case TIMEOUT -> {}
      }
      Invariant.OUTCOME.check(
          acknowledgedAtStart <= version.sequence
              || (outcome != Outcome.SAVED && outcome != Outcome.CONFLICT),
          "%s is %s, but %d was acknowledged before",
          version,
          outcome,
          acknowledgedAtStart);
      if (outcome.isAcknowledged()) {
        cluster
            .getDurability()
            .check(Invariant.P1, version.meter, version.sequence, "at " + outcome);
        version.meter.recordAcknowledgement(version.sequence, cluster.getSimulation().getNanos());
      }
    }

    void checkSaved() {
      Invariant.OUTCOME.check(
          !isCertainConflict || cluster.getRings().getLatest().getEpoch() != epochAtStart,
          "%s is SAVED, but all homes held another value",
          version);
    }

    void checkCause(Outcome outcome, Predicate<Version> isCause) {
      Invariant.OUTCOME.check(
          version.meter.versions.reversed().stream()
              .anyMatch(other -> !other.equals(version) && other.mayExist() && isCause.test(other)),
          "%s is %s, but no other write explains that",
          version,
          outcome);
    }
  }

  private final class ReadAttempt {
    final Meter meter;
    final long acknowledgedAtStart;
    final long readAtStart;

    ReadAttempt(Meter meter) {
      this.meter = meter;
      acknowledgedAtStart = meter.getAcknowledgedSequence();
      readAtStart = meter.readSequence;
    }

    long finish(RecordList records, int index) {
      Invariant.P7.check(
          Arrays.equals(meter.key, records.getKey(index)),
          "the answer for %s has another key",
          meter);
      long sequence = records.getSequence(index);
      if (sequence != Records.ABSENT) {
        meter.identify(records.getBuffer(), records.getOffset(index));
      }
      Invariant.P3.check(
          sequence >= acknowledgedAtStart,
          "read %s#%d after %d was acknowledged",
          meter,
          sequence,
          acknowledgedAtStart);
      Invariant.P4.check(
          sequence >= readAtStart, "read %s#%d after %d was read", meter, sequence, readAtStart);
      cluster.getDurability().check(Invariant.P4, meter, sequence, "when a read returns it");
      meter.readSequence = Math.max(meter.readSequence, sequence);
      readCount++;
      return sequence;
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
                await(gateway, page.handle(Scan::toOptional), this::checkPage);
              });
    }

    static Optional<ScanPage> toOptional(@Nullable ScanPage page, @Nullable Throwable failure) {
      if (failure != null && !(LumenException.unwrap(failure) instanceof LumenException)) {
        throw new IllegalStateException("A scan failed without an outcome", failure);
      }
      return Optional.ofNullable(page);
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
      for (ReadAttempt attempt : unseenMeters.values()) {
        long required = Math.max(attempt.acknowledgedAtStart, attempt.readAtStart);
        Invariant.SCAN.check(
            required == Records.ABSENT, "%s#%d is missing", attempt.meter, required);
      }
      scanCount++;
      result.complete(true);
    }
  }
}
