package io.lumen.backup;

import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.protocol.Generations;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Versions;
import io.lumen.protocol.WriterTimes;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** A cluster as the target of an import, which needs only the write role. */
final class ClusterWriter implements ImportTarget {
  private final LumenClient client;

  ClusterWriter(LumenClient client) {
    this.client = client;
  }

  /** Below the generation level, no write can raise a key's generation, not even to a count. */
  @Override
  public void checkGenerationSupport() {
    if (!client.isWriteSupported(Generations.MAX_COUNT + 1, WriterTimes.NONE)) {
      throw new BackupException(
          ("The file has generations, which need feature level %d, but the cluster's level is"
                  + " lower; it rises once every node is upgraded and running")
              .formatted(Versions.GENERATION_LEVEL));
    }
  }

  @Override
  public List<KeyVersion> readVersions(List<BackupRecord> records) {
    var keys = new RecordList();
    records.forEach(record -> keys.addKey(record.reading().key()));
    try {
      RecordList stored = client.getAllAsync(keys).join();
      return IntStream.range(0, stored.size()).mapToObj(stored::getVersion).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public List<Outcome> writeRecords(List<BackupRecord> records) {
    var versions = new RecordList();
    records.forEach(record -> record.addTo(versions));
    if (versions.findMaxGeneration() > 0) {
      checkGenerationSupport();
    }
    return client.putVersions(versions);
  }
}
