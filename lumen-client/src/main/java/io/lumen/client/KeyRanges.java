package io.lumen.client;

import io.lumen.protocol.Records;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Divides the key hashes into one range for each worker, whose router orders the writes of those
 * keys. While there is one worker, it looks at no record. Thread-safe.
 *
 * <p>Invariant: all unanswered writes of a key have one worker. After a change of the worker count,
 * a hash slot therefore keeps its worker until it has none. No write waits for that. See
 * journal/decisions/write-order.md.
 */
final class KeyRanges {
  private static final int SLOT_COUNT = 1 << Character.SIZE;
  private static final char[] NO_SLOTS = {};
  private static final byte[] NO_WORKER_INDEXES = {};

  /** The workers of one call's records. */
  static final class Assignment {
    private final char[] slots;
    private final byte[] workerIndexes;
    private int workerMask;

    /** The move that has counted its records, if any. */
    private @Nullable Move move;

    /** Without {@code slots}, the first worker has all records. */
    private Assignment(char[] slots) {
      this.slots = slots;
      workerIndexes = slots.length == 0 ? NO_WORKER_INDEXES : new byte[slots.length];
      workerMask = slots.length == 0 ? 1 : 0;
    }

    /** Returns a bit for each worker index with a record. */
    int getWorkerMask() {
      return workerMask;
    }

    /** Call it only if {@link #getWorkerMask} has several workers. */
    int[] listRecordIndexes(int workerIndex) {
      int[] indexes = new int[slots.length];
      int indexCount = 0;
      for (int index = 0; index < indexes.length; index++) {
        indexes[indexCount] = index;
        indexCount += workerIndexes[index] == workerIndex ? 1 : 0;
      }
      return Arrays.copyOf(indexes, indexCount);
    }
  }

  /** Exists while some slots are not with the worker of their range. */
  private static final class Move {
    final int[] writeCountsBySlot = new int[SLOT_COUNT];

    /** The unanswered calls from before the move, whose slots are unknown. */
    int uncountedCallCount;

    boolean isSlotIdle(int slot) {
      return uncountedCallCount == 0 && writeCountsBySlot[slot] == 0;
    }
  }

  /** Empty while the first worker has all slots, and there is no move. */
  private byte[] workerIndexesBySlot = NO_WORKER_INDEXES;

  private @Nullable Move move;
  private int workerCount = 1;
  private int callCount;

  /** {@link #releaseKeys} must follow. */
  Assignment acquireKeys(RecordList records) {
    synchronized (this) {
      if (workerIndexesBySlot.length == 0) {
        return assignWorkers(NO_SLOTS);
      }
    }
    char[] slots = new char[records.size()];
    for (int index = 0; index < slots.length; index++) {
      // The routers' tables use the low bits.
      long keyHash = Records.hashKey(records.getBuffer(), records.getOffset(index));
      slots[index] = (char) (keyHash >>> (Long.SIZE - Character.SIZE));
    }
    return assignWorkers(slots);
  }

  private synchronized Assignment assignWorkers(char[] slots) {
    var assignment = new Assignment(workerIndexesBySlot.length == 0 ? NO_SLOTS : slots);
    assignment.move = move;
    callCount++;
    for (int index = 0; index < assignment.slots.length; index++) {
      int slot = slots[index];
      if (move != null) {
        tryMoveSlot(move, slot);
        move.writeCountsBySlot[slot]++;
      }
      assignment.workerIndexes[index] = workerIndexesBySlot[slot];
      assignment.workerMask |= 1 << workerIndexesBySlot[slot];
    }
    return assignment;
  }

  /** Call it when every record of {@code assignment} has its outcome. */
  synchronized void releaseKeys(Assignment assignment) {
    callCount--;
    if (move != null && move.equals(assignment.move)) {
      for (char slot : assignment.slots) {
        move.writeCountsBySlot[slot]--;
      }
    } else if (move != null) {
      move.uncountedCallCount--;
    }
  }

  /** Call it periodically, also with an unchanged count: it moves the idle slots. */
  synchronized void setWorkerCount(int newWorkerCount) {
    if (move == null && newWorkerCount != workerCount) {
      move = new Move();
      move.uncountedCallCount = callCount;
      workerIndexesBySlot = Arrays.copyOf(workerIndexesBySlot, SLOT_COUNT);
    }
    workerCount = newWorkerCount;
    if (move != null && tryMoveAllSlots(move)) {
      move = null;
      workerIndexesBySlot = workerCount == 1 ? NO_WORKER_INDEXES : workerIndexesBySlot;
    }
  }

  private boolean tryMoveAllSlots(Move currentMove) {
    boolean isComplete = true;
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      isComplete &= tryMoveSlot(currentMove, slot);
    }
    return isComplete;
  }

  /** Returns whether {@code slot} is now with the worker of its range. */
  private boolean tryMoveSlot(Move currentMove, int slot) {
    byte rangeIndex = (byte) (slot * workerCount / SLOT_COUNT);
    if (currentMove.isSlotIdle(slot)) {
      workerIndexesBySlot[slot] = rangeIndex;
    }
    return workerIndexesBySlot[slot] == rangeIndex;
  }
}
