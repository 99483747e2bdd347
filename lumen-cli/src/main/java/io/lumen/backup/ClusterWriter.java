package io.lumen.backup;

import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Role;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of an import to a cluster. Thread-safe.
 *
 * <p>Invariant: an exported row is never restamped, so no backup revives a reading that was reset.
 * It keeps its generation only in its own cluster and with the admin role; otherwise that is 0.
 */
public final class ClusterWriter {
  private final LumenClient client;
  private final long clusterId;
  private @Nullable Role role;

  public ClusterWriter(LumenClient client) {
    this.client = client;
    clusterId = fetchClusterId(client);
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
    records.forEach(
        record -> record.addTo(record.isExported() ? exported : others, chooseGeneration(record)));
    Iterator<Outcome> exportedOutcomes =
        List.of(client.callRouter(router -> router.getLifeCycle().restoreVersions(exported)))
            .iterator();
    Iterator<Outcome> otherOutcomes = client.putAllAsync(others).join().iterator();
    List<Outcome> outcomes = new ArrayList<>();
    records.forEach(
        record -> outcomes.add((record.isExported() ? exportedOutcomes : otherOutcomes).next()));
    return outcomes;
  }

  private int chooseGeneration(BackupRecord record) {
    return record.clusterId() == clusterId && isAdmin(record) ? record.generation() : 0;
  }

  private synchronized boolean isAdmin(BackupRecord record) {
    if (role == null) {
      int partition = Partitions.compute(record.reading().key());
      role = client.callRouter(router -> router.getLifeCycle().fetchRole(partition));
    }
    return role.includes(Role.ADMIN);
  }
}
