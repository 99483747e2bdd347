package io.lumen.kafka;

import io.lumen.client.AdminClient;
import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.platform.commons.support.ReflectionSupport;

/** Collects writes for the test to complete. A key is one byte: the index of its replica set. */
final class FakeSinkClient implements SinkClient {
  record Write(RecordList records, CompletableFuture<List<Outcome>> outcomes) {}

  final List<Write> writes = new ArrayList<>();
  final int[] setIndexes = new int[LumenClient.PARTITION_COUNT];
  boolean isConnected = true;

  long clusterId = 1;
  long unixMillis = System.currentTimeMillis();

  FakeSinkClient(int setCount) {
    for (int index = 0; index < setCount; index++) {
      setIndexes[LumenClient.computePartition(new byte[] {(byte) index})] = index;
    }
  }

  /** The constructor is not public. */
  static RuntimeException createRefusal(String reason) {
    return ReflectionSupport.newInstance(AdminClient.RefusedException.class, reason);
  }

  @Override
  public boolean pollConnection() {
    return isConnected;
  }

  @Override
  public long getClusterId() {
    return clusterId;
  }

  @Override
  public long getUnixMillis() {
    return unixMillis;
  }

  @Override
  public int[] getReplicaSetIndexes() {
    return setIndexes.clone();
  }

  @Override
  public CompletableFuture<List<Outcome>> writeRecords(RecordList records) {
    writes.add(new Write(records, new CompletableFuture<>()));
    return writes.getLast().outcomes();
  }
}
