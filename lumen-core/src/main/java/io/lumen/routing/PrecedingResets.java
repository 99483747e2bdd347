package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.protocol.Records;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The resets that one RESP or HTTP connection has made. Its client has ordered the later writes of
 * those keys after them, so they count as arriving when the reset succeeded.
 */
public final class PrecedingResets {
  /** A write gets TIMEOUT if it has waited behind more resets that follow that of its key. */
  private static final int MAX_RESET_COUNT = 16_384;

  /** The earliest comes first. */
  private final Map<Long, Long> endNanosByKeyHash = new LinkedHashMap<>();

  /** Also removes the resets before {@code arrivalNanos}, at which the later requests begin. */
  public void recordReset(byte[] key, long arrivalNanos, long endNanos) {
    var iterator = endNanosByKeyHash.values().iterator();
    while (iterator.hasNext()
        && (iterator.next() - arrivalNanos <= 0 || endNanosByKeyHash.size() >= MAX_RESET_COUNT)) {
      iterator.remove();
    }
    long keyHash = hashKey(new RecordList().addKey(key), 0);
    endNanosByKeyHash.remove(keyHash);
    endNanosByKeyHash.put(keyHash, endNanos);
  }

  /** Returns the later of {@code arrivalNanos} and the end of the reset of a record's key. */
  public long resolveArrivalNanos(RecordList records, int index, long arrivalNanos) {
    long endNanos = endNanosByKeyHash.getOrDefault(hashKey(records, index), arrivalNanos);
    return endNanos - arrivalNanos > 0 ? endNanos : arrivalNanos;
  }

  private static long hashKey(RecordList records, int index) {
    return Records.hashKey(records.getBuffer(), records.getOffset(index));
  }
}
