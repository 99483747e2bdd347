package io.lumen.resp;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.gateway.Backend;
import io.lumen.gateway.Failures;
import io.lumen.gateway.ReadLimit;
import io.lumen.gateway.WriteResult;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.routing.ReadResult;
import io.lumen.routing.RecordLifeCycle;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The records of several commands that go to the Router as one request, and their replies. */
final class Run {
  /** WAITING to RUNNING to DONE. A read may go through TRUNCATED and RUNNING once more. */
  enum State {
    WAITING,
    RUNNING,
    TRUNCATED,
    DONE
  }

  final RecordList records = RecordList.createPooled(1, 0);

  /** The indexes of the reads registered in {@link OverlappedWrites}, in ascending order. */
  final IntArrayList overlapIndexes = new IntArrayList();

  /** How many of those follow a write. */
  int overlappedWriteCount;

  /** The indexes of the records of METER.MPUTs, whose replies name no stored version. */
  final BitSet batchedIndexes = new BitSet();

  boolean isWrite;
  long group;

  /** A write waits for the reads up to this group. A read has its own group here. */
  long readGroup;

  /** What the run holds of the gateway's quota for writes or for reads. */
  long reservedByteCount;

  /** The wait for admission of its last command. */
  long waitedNanos;

  /** A read's {@link ReadLimit}. */
  int valueLimit;

  /** Whether it is the repetition of a truncated read, which has a share of its own. */
  boolean isWholeRead;

  State state = State.WAITING;

  private Outcome[] outcomes = {};

  /** What the stale writes' errors name, by index. */
  private Map<Integer, KeyVersion> storedVersionsByIndex = Map.of();

  private @Nullable ReadResult result;
  private @Nullable LumenException nextCommandFailure;
  private int repliedCount;
  private int mergedCount;

  /**
   * The writes that replace records of the next reply, by index, or null if none does. They are not
   * copied, because a command can name one key 10,000 times.
   */
  private @Nullable Int2ObjectHashMap<RecordList> newerWritesByIndex;

  /** Sends the request. {@code onEnd} may run before this returns. */
  void start(Backend backend, ReadLimit readLimit, Runnable onEnd) {
    state = State.RUNNING;
    if (isWrite) {
      if (outcomes.length < records.size()) {
        outcomes = new Outcome[2 * Integer.highestOneBit(records.size())];
      }
      Failures.requireSuccess(
          backend
              .write(records, outcomes)
              .thenCompose(_ -> readStoredVersions(backend))
              .thenAccept(versions -> finishWrite(versions, onEnd)));
    } else {
      ReadLimit.applyLimit(records, valueLimit);
      Failures.requireSuccess(
          backend.readEach(records).thenAccept(read -> finishRead(read, readLimit, onEnd)));
    }
  }

  /** Takes at most one read for the run, which keeps its reservation until then. */
  private CompletableFuture<Map<Integer, KeyVersion>> readStoredVersions(Backend backend) {
    var staleIndexes = new IntArrayList();
    for (int index = 0; index < records.size(); index++) {
      if (outcomes[index] == Outcome.STALE_GENERATION && !batchedIndexes.get(index)) {
        staleIndexes.addInt(index);
      }
    }
    return staleIndexes.isEmpty()
        ? CompletableFuture.completedFuture(Map.of())
        : backend.readHigherVersions(records, staleIndexes.toIntArray());
  }

  private void finishWrite(Map<Integer, KeyVersion> storedVersions, Runnable onEnd) {
    storedVersionsByIndex = storedVersions;
    state = State.DONE;
    onEnd.run();
  }

  private void finishRead(ReadResult read, ReadLimit readLimit, Runnable onEnd) {
    result = read;
    state = readLimit.recordResult(read.records(), valueLimit) ? State.TRUNCATED : State.DONE;
    onEnd.run();
  }

  /** Discards a truncated result, and reads again without a limit. */
  void startWholeRead(Backend backend, ReadLimit readLimit, Runnable onEnd) {
    Objects.requireNonNull(result).records().release();
    result = null;
    isWholeRead = true;
    valueLimit = ReadLimit.NONE;
    start(backend, readLimit, onEnd);
  }

  /** Returns the most memory that the result of this finished read can take. */
  long computeResultBytes() {
    return Objects.requireNonNull(result).records().getBuffer().capacity()
        + (long) overlappedWriteCount * Records.MAX_BYTES;
  }

  /**
   * Passes the next {@code recordCount} records, which are the oldest of {@code keyOrder}, through
   * {@code writes}. It precedes their {@link #writeReply}.
   */
  void mergeNext(Command command, int recordCount, KeyOrder keyOrder, OverlappedWrites writes) {
    for (int offset = 0; offset < recordCount; offset++) {
      int index = repliedCount + offset;
      int keyHash = keyOrder.getKeyHash(offset);
      if (mergedCount < overlapIndexes.size() && overlapIndexes.getInt(mergedCount) == index) {
        mergedCount++;
        mergeRead(keyHash, index, writes);
      }
      if (result != null && result.findVersionFailure(index, index + 1) == null) {
        writes.recordResult(keyHash, result.records(), index);
      } else if (isWrite) {
        // A superseded reset is reported as done, so it may take effect just before that write.
        Outcome outcome =
            command == Command.METER_RESET
                ? RecordLifeCycle.convertResetOutcome(outcomes[index])
                : outcomes[index];
        writes.recordOutcome(keyHash, records, index, outcome);
      }
    }
  }

