package io.lumen.backup;

import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Role;
import io.lumen.routing.LifeCycleException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Writes the rows of an import to a cluster. Thread-safe.
 *
 * <p>Invariant: an exported row enters no generation that began after it, so no backup revives a
 * reading that was reset. It keeps its generation only with the admin role; otherwise that is 0.
 */
public final class ClusterWriter {
  private final LumenClient client;
  private final Role role;

  /** When each failed plain row was first sent. Its retries do not undo a reset since then. */
  private final Map<BackupRecord, Long> firstAttemptMillisByRecord =
      Collections.synchronizedMap(new IdentityHashMap<>());

  /**
   * Throws {@link BackupException} unless a node grants the write role within {@code retryTimeout}.
   */
  public ClusterWriter(LumenClient client, Duration retryTimeout) throws InterruptedException {
    this.client = client;
    role = fetchRole(client, new Backoff(retryTimeout));
    if (!role.includes(Role.WRITE)) {
      throw new BackupException(
          "An import requires the role WRITE, but the token has the role " + role);
    }
  }

  private static Role fetchRole(LumenClient client, Backoff backoff) throws InterruptedException {
    while (true) {
      int partition = ThreadLocalRandom.current().nextInt(Partitions.COUNT);
      try {
        return client.callRouter(router -> router.getLifeCycle().fetchRole(partition));
      } catch (LumenException e) {
        if (!backoff.awaitRetry()) {
          throw new BackupException("Cannot start the import: " + e.getMessage());
        }
      }
    }
  }

  static long fetchClusterId(LumenClient client) {
    return client.callRouter(
        router -> CompletableFuture.completedFuture(router.getLifeCycle().getClusterId()));
  }

  /** Returns false for a reset marker that cannot keep its generation, and so has no meaning. */
  public boolean isApplicable(BackupRecord record) {
    return !record.isResetMarker() || chooseGeneration(record) > 0;
  }

  /** Writes applicable rows, and returns the outcome of each. */
  public List<Outcome> writeRecords(List<BackupRecord> records) {
    var exported = new RecordList();
    var others = new RecordList();
    long startMillis = System.currentTimeMillis();
    for (BackupRecord record : records) {
      record.addTo(record.isExported() ? exported : others, chooseGeneration(record));
      Long firstAttemptMillis = record.isExported() ? null : firstAttemptMillisByRecord.get(record);
      if (firstAttemptMillis != null) {
        others.setTimestamp(others.size() - 1, firstAttemptMillis);
      }
    }
    long[] resetTimes =
        records.stream()
            .filter(BackupRecord::isExported)
            .mapToLong(record -> chooseGeneration(record) == 0 ? 0 : record.resolveResetId())
            .toArray();
    Iterator<Outcome> exportedOutcomes =
        restoreVersions(exported.copyWithResetTimes(index -> resetTimes[index])).iterator();
    Iterator<Outcome> otherOutcomes = client.putAllAsync(others).join().iterator();
    List<Outcome> outcomes = new ArrayList<>();
    for (BackupRecord record : records) {
      Outcome outcome = (record.isExported() ? exportedOutcomes : otherOutcomes).next();
      outcomes.add(outcome);
      if (outcome.isAcknowledged() || outcome == Outcome.CONFLICT) {
        firstAttemptMillisByRecord.remove(record);
      } else if (!record.isExported()) {
        firstAttemptMillisByRecord.putIfAbsent(record, startMillis);
      }
    }
    return outcomes;
  }

  private List<Outcome> restoreVersions(RecordList versions) {
    try {
      return List.of(client.callRouter(router -> router.getLifeCycle().restoreVersions(versions)));
    } catch (LumenException e) {
      return Collections.nCopies(versions.size(), e.getOutcome());
    } catch (LifeCycleException e) {
      throw new BackupException("Cannot restore a record: " + e.getMessage());
    }
  }

  private int chooseGeneration(BackupRecord record) {
    return role.includes(Role.ADMIN) ? record.generation() : 0;
  }
}
