package io.lumen.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.WriterTimes;
import io.lumen.ring.Cutoff;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** A cluster as the target of an import, which needs only the write role. */
final class ClusterWriter implements ImportTarget {
  private final LumenClient client;

  ClusterWriter(LumenClient client) {
    this.client = client;
  }

  @Override
  public List<StoredVersion> readVersions(List<BackupRecord> records) {
    var keys = new RecordList();
    records.forEach(record -> keys.addKey(record.reading().key()));
    try {
      RecordList stored = client.getAllAsync(keys).join();
      long cutoffTime = findUnclosedCutoffTime();
      return IntStream.range(0, stored.size())
          .mapToObj(
              index ->
                  new StoredVersion(
                      stored.getVersion(index),
                      stored.getReceiveTime(index),
                      stored.getWriterTime(index) != WriterTimes.NONE,
                      stored.getReceiveTime(index) > cutoffTime))
          .toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Returns the time of the earliest cut-off that is not closed, or {@link Long#MAX_VALUE}. */
  private long findUnclosedCutoffTime() {
    Ring ring =
        client.callRouter(router -> completedFuture(router.getEnvironment().directory().getRing()));
    return Objects.requireNonNull(ring).getCutoffs().cutoffs().stream()
        .filter(Cutoff::isUnclosed)
        .mapToLong(Cutoff::time)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  @Override
  public List<Outcome> writeRecords(List<BackupRecord> records) {
    var versions = new RecordList();

    long clockMillis = System.currentTimeMillis();
    for (BackupRecord record : records) {
      record.addTo(versions, record.findWriterTime(clockMillis));
    }
    return client.putVersions(versions);
  }
}
