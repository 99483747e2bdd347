package io.lumen.kafka;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls that a sink task makes to Lumen. */
interface SinkClient {
  /** Returns whether the other methods may be called. Once true, it stays true. Never blocks. */
  boolean pollConnection();

  long getClusterId();

  /** Returns the time of the wall clock. It needs no connection. */
  long getUnixMillis();

  /** Returns the index of the replica set of each of Lumen's partitions. */
  int[] getReplicaSetIndexes();

  CompletableFuture<List<Outcome>> writeRecords(RecordList records);
}
