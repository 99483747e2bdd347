package io.lumen.storage;

import io.lumen.protocol.RecordBatch;
import java.nio.ByteBuffer;

/**
 * Sees the stored and the incoming version of a key, before the table changes. Replay and cleaning
 * do not call it.
 */
public interface ApplyHook {
  /**
   * Returns whether {@link #onApply} must see two versions with these times, in Unix seconds. The
   * pairs for which it is false must form an equivalence relation. It runs for every overwrite,
   * also on workers while the event loop waits for them, and so must change no state.
   */
  boolean separatesTimes(long storedTime, long incomingTime);

  /**
   * Receives record {@code index} of {@code batch} and the stored record of its key, which are
   * valid only during the call. It may run on any thread, one call at a time, while other
   * partitions change, and so must not access the store.
   *
   * @param receiveTime the argument of {@link io.lumen.protocol.Records#stampArrival} for a
   *     client's write, or 0 for a copy, which keeps its time
   * @param incomingTime the time with which the incoming record would be stored
   * @param isReplacing whether the incoming record will replace the stored one. For a copy, it may
   *     also do so with the result {@code DUPLICATE} or {@code CONFLICT}.
   */
  void onApply(
      RecordBatch batch,
      int index,
      int receiveTime,
      long incomingTime,
      ByteBuffer stored,
      int storedOffset,
      WriteResult result,
      boolean isReplacing);

  /** Returns how many copies of the stored or the incoming record one {@link #onApply} may log. */
  default int getCopyCount() {
    return 0;
  }

  /** Follows the last {@link #onApply} of a batch. What it logs joins the batch's commit. */
  default void onBatchLogged() {}
}
