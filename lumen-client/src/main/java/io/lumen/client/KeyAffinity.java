package io.lumen.client;

import io.lumen.protocol.Records;
import java.util.stream.IntStream;

/**
 * Assigns all unanswered writes of a key to one worker, whose router orders them. Keys are known
 * only by their hash slot, so a collision also assigns another key to that worker. Thread-safe.
 */
final class KeyAffinity {
  private static final int SLOT_COUNT = 1 << Character.SIZE;

  private final int[] writeCountsBySlot = new int[SLOT_COUNT];
  private final byte[] workerIndexesBySlot = new byte[SLOT_COUNT];

  /** The workers of one call's records. */
  static final class Assignment {
    private final char[] slots;
    private final byte[] workerIndexes;
    private int workerMask;
    private int overlapCount;

    private Assignment(RecordList records) {
      slots = new char[records.size()];
      workerIndexes = new byte[records.size()];
      for (int index = 0; index < slots.length; index++) {
        slots[index] = (char) Records.hashKey(records.getBuffer(), records.getOffset(index));
      }
    }

    /** Returns a bit for each worker index with a record. An empty call has the preferred one. */
    int getWorkerMask() {
      return workerMask;
    }

    /** Returns an upper bound on the records that follow an unanswered write of their key. */
    int getOverlapCount() {
      return overlapCount;
    }

    int[] listRecordIndexes(int workerIndex) {
      return IntStream.range(0, slots.length)
          .filter(index -> workerIndexes[index] == workerIndex)
          .toArray();
    }
  }

  /** Assigns the keys with no unanswered write to {@code preferredWorkerIndex}. */
  Assignment acquireKeys(RecordList records, int preferredWorkerIndex) {
    var assignment = new Assignment(records);
    assignment.workerMask = records.size() == 0 ? 1 << preferredWorkerIndex : 0;
    synchronized (this) {
      for (int index = 0; index < assignment.slots.length; index++) {
        int slot = assignment.slots[index];
        if (writeCountsBySlot[slot]++ == 0) {
          workerIndexesBySlot[slot] = (byte) preferredWorkerIndex;
        } else {
          assignment.overlapCount++;
        }
        assignment.workerIndexes[index] = workerIndexesBySlot[slot];
        assignment.workerMask |= 1 << workerIndexesBySlot[slot];
      }
    }
    return assignment;
  }

  /** Call it when every record of {@code assignment} has its outcome. */
  synchronized void releaseKeys(Assignment assignment) {
    for (char slot : assignment.slots) {
      writeCountsBySlot[slot]--;
    }
  }
}
