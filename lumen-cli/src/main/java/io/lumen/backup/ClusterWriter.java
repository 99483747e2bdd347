package io.lumen.backup;

import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.routing.LifeCycleException;
import java.util.Collections;
import java.util.List;

/** Writes the rows of an import to a cluster. Thread-safe. */
public final class ClusterWriter {
  private final LumenClient client;

  public ClusterWriter(LumenClient client) {
    this.client = client;
  }

  /** Writes the rows, and returns the outcome of each. */
  public List<Outcome> writeRecords(List<BackupRecord> records) {
    var versions = new RecordList();
    records.forEach(record -> record.addTo(versions));
    try {
      return List.of(client.callRouter(router -> router.write(versions)));
    } catch (LumenException e) {
      return Collections.nCopies(versions.size(), e.getOutcome());
    } catch (LifeCycleException e) {
      throw new BackupException("Cannot restore a record: " + e.getMessage());
    }
  }
}
