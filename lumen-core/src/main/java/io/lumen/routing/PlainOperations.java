package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.concurrent.CompletableFuture;

/**
 * The operations of a {@link Router} from which deletes and silent listings are composed. Reads are
 * not counted in the request metrics.
 */
interface PlainOperations {
  /**
   * Writes as {@link Router#write} does, with {@code deadlineNanos}. It is counted in the metrics.
   * The records have stored generations, which the clock does not limit.
   */
  CompletableFuture<Outcome[]> write(RecordList records, long deadlineNanos);

  /** Reads completely: a returned version, tombstones included, is durable on a quorum. */
  CompletableFuture<ReadResult> read(RecordList keys, long deadlineNanos);

  /**
   * As {@link #read}, for the keys of {@code records}. Each stored value is truncated to one byte
   * more than its record's value, so the result is about as large as {@code records}, which a quota
   * has counted, and still tells a duplicate from a conflict.
   */
  CompletableFuture<ReadResult> readForComparison(RecordList records, long deadlineNanos);

  /** The future has the collector of the attempt that a quorum has answered. */
  <C extends IntervalQuery.Collector> CompletableFuture<C> queryQuorum(
      IntervalQuery<C> query, long deadlineNanos);
}
