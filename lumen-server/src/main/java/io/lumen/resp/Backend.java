package io.lumen.resp;

import io.lumen.client.Location;
import io.lumen.client.ReadResult;
import io.lumen.client.RecordList;
import io.lumen.client.Router;
import io.lumen.client.ScanPage;
import io.lumen.protocol.Outcome;
import io.lumen.ring.PartitionRange;
import io.lumen.transport.SlicingWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The {@link Router} operations that commands use; tests complete them in any order. */
interface Backend {
  /** The future has {@code outcomes} or another array, which begins with the records' outcomes. */
  CompletableFuture<Outcome[]> write(RecordList records, Outcome[] outcomes);

  CompletableFuture<ReadResult> readEach(RecordList keys);

  CompletableFuture<ScanPage> scan(long cursor, PartitionRange partitions, int count);

  CompletableFuture<List<Location>> locate(byte[] key);

  /** The production backend. */
  record Routed(Router router, SlicingWriter writer) implements Backend {
    @Override
    public CompletableFuture<Outcome[]> write(RecordList records, Outcome[] outcomes) {
      return writer.fitsOneSlice(records) ? router.write(records, outcomes) : writer.write(records);
    }

    @Override
    public CompletableFuture<ReadResult> readEach(RecordList keys) {
      return router.readEach(keys);
    }

    @Override
    public CompletableFuture<ScanPage> scan(long cursor, PartitionRange partitions, int count) {
      return router.scan(cursor, partitions, count);
    }

    @Override
    public CompletableFuture<List<Location>> locate(byte[] key) {
      return router.locate(key);
    }
  }
}
