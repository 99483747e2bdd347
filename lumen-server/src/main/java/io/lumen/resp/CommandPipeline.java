package io.lumen.resp;

import io.lumen.client.LumenException;
import io.lumen.gateway.Backend;
import io.lumen.gateway.GatewayLimits;
import io.lumen.gateway.Quota;
import io.lumen.gateway.ReadLimit;
import io.lumen.gateway.RecordGateway;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered reads and writes of one connection. It gathers them into runs, starts the runs,
 * and writes the replies in the order of the commands. It creates no object per command.
 *
 * <p>Commands that arrive together form a <em>group</em>. A write waits for the earlier reads of
 * its key, which must not see it, and for nothing else: the router keeps the writes of a key in
 * order. A read does not wait, because {@link OverlappedWrites} adds the earlier writes and reads
 * to its result. So waits form no chain, however hot a key is.
 *
 * <p>Invariant: a run depends only on runs before it in {@link #sealedRuns}.
 */
final class CommandPipeline {
  static final int MAX_GROUP_RECORDS = 1024;
  private static final int MAX_GROUP_BYTES = 128 << 10;

  private static final int MAX_COMMANDS = 32 << 10;
  private static final int MAX_RUNS = 512;

  /** The smallest pooled buffer, which even a run of one short record takes. */
  private static final int RUN_OVERHEAD_BYTES = 1 << 10;

  private static final KeyOrder NO_KEYS = new KeyOrder();
  private static final int COMMAND_BITS = 8;
  private static final Comparator<Run> DEPENDENCY_ORDER =
      Comparator.<Run>comparingLong(run -> run.readGroup).thenComparing(run -> run.isWrite);

  private final RecordGateway gateway;
  private final RecordGateway.Account account;
  private final PipelineScratch scratch;
  private final Runnable onProgress;

  /** This many of the largest records still fit in one result, and in a quarter of the quota. */
  private final int maxGroupReadKeys;

  /**
   * For each unanswered command, in order: its run, and its record count and ordinal. The commands
   * of a {@link PutBatch} share one entry.
   */
  private ArrayDeque<Run> commandRuns = new ArrayDeque<>();

  private IntArrayQueue commandEntries = new IntArrayQueue();

  /** The runs of the current group, which still take commands. */
  private final List<Run> openRuns = new ArrayList<>();

  /** The runs of earlier groups that are not done, by group and then in dependency order. */
  private final List<Run> sealedRuns = new ArrayList<>();

  /** Taken from {@link #scratch} while there are commands, so an idle connection holds no table. */
  private KeyOrder keyOrder = NO_KEYS;

  private final OverlappedWrites overlappedWrites = new OverlappedWrites();

  /** Null unless the first unanswered command has one. */
  private @Nullable RepeatedRead repeatedRead;

  private long group;

  /** The reads of all lower groups are done. */
  private long firstUnfinishedReadGroup;

  private long lastRepliedGroup = KeyOrder.NO_GROUP;
  private int groupRecordCount;
  private int groupByteCount;
  private int groupReadKeyCount;
  private int groupValueLimit;
  private long waitedNanos;

  /** {@code onProgress} must only schedule a call of {@link #writeReplies}. */
  CommandPipeline(RespService service, RecordGateway.Account account, Runnable onProgress) {
    gateway = service.gateway;
    scratch = service.scratch;
    this.account = account;
    this.onProgress = onProgress;
    GatewayLimits limits = gateway.getLimits();
    maxGroupReadKeys =
        (int) Math.min(limits.maxResultBytes(), limits.replyBytes() / 4) / Records.MAX_BYTES;
    groupValueLimit = account.readLimit.getValueBytes();
  }

  boolean isEmpty() {
    return commandRuns.isEmpty();
  }

  /**
   * Parses the versions for the next {@link #add}. It throws {@link IllegalArgumentException} for
   * an invalid one, and what {@link Backend#checkWritable} throws, so that no run fails as a whole.
   */
  void parseVersions(Command command, Arguments arguments) {
    scratch.generations.clear();
    scratch.sequences.clear();
    scratch.writerTimes.clear();
    int stride = command.layout.argumentsPerRecord;
    for (int index = 1; command.isWrite() && index < arguments.getCount(); index += stride) {
      try {
        parseVersion(command, arguments, index);
      } catch (IllegalArgumentException e) {
        throw arguments.getCount() == stride
            ? e
            : new IllegalArgumentException(
                "%s (record %d, counted from 0)".formatted(e.getMessage(), index / stride), e);
      }
    }
  }

  private void parseVersion(Command command, Arguments arguments, int index) {
    VersionParser parser = scratch.versionParser;
    if (command == Command.METER_RESET) {
      parser.parseResetArgument(arguments, index);
    } else {
      parser.parseArgument(arguments, index);
    }
    long time =
        command.layout == Command.Layout.TIMED_RECORDS
            ? WriterTimes.checkRange(arguments.parseNumber(index + 1, "time", Long.MAX_VALUE))
            : WriterTimes.NONE;
    if (command.writesTombstone()) {
      account.backend.checkTombstone(
          arguments.copyBytes(0), parser.getGeneration(), parser.getSequence());
    } else {
      gateway.getBackend().checkWritable(parser.getGeneration(), time);
    }
    scratch.writerTimes.addLong(time);
    scratch.generations.addLong(parser.getGeneration());
    scratch.sequences.addLong(parser.getSequence());
  }

  /** Sets for how long the commands that are added next have waited for admission. */
  void setWaitedNanos(long nanos) {
    waitedNanos = nanos;
  }

  /** Adds a command, or returns false if it has to wait for a reply or for the gateway. */
  boolean add(Command command, Arguments arguments, int payloadByteCount) {
    boolean isWrite = command.isWrite();
    int stride = command.layout.argumentsPerRecord;
    int recordCount = arguments.getCount() / stride;
    if (isFull()) {
      return false;
    }
    int encodedByteCount = payloadByteCount;
    for (int index = 0; index < recordCount; index++) {
      encodedByteCount +=
          isWrite
              ? Records.computeSize(
                  0, scratch.generations.getLong(index), scratch.writerTimes.getLong(index), 0)
              : Records.HEADER_BYTES;
    }
    sealGroupIfFull(isWrite, recordCount, encodedByteCount);
    hashKeys(arguments, stride);
    if (!isWrite && followsDeferredWrite()) {
      sealGroup();
    }
    long reservedBytes =
        isWrite
            ? RecordGateway.computeWriteBytes(recordCount, encodedByteCount)
            : computeReadBytes(recordCount);

    int setIndex =
        gateway.findSetIndex(recordCount, index -> computePartition(arguments, stride * index));
    Run run =
        tryReserve(isWrite, isWrite ? findAwaitedReadGroup() : group, reservedBytes, setIndex);
    if (run == null) {
      return false;
    }
    run.records.ensureSpace(encodedByteCount);
    if (command.isBatchWrite()) {
      run.batchedIndexes.set(run.records.size(), run.records.size() + recordCount);
    }
    for (int index = 0; index < recordCount; index++) {
      addRecord(run, command, arguments, index);
    }
    enqueue(run, command, recordCount, encodedByteCount);
    return true;
  }

  /** A hashed key that follows a write also retains that write, which no value limit bounds. */
  private long computeReadBytes(int keyCount) {
    long byteCount = gateway.computeResultBytes(keyCount, groupValueLimit);
    for (int index = 0; index < keyCount; index++) {
      byteCount += keyOrder.hasWrite(scratch.keyHashes.getInt(index)) ? Records.MAX_BYTES : 0;
    }
    return Math.min(byteCount, gateway.computeResultBytes(keyCount));
  }

  /**
   * Consumes from {@code input} the leading commands of {@code puts} that wait for no other, and
   * returns their number.
   */
  int addPuts(PutBatch puts, ByteBuffer input) {
    if (isFull()) {
      return 0;
    }
    sealGroupIfFull(true, puts.getCount(), puts.getEncodedByteCount());
    int[] keyHashes = puts.getKeyHashes();
    keyOrder.prefetch(keyHashes, puts.getCount());
    if (followsRead(keyHashes[0])) {
      return 0;
    }
    long reservedBytes =
        RecordGateway.computeWriteBytes(puts.getCount(), puts.getEncodedByteCount());
    // The first key suffices: a pipeline counts as mixed once two of its requests differ.
    int setIndex = gateway.getBackend().findSetIndex(puts.computePartition(input, 0));
    Run run = tryReserve(true, KeyOrder.NO_GROUP, reservedBytes, setIndex);
    if (run == null) {
      return 0;
    }
    int count = 0;
    while (count < puts.getCount() && !followsRead(keyHashes[count])) {
      count++;
    }
    int previousByteCount = run.records.getByteCount();
    run.records.ensureSpace(puts.getEncodedByteCount());
    puts.consume(input, count, run.records);
    for (int index = 0; index < count; index++) {
      keyOrder.recordWrite(keyHashes[index], run.readGroup);
    }
    enqueue(run, Command.METER_PUT, count, run.records.getByteCount() - previousByteCount);
    return count;
  }

  private void sealGroupIfFull(boolean isWrite, int recordCount, int encodedByteCount) {
    if (groupRecordCount + recordCount > MAX_GROUP_RECORDS
        || groupByteCount + encodedByteCount > MAX_GROUP_BYTES
        || (!isWrite && groupReadKeyCount + recordCount > maxGroupReadKeys)) {
      sealGroup();
    }
  }

  private void enqueue(Run run, Command command, int recordCount, int encodedByteCount) {
    commandRuns.addLast(run);
    commandEntries.addInt(recordCount << COMMAND_BITS | command.ordinal());
    groupRecordCount += recordCount;
    groupByteCount += encodedByteCount;
    groupReadKeyCount += run.isWrite ? 0 : recordCount;
  }

  private boolean isFull() {
    return commandRuns.size() >= MAX_COMMANDS || openRuns.size() + sealedRuns.size() >= MAX_RUNS;
  }

  private Quota.Share getShare(boolean isWrite) {
    return isWrite ? account.writes : account.reads;
  }

  private Quota.Share getShare(Run run) {
    return run.isWholeRead ? account.wholeReads : getShare(run.isWrite);
  }

  /** Returns the matching open run with {@code byteCount} more reserved, or null to wait. */
  private @Nullable Run tryReserve(boolean isWrite, long readGroup, long byteCount, int setIndex) {
    Run run = findOpenRun(isWrite, readGroup);
    long requiredBytes = byteCount + (run == null ? RUN_OVERHEAD_BYTES : 0);
    if (!getShare(isWrite).tryAcquire(requiredBytes, setIndex)) {
      return null;
    }
    if (isEmpty()) {
      keyOrder = scratch.takeKeyOrder();
    }
    if (run == null) {
      run = scratch.takeRun();
      run.isWrite = isWrite;
      run.group = group;
      run.valueLimit = groupValueLimit;
      run.readGroup = readGroup;
      openRuns.add(run);
    }
    run.reservedByteCount += requiredBytes;
    run.waitedNanos = waitedNanos;
    return run;
  }

  static int computePartition(Arguments arguments, int keyIndex) {
    return Partitions.compute(
        arguments.getBuffer(), arguments.getOffset(keyIndex), arguments.getLength(keyIndex));
  }

  private void hashKeys(Arguments arguments, int stride) {
    scratch.keyHashes.clear();
    for (int index = 0; index < arguments.getCount(); index += stride) {
      int keyHash =
          (int)
              Records.hashKey(
                  arguments.getBuffer(), arguments.getOffset(index), arguments.getLength(index));
      scratch.keyHashes.addInt(keyHash);
    }
  }

  private boolean followsRead(int keyHash) {
    return keyOrder.findReadGroup(keyHash) >= firstUnfinishedReadGroup;
  }

  /** Returns the newest group with an unfinished read of one of the hashed keys, or none. */
  private long findAwaitedReadGroup() {
    long readGroup = KeyOrder.NO_GROUP;
    for (int index = 0; index < scratch.keyHashes.size(); index++) {
      readGroup = Math.max(readGroup, keyOrder.findReadGroup(scratch.keyHashes.getInt(index)));
    }
    return readGroup < firstUnfinishedReadGroup ? KeyOrder.NO_GROUP : readGroup;
  }

  /** Returns whether a hashed key has a write that waits for the current group's reads. */
  private boolean followsDeferredWrite() {
    if (findOpenRun(true, group) == null) {
      return false;
    }
    for (int index = 0; index < scratch.keyHashes.size(); index++) {
      int keyHash = scratch.keyHashes.getInt(index);
      if (keyOrder.findReadGroup(keyHash) == group && keyOrder.hasWrite(keyHash)) {
        return true;
      }
    }
    return false;
  }

  private void addRecord(Run run, Command command, Arguments arguments, int recordIndex) {
    ByteBuffer input = arguments.getBuffer();
    int keyHash = scratch.keyHashes.getInt(recordIndex);
    if (command.writesTombstone()) {
      run.records.addTombstone(
          arguments.copyBytes(0), scratch.generations.getLong(0), scratch.sequences.getLong(0));
      keyOrder.recordWrite(keyHash, run.readGroup);
    } else if (run.isWrite) {
      int stride = command.layout.argumentsPerRecord;
      int keyIndex = stride * recordIndex;
      run.records.add(
          input,
          arguments.getOffset(keyIndex),
          arguments.getLength(keyIndex),
          scratch.generations.getLong(recordIndex),
          scratch.sequences.getLong(recordIndex),
          scratch.writerTimes.getLong(recordIndex),
          input,
          arguments.getOffset(keyIndex + stride - 1),
          arguments.getLength(keyIndex + stride - 1));
      keyOrder.recordWrite(keyHash, run.readGroup);
    } else {
      boolean followsAccess = keyOrder.hasAccess(keyHash);
      boolean followsWrite = keyOrder.recordRead(keyHash, group);
      run.overlappedWriteCount += followsWrite ? 1 : 0;
      if (followsAccess) {
        run.overlapIndexes.addInt(run.records.size());
        overlappedWrites.addRead(keyHash, followsWrite ? ReadLimit.NONE : groupValueLimit);
      }
      run.records.addKey(input, arguments.getOffset(recordIndex), arguments.getLength(recordIndex));
    }
  }

  private @Nullable Run findOpenRun(boolean isWrite, long readGroup) {
    for (int index = 0; index < openRuns.size(); index++) {
      Run run = openRuns.get(index);
      if (run.isWrite == isWrite && run.readGroup == readGroup) {
        return run;
      }
    }
    return null;
  }

  /** Ends the current group, and starts the runs that wait for nothing. */
  void sealGroup() {
    if (!openRuns.isEmpty()) {
      openRuns.sort(DEPENDENCY_ORDER);
      sealedRuns.addAll(openRuns);
      openRuns.clear();
      group++;
      groupRecordCount = 0;
      groupByteCount = 0;
      groupReadKeyCount = 0;
    }
    groupValueLimit = account.readLimit.getValueBytes();
    startReadyRuns();
  }

  private void removeDoneRuns() {
    for (Run run : sealedRuns) {
      if (run.state == Run.State.TRUNCATED && account.isClosed()) {
        run.state = Run.State.DONE; // Its reply is never sent.
      }
      // Its reply may wait long for an earlier write, and must not block other readers meanwhile.
      if (run.state == Run.State.DONE && !run.isWrite) {
        long excessBytes =
            Math.max(0, run.reservedByteCount - RUN_OVERHEAD_BYTES - run.computeResultBytes());
        run.reservedByteCount -= excessBytes;
        getShare(run).release(excessBytes);
      }
    }
    sealedRuns.removeIf(run -> run.state == Run.State.DONE);
  }

  private void startReadyRuns() {
    removeDoneRuns();
    firstUnfinishedReadGroup = group;
    for (Run run : sealedRuns) {
      boolean isBlocked = run.isWrite && run.readGroup >= firstUnfinishedReadGroup;
      if (run.state == Run.State.WAITING && !isBlocked) {
        run.start(account.getBackendAfterWait(run.waitedNanos), account.readLimit, onProgress);
      } else if (run.state == Run.State.TRUNCATED && firstUnfinishedReadGroup == group) {
        tryStartWholeRead(run);
      }
      if (!run.isWrite) {
        firstUnfinishedReadGroup = Math.min(firstUnfinishedReadGroup, run.group);
      }
    }
  }

  /**
   * Only the first unfinished read may, so that no holder of {@link Quota#WHOLE_READS} waits for
   * another read that needs it. The audit has already counted its keys.
   */
  private void tryStartWholeRead(Run run) {
    long byteCount = RUN_OVERHEAD_BYTES + gateway.computeResultBytes(run.records.size());
    if (account.tryAcquireWholeRead(byteCount)) {
      account.reads.release(run.reservedByteCount);
      run.reservedByteCount = byteCount;
      run.startWholeRead(gateway.getBackend(), account.readLimit, onProgress);
    }
  }

  /** Writes the replies that are ready, up to the first command that is not. */
  void writeReplies(ReplyWriter writer) {
    removeDoneRuns();
    for (Run run = commandRuns.peekFirst();
        run != null && run.state == Run.State.DONE && !awaitsRepeatedRead(run);
        run = commandRuns.peekFirst()) {
      commandRuns.removeFirst();
      lastRepliedGroup = run.group;
      int entry = commandEntries.pollInt();
      Command command = Command.getByOrdinal(entry & ((1 << COMMAND_BITS) - 1));
      int recordCount = entry >>> COMMAND_BITS;
      if (!overlappedWrites.isEmpty()) {
        run.mergeNext(command, recordCount, keyOrder, overlappedWrites);
      }
      keyOrder.forgetOldest(recordCount);
      if (run.writeReply(command, recordCount, gateway.getLimits().maxResultBytes(), writer)) {
        retireRun(run);
      }
    }
    // A reservation covers the tracking of its own records only, not that of an earlier burst.
    if (keyOrder.tryShrink()) {
      shrinkCommandQueues();
    }
  }

  /** Returns whether the first command, which is of {@code run}, must wait for a second read. */
  private boolean awaitsRepeatedRead(Run run) {
    if (repeatedRead == null && !run.isWrite && !overlappedWrites.isEmpty()) {
      int recordCount = commandEntries.peekInt() >>> COMMAND_BITS;
      repeatedRead = run.findOutdatedKeys(recordCount, keyOrder, overlappedWrites);
      if (repeatedRead != null) {
        repeatedRead.start(account.backend, () -> commandRuns, overlappedWrites, onProgress);
      }
    }
    if (repeatedRead != null && repeatedRead.isDone()) {
      LumenException failure = repeatedRead.getFailure();
      if (failure != null) {
        run.failNextCommand(failure);
      }
      repeatedRead = null;
    }
    return repeatedRead != null;
  }

  private void shrinkCommandQueues() {
    commandRuns = new ArrayDeque<>(commandRuns);
    var entries = new IntArrayQueue();
    commandEntries.forEachInt(entries::addInt);
    commandEntries = entries;
  }

  /**
   * Returns whether the last reply's command arrived together with one that is unanswered. Reads
   * end before writes, and sending their replies apart would cost a packet.
   */
  boolean isInsideGroup() {
    Run next = commandRuns.peekFirst();
    return next != null && next.group == lastRepliedGroup;
  }

  private void retireRun(Run run) {
    getShare(run).release(run.reservedByteCount);
    scratch.recycleRun(run);
    if (isEmpty()) {
      if (keyOrder.getCapacity() > MAX_GROUP_RECORDS) {
        shrinkCommandQueues();
      }
      scratch.recycleKeyOrder(keyOrder);
      keyOrder = NO_KEYS;
    }
  }
}
