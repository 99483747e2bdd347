package io.lumen.storage;

import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets several threads write and look up records, each through its {@link RecordGroup}. Between
 * {@link #startPhase} and {@link #finishPhase}, nothing else may use the store. See
 * journal/decisions/node-threads.md.
 *
 * <p>Invariant: the results, the table and the order of the log equal those of one thread that
 * takes the groups in the order of their tickets.
 */
public final class ParallelAccess {
  private static final int SHARDS_PER_THREAD = 2;

  /** Leaves space for the copies with which cleaning precedes a phase. */
  private static final int PHASES_PER_COMMIT_BUFFER = 8;

  /** A store with less capacity than this leaves its writes to the exact admission. */
  private static final int MIN_ADMITTED_BYTES = 64 << 10;

  /** Larger records are read singly, where the connection's reply queue limits them. */
  private static final int MAX_AVERAGE_LOOKUP_BYTES = RecordGroup.MAX_FOUND_BYTES / 2048;

  private final RecordTable table;
  private final SlabAllocator allocator;
  private final CommitLog log;
  private final RecordApplier applier;
  private final Admission admission;
  private final DisplacementLimit displacementLimit;
  private final LogCleaner cleaner;
  private final HighestTime highestTime;
  private final LiveTraffic liveTraffic;
  private final IntSupplier receiveClock;
  private final List<RecordGroup> groups = new ArrayList<>();
  private final AtomicLong remainingWriteBytes = new AtomicLong();
  private final AtomicLong remainingHookedRecordCount = new AtomicLong();
  private final AtomicLong remainingLookupCount = new AtomicLong();
  private CommitBuffer.@Nullable ConcurrentAppend append;
  private ShardTicket firstTicket = new ShardTicket(null);
  private ShardTicket lastTicket = firstTicket;
  private int admittedBytes;

  ParallelAccess(
      RecordTable table,
      SlabAllocator allocator,
      CommitLog log,
      RecordApplier applier,
      Admission admission,
      DisplacementLimit displacementLimit,
      LogCleaner cleaner,
      HighestTime highestTime,
      LiveTraffic liveTraffic,
      IntSupplier receiveClock) {
    this.table = table;
    this.allocator = allocator;
    this.log = log;
    this.applier = applier;
    this.admission = admission;
    this.displacementLimit = displacementLimit;
    this.cleaner = cleaner;
    this.highestTime = highestTime;
    this.liveTraffic = liveTraffic;
    this.receiveClock = receiveClock;
  }

  /**
   * Starts a phase that takes writes of up to {@code maxWriteBytes}, if the store could admit them
   * as new keys, and lookups of about {@code maxLookupBytes}. {@code threadCount} never changes.
   *
   * @return the bytes of writes that it takes
   */
  public int startPhase(int threadCount, long maxWriteBytes, long maxLookupBytes) {
    int shardCount = Integer.highestOneBit(2 * SHARDS_PER_THREAD * threadCount - 1);
    while (groups.size() < threadCount) {
      groups.add(new RecordGroup(this, shardCount, table, allocator, log));
    }
    ApplyHook hook = applier.getHook() == null ? null : new LockedHook(applier.getHook());
    for (RecordGroup group : groups) {
      group.getApplier().setHook(hook);
      group.getApplier().setBlockedWrites(applier.getBlockedWrites());
      group.getApplier().setGenerationLimit(applier.getGenerationLimit());
    }
    admittedBytes = computeAdmittedBytes(maxWriteBytes);
    remainingWriteBytes.set(admittedBytes);
    remainingHookedRecordCount.set(displacementLimit.getPhaseRecordCount());
    long averageBytes = 1 + table.getRecordBytes() / Math.max(1, table.getRecordCount());
    remainingLookupCount.set(
        averageBytes > MAX_AVERAGE_LOOKUP_BYTES ? 0 : maxLookupBytes / averageBytes);
    firstTicket = new ShardTicket(null);
    lastTicket = firstTicket;
    return admittedBytes;
  }

  /** Cleans the log for the previous phase, with the first ticket. Threads may add records. */
  public void releaseShards() {
    cleaner.runDeferredSteps();
    append = log.getOpenBuffer().startConcurrentAppend(admittedBytes);
    firstTicket.leaveShards(Integer.MAX_VALUE);
  }

  private int computeAdmittedBytes(long maxBytes) {
    int bufferShareBytes = log.getEffectiveConfig().commitBufferBytes() / PHASES_PER_COMMIT_BUFFER;
    for (int bytes = Math.clamp(maxBytes, 0, bufferShareBytes);
        bytes >= MIN_ADMITTED_BYTES;
        bytes /= 2) {
      if (admission.fitsAsNewKeys(bytes / Records.HEADER_BYTES, bytes, Admission.Purpose.WRITE)
          && admission.admitOverwrites(bytes, Admission.Purpose.WRITE)
              == Admission.Verdict.ADMITTED) {
        return bytes;
      }
    }
    return 0;
  }

  public RecordGroup getGroup(int threadIndex) {
    return groups.get(threadIndex);
  }

  /** Adds the phase's writes to the open commit. No group may be running. */
  public void finishPhase() {
    CommitBuffer.ConcurrentAppend finished = Objects.requireNonNull(append);
    int loggedBytes = finished.finishAppend();
    applier.addAppliedBytes(loggedBytes);
    cleaner.deferSteps(loggedBytes);
    highestTime.addTime(finished.getHighestTime());
    groups.forEach(group -> group.mergeChanges(table, applier));
    if (applier.getHook() != null) {
      applier.getHook().onBatchLogged();
    }
    if (!lastTicket.equals(firstTicket)) {
      liveTraffic.recordRequest(admittedBytes - remainingWriteBytes.get());
    }
    append = null;
  }

  boolean tryAdmitWrite(RecordBatch batch) {
    boolean fitsHook =
        applier.getHook() == null
            || (displacementLimit.isPhaseSize(batch)
                && tryTake(remainingHookedRecordCount, batch.getCount()));
    return fitsHook && tryTake(remainingWriteBytes, batch.getByteCount());
  }

  boolean tryAdmitLookup(int keyCount) {
    return tryTake(remainingLookupCount, keyCount);
  }

  private static boolean tryTake(AtomicLong remaining, int amount) {
    return remaining.getAndUpdate(value -> value >= amount ? value - amount : value) >= amount;
  }

  synchronized ShardTicket createTicket() {
    lastTicket = new ShardTicket(lastTicket);
    return lastTicket;
  }

  CommitBuffer.Range reserveLogRange(int byteCount) {
    return Objects.requireNonNull(append).reserveRange(byteCount);
  }

  /** Reads the clock on the calling thread. */
  int readReceiveTime() {
    return receiveClock.getAsInt();
  }

  long getOpenCommit() {
    return log.getOpenCommit();
  }

  /** Passes one record at a time to a hook. */
  private record LockedHook(ApplyHook delegate) implements ApplyHook {
    @Override
    public boolean separatesTimes(long storedTime, long incomingTime) {
      return delegate.separatesTimes(storedTime, incomingTime);
    }

    @Override
    public synchronized void onApply(
        RecordBatch batch,
        int index,
        int receiveTime,
        long incomingTime,
        ByteBuffer stored,
        int storedOffset,
        WriteResult result,
        boolean isReplacing) {
      delegate.onApply(
          batch, index, receiveTime, incomingTime, stored, storedOffset, result, isReplacing);
    }
  }
}
