package io.lumen.simulation.cluster;

import io.lumen.client.InjectedClient;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.routing.ReadResult;
import io.lumen.routing.Router;
import java.util.concurrent.CompletableFuture;

/** Takes the writes and reads of a {@link Gateway}, and keeps the order of each key's writes. */
public interface RecordPort {
  CompletableFuture<Outcome[]> writeRecords(RecordList records);

  CompletableFuture<ReadResult> readKeys(RecordList keys);

  /** Calls one router. */
  record Routed(Router router) implements RecordPort {
    @Override
    public CompletableFuture<Outcome[]> writeRecords(RecordList records) {
      return router.write(records);
    }

    @Override
    public CompletableFuture<ReadResult> readKeys(RecordList keys) {
      return router.readEach(keys);
    }
  }

  /** Divides the calls among the routers of a Java client's workers. */
  record Pooled(InjectedClient client) implements RecordPort {
    @Override
    public CompletableFuture<Outcome[]> writeRecords(RecordList records) {
      return client.writeRecords(records);
    }

    @Override
    public CompletableFuture<ReadResult> readKeys(RecordList keys) {
      return client.readKeys(keys);
    }
  }
}