  /** Returns a read of the outdated keys among those of the next {@link #mergeNext}, or null. */
  @Nullable RepeatedRead findOutdatedKeys(
      int recordCount, KeyOrder keyOrder, OverlappedWrites writes) {
    int endIndex = repliedCount + recordCount;
    if (result == null || result.findVersionFailure(repliedCount, endIndex) != null) {
      return null;
    }
    RepeatedRead read = null;
    for (int position = mergedCount;
        position < overlapIndexes.size() && overlapIndexes.getInt(position) < endIndex;
        position++) {
      int index = overlapIndexes.getInt(position);
      if (writes.isOutdated(keyOrder.getKeyHash(index - repliedCount), result.records(), index)) {
        read = Objects.requireNonNullElseGet(read, RepeatedRead::new);
        read.addKey(records.getKey(index));
      }
    }
    return read;
  }

  /** Makes the next command of this finished read fail. */
  void failNextCommand(LumenException failure) {
    nextCommandFailure = failure;
  }

  int getRepliedCount() {
    return repliedCount;
  }

  private void mergeRead(int keyHash, int index, OverlappedWrites writes) {
    RecordList newer = writes.finishRead(keyHash, Objects.requireNonNull(result).records(), index);
    if (newer != null) {
      if (newerWritesByIndex == null) {
        newerWritesByIndex = new Int2ObjectHashMap<>();
      }
      newerWritesByIndex.put(index, newer);
    }
  }

  private @Nullable RecordList findNewerWrite(int index) {
    return newerWritesByIndex == null ? null : newerWritesByIndex.get(index);
  }

  /** Returns the size of the records at {@code [first, end)} after the merge. */
  private long computeMergedBytes(RecordList found, int first, int end) {
    long byteCount = 0;
    for (int index = first; index < end; index++) {
      RecordList newer = findNewerWrite(index);
      byteCount +=
          newer == null
              ? Records.getSize(found.getBuffer(), found.getOffset(index))
              : newer.getByteCount();
    }
    return byteCount;
  }

  /** Writes the reply of the run's next command; returns whether it was the last one. */
  boolean writeReply(Command command, int recordCount, int maxResultBytes, ReplyWriter writer) {
    int first = repliedCount;
    repliedCount += recordCount;
    if (!isWrite) {
      writeReadReply(command, first, repliedCount, maxResultBytes, writer);
      newerWritesByIndex = null;
    } else if (command == Command.METER_RESET && outcomes[first].isAcknowledged()) {
      writer.writeSimple("OK");
    } else if (command.isBatchWrite()) {
      // Failures are simple strings too: a nested error makes Lettuce drop the other elements.
      writer.writeArrayHeader(recordCount);
      for (int index = first; index < repliedCount; index++) {
        if (outcomes[index] == Outcome.SAVED) {
          writer.writeSaved();
        } else {
          writer.writeSimple(outcomes[index].name());
        }
      }
    } else {
      for (int index = first; index < repliedCount; index++) {
        writeRecordReply(index, writer);
      }
    }
    return repliedCount == records.size();
  }

  private void writeRecordReply(int index, ReplyWriter writer) {
    if (outcomes[index] == Outcome.SAVED) {
      writer.writeSaved();
    } else {
      writer.writeResult(new WriteResult(outcomes[index], storedVersionsByIndex.get(index)));
    }
  }

  private void writeReadReply(
      Command command, int first, int end, int maxResultBytes, ReplyWriter writer) {
    ReadResult read = Objects.requireNonNull(result);
    LumenException failure =
        nextCommandFailure != null ? nextCommandFailure : read.findVersionFailure(first, end);
    nextCommandFailure = null;
    if (failure != null) {
      writer.writeFailure(failure);
      return;
    }
    RecordList found = read.records();
    if (command == Command.EXISTS) {
      int existingCount = 0;
      for (int index = first; index < end; index++) {
        RecordList newer = findNewerWrite(index);
        long sequence = newer == null ? found.getSequence(index) : newer.getSequence(0);
        existingCount += sequence == Records.ABSENT ? 0 : 1;
      }
      writer.writeInteger(existingCount);
      return;
    } else if (command == Command.METER_VERSION) {
      RecordList newer = findNewerWrite(first);
      writer.writeBulk((newer == null ? found.getVersion(first) : newer.getVersion(0)).toString());
      return;
    }
    if (newerWritesByIndex != null && computeMergedBytes(found, first, end) > maxResultBytes) {
      writer.writeFailure(ReadResult.createSizeFailure(maxResultBytes));
      return;
    }
    if (command == Command.MGET || command == Command.METER_MGET) {
      writer.writeArrayHeader(end - first);
    }
    boolean hasSequence = command == Command.METER_GET || command == Command.METER_MGET;
    for (int index = first; index < end; index++) {
      RecordList newer = findNewerWrite(index);
      RecordList source = newer == null ? found : newer;
      int sourceIndex = newer == null ? index : 0;
      long sequence = source.getSequence(sourceIndex);
      if (sequence == Records.ABSENT) {
        writer.writeNull(hasSequence ? '*' : '$');
      } else if (hasSequence && !source.isConflict(sourceIndex)) {
        writer.writeArrayHeader(2).writeDecimal(sequence).writeValue(source, sourceIndex);
      } else {
        writer.writeValue(source, sourceIndex);
      }
    }
  }

  /** Empties the run and recycles the buffers of its records and its result. */
  void clear() {
    records.release();
    if (result != null) {
      result.records().release();
    }
    reservedByteCount = 0;
    isWholeRead = false;
    state = State.WAITING;
    batchedIndexes.clear();
    storedVersionsByIndex = Map.of();
    overlapIndexes.clear();
    overlappedWriteCount = 0;
    mergedCount = 0;

    result = null;
    repliedCount = 0;
  }
}
