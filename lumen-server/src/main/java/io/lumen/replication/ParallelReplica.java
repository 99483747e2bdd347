package io.lumen.replication;

import io.lumen.network.ParallelStage;
import io.lumen.peer.Call;
import io.lumen.peer.EpochFence;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Status;
import io.lumen.storage.NativeRecordBatch;
import io.lumen.storage.ParallelAccess;
import io.lumen.storage.RecordGroup;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies ordinary writes and looks up reads on the threads that have received them, and leaves the
 * votes to {@link ReplicaWriter} and {@link ReplicaReader} on the event loop. It takes no request
 * that they might reject, delay or audit by key. See journal/decisions/node-threads.md.
 *
 * <p>Invariant: the threads only read protocol state, which does not change from the start of a
 * phase until its requests are completed.
 */
public final class ParallelReplica implements ParallelStage {
  /** A request that a thread has taken. */
  public interface Request {
    /** Answers the request after the phase, on the event loop. */
    void complete(Call call, Acknowledgements acknowledgements);
  }

  private final EpochFence epochFence;
  private final ReplicaWriter writer;
  private final ReplicaReader reader;
  private final ParallelAccess access;
  private final List<Worker> workers = new ArrayList<>();

  public ParallelReplica(
      NodeContext context, EpochFence epochFence, ReplicaWriter writer, ReplicaReader reader) {
    this.epochFence = epochFence;
    this.writer = writer;
    this.reader = reader;
    access = context.store.getParallelAccess();
  }

  @Override
  public int startPhase(int threadCount) {
    int writeBytes =
        access.startPhase(threadCount, writer.prepareParallelWrites(), reader.getFreeReplyBytes());
    while (workers.size() < threadCount) {
      workers.add(new Worker(access.getGroup(workers.size()), reader.createLookup()));
    }
    return writeBytes;
  }

  /**
   * Returns null if the frame needs the event loop.
   *
   * @throws io.lumen.protocol.ProtocolException if a record is malformed
   */
  public @Nullable Request tryAddFrame(Frame frame, int threadIndex) {
    return switch (frame.type()) {
      case REPLICATE -> workers.get(threadIndex).tryAddWrite(frame);
      case READ_RECORDS -> workers.get(threadIndex).tryAddRead(frame);
      default -> null;
    };
  }

  @Override
  public void releaseGroups() {
    access.releaseShards();
  }

  @Override
  public boolean isGroupFull(int threadIndex) {
    return workers.get(threadIndex).group.isFull();
  }

  @Override
  public void takeTicket(int threadIndex) {
    workers.get(threadIndex).group.takeTicket();
  }

  @Override
  public void processGroup(int threadIndex) {
    workers.get(threadIndex).processGroup();
  }

  @Override
  public void finishPhase() {
    access.finishPhase();
  }

  /** The state of one thread. */
  private final class Worker {
    final RecordGroup group;
    private final RecordLookup lookup;
    private final RecordBatch batch = new NativeRecordBatch();
    private final WriteResult[] results = new WriteResult[RecordBatch.MAX_RECORDS];
    private final List<Write> writes = new ArrayList<>();
    private final List<Read> reads = new ArrayList<>();

    Worker(RecordGroup group, RecordLookup lookup) {
      this.group = group;
      this.lookup = lookup;
    }

    @Nullable Write tryAddWrite(Frame frame) {
      batch.wrapRecords(frame.body());
      boolean isOrdinary =
          !batch.hasTombstone() && passesFence(frame) && writer.findFutureTimes(batch).isEmpty();
      int start = isOrdinary ? group.tryAddWrite(batch) : RecordGroup.REFUSED;
      if (start == RecordGroup.REFUSED) {
        return null;
      }
      writes.add(new Write(frame, start, batch.getCount()));
      return writes.getLast();
    }

    @Nullable Read tryAddRead(Frame frame) {
      batch.wrapVersions(frame.body());
      int start = passesFence(frame) ? group.tryAddLookup(batch) : RecordGroup.REFUSED;
      if (start == RecordGroup.REFUSED) {
        return null;
      }
      reads.add(new Read(frame, start, batch.getCount(), batch.getPartition(0)));
      return reads.getLast();
    }

    private boolean passesFence(Frame frame) {
      return epochFence.checkBatch(frame.epoch(), frame.requiredEpoch(), batch) == Status.OK;
    }

    void processGroup() {
      group.runOperations();
      for (Write write : writes) {
        group.selectWrite(write.start, write.count, batch, results);
        write.summary = writer.summarizeWrite(write.frame, batch, results, true);
      }
      reads.forEach(this::encodeReply);
      writes.clear();
      reads.clear();
      group.clear();
    }

    private void encodeReply(Read read) {
      if (group.selectLookup(read.start, read.count, lookup.getKeys())
          && lookup.tryCollect(visitor -> group.visitLookup(read.start, read.count, visitor))) {
        ByteBuffer vote = lookup.finishVote();
        read.reply = new ByteSink(vote.remaining(), true).put(vote);
        read.requiredCommit = lookup.getRequiredCommit();
      } else {
        read.frame = read.frame.copy();
      }
    }
  }

  private final class Write implements Request {
    final Frame frame;
    final int start;
    final int count;
    ReplicaWriter.@Nullable Summary summary;

    Write(Frame frame, int start, int count) {
      this.frame = frame;
      this.start = start;
      this.count = count;
    }

    @Override
    public void complete(Call call, Acknowledgements acknowledgements) {
      call.caller().getAudit().observeReadings(count);
      writer.acknowledgeWrite(call, acknowledgements, Objects.requireNonNull(summary));
    }
  }

  private final class Read implements Request {
    final int start;
    final int count;
    final int partition;

    /** After the phase, its body is valid only if {@link #reply} is null. */
    Frame frame;

    /** Null if the records were too large. */
    @Nullable ByteSink reply;

    long requiredCommit;

    Read(Frame frame, int start, int count, int partition) {
      this.frame = frame;
      this.start = start;
      this.count = count;
      this.partition = partition;
    }

    @Override
    public void complete(Call call, Acknowledgements acknowledgements) {
      if (reply == null) {
        reader.handleReadRecords(call, frame);
      } else {
        call.caller().getAudit().observeReadKeys(count);
        reader.voteOnRead(call, partition, reply, requiredCommit);
      }
    }
  }
}
