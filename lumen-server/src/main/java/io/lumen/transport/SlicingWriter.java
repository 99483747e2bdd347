package io.lumen.transport;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Writes a request that exceeds a coordinator's commit buffer as consecutive slices, each after the
 * previous one is answered. Sent at once, all records beyond the buffer would get OVERLOADED, even
 * from an idle cluster.
 *
 * <p>A slice can still find the buffer occupied by cleaning or by a hedged copy of its predecessor,
 * so OVERLOADED records, which were applied nowhere, are retried a few times. After any other
 * failure, or the last retry, the remaining records form one final slice: each slice has its own
 * deadline, and an outage must not delay the reply by one for each. Event loop only.
 *
 * <p>Invariant: a record is not retried once a later record with its key may have been applied,
 * because the two would take effect in reverse order. It stays OVERLOADED.
 */
public final class SlicingWriter {
  static final int MAX_CONSECUTIVE_RETRIES = 5;

  private final Function<RecordList, CompletableFuture<Outcome[]>> target;
  private final int maxSliceBytes;
  private final Executor retryExecutor;

  /** {@code retryExecutor} runs a task on the event loop after about one commit interval. */
  public SlicingWriter(
      Function<RecordList, CompletableFuture<Outcome[]>> target,
      int maxSliceBytes,
      Executor retryExecutor) {
    this.target = target;
    this.maxSliceBytes = maxSliceBytes;
    this.retryExecutor = retryExecutor;
  }

  public boolean fitsOneSlice(RecordList records) {
    return records.getByteCount() <= maxSliceBytes;
  }

  /** Writes the records; the future has one outcome for each, and never fails. */
  public CompletableFuture<Outcome[]> write(RecordList records) {
    return fitsOneSlice(records)
        ? target.apply(records)
        : new SlicedWrite(records).writeRemainder();
  }

  private final class SlicedWrite {
    private final RecordList records;
    private final Outcome[] outcomes;
    private final BitSet pendingIndexes = new BitSet();
    private int retryCount;
    private boolean isFinalSlice;

    SlicedWrite(RecordList records) {
      this.records = records;
      outcomes = new Outcome[records.size()];
      pendingIndexes.set(0, records.size());
    }

    CompletableFuture<Outcome[]> writeRemainder() {
      return target.apply(copySlice()).thenCompose(this::handleOutcomes);
    }

    /** Copies the first pending records: as many as fit in a slice, and at least one. */
    private RecordList copySlice() {
      var slice = new RecordList(1, isFinalSlice ? records.getByteCount() : maxSliceBytes);
      for (int index = pendingIndexes.nextSetBit(0);
          index >= 0;
          index = pendingIndexes.nextSetBit(index + 1)) {
        int recordBytes = Records.getSize(records.getBuffer(), records.getOffset(index));
        if (!isFinalSlice
            && slice.size() > 0
            && slice.getByteCount() + recordBytes > maxSliceBytes) {
          break;
        }
        slice.add(records.getKey(index), records.getSequence(index), records.getValue(index));
      }
      return slice;
    }

    /** Stores the outcomes of a slice, and keeps pending only those of its records to retry. */
    private void recordOutcomes(Outcome[] sliceOutcomes) {
      int[] indexes = pendingIndexes.stream().limit(sliceOutcomes.length).toArray();
      Set<ByteBuffer> finishedKeys = new HashSet<>();
      for (int slot = indexes.length - 1; slot >= 0; slot--) {
        int index = indexes[slot];
        ByteBuffer key = ByteBuffer.wrap(records.getKey(index));
        outcomes[index] = sliceOutcomes[slot];
        if (outcomes[index] != Outcome.OVERLOADED || finishedKeys.contains(key)) {
          finishedKeys.add(key);
          pendingIndexes.clear(index);
        }
      }
    }

    private CompletableFuture<Outcome[]> handleOutcomes(Outcome[] sliceOutcomes) {
      recordOutcomes(sliceOutcomes);
      if (isFinalSlice || pendingIndexes.isEmpty()) {
        return CompletableFuture.completedFuture(outcomes);
      }
      var outcomeList = Arrays.asList(sliceOutcomes);
      retryCount = outcomeList.contains(Outcome.OVERLOADED) ? retryCount + 1 : 0;
      isFinalSlice =
          retryCount > MAX_CONSECUTIVE_RETRIES
              || outcomeList.contains(Outcome.UNAVAILABLE)
              || outcomeList.contains(Outcome.TIMEOUT);
      return retryCount == 0
          ? writeRemainder()
          : CompletableFuture.completedFuture(this)
              .thenComposeAsync(SlicedWrite::writeRemainder, retryExecutor);
    }
  }
}
