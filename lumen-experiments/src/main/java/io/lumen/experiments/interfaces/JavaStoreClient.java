package io.lumen.experiments.interfaces;

import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.Outcome;
import io.lumen.ring.PartitionRange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The blocking calls of one {@link LumenClient}, which all threads share. */
record JavaStoreClient(LumenClient client) implements StoreClient {
  @Override
  public void putReadings(List<Reading> readings) throws IOException {
    for (Outcome outcome : client.putAll(readings)) {
      if (outcome != Outcome.SAVED) {
        throw new IOException(outcome.name());
      }
    }
  }

  @Override
  public List<Reading> getReadings(List<byte[]> keys) throws IOException {
    try {
      return client.getAll(keys).stream().map(Optional::orElseThrow).toList();
    } catch (LumenException e) {
      throw new IOException(e);
    }
  }

  @Override
  public Page scanPage(long cursor, PartitionRange partitions, int count) throws IOException {
    try {
      ScanPage page = client.scan(cursor, partitions, count);
      RecordList records = page.records();
      return new Page(
          IntStream.range(0, records.size()).mapToObj(records::getReading).toList(), page.cursor());
    } catch (LumenException e) {
      throw new IOException(e);
    }
  }

  @Override
  public int countSilentKeys(PartitionRange partitions) {
    return (int) client.scanSilent(Duration.ZERO, "*", partitions).count();
  }

  @Override
  public int countHomes(byte[] key) {
    return client.locate(key).size();
  }

  @Override
  public String deleteKey(byte[] key, long sequence) {
    return client.delete(key, sequence).name();
  }

  @Override
  public void resetKey(byte[] key) {
    client.reset(key, System.currentTimeMillis());
  }
}
