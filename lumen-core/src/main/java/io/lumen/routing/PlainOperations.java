package io.lumen.routing;

import io.lumen.client.RecordList;
import java.util.concurrent.CompletableFuture;

/**
 * The operations of a {@link Router} from which deletes, resets and silent listings are composed.
 * They carry every version unchanged, and are not counted in the request metrics.
 */
interface PlainOperations {
  /** The future has the finished request, with its outcomes and generation mismatches. */
  CompletableFuture<Request.Write> write(RecordList records, long deadlineNanos);

  /** Reads completely: a returned version, tombstones included, is durable on a quorum. */
  CompletableFuture<ReadResult> read(RecordList keys, long deadlineNanos);

  /**
   * As {@link #read}, for the keys of {@code records}. Each stored value is truncated to one byte
   * more than its record's value, so the result is about as large as {@code records}, which a quota
   * has counted, and still tells a duplicate from a conflict.
   */
  CompletableFuture<ReadResult> readForComparison(RecordList records, long deadlineNanos);

  /** Starts the listing, and returns its {@link KeyListing.Query#result}. */
  CompletableFuture<KeyUnion> listKeys(KeyListing.Query query);
}
