package io.lumen.replication;

import io.lumen.peer.Call;
import io.lumen.peer.EpochFence;
import io.lumen.peer.NodeContext;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.protocol.VersionEncoder;
import io.lumen.quorum.ProbeReply;
import java.nio.ByteBuffer;

/**
 * Answers coordinators' reads, key listings and probes as one home replica.
 *
 * <p>Invariant: a read's reply with status OK is a vote. It has passed the epoch fence, and what it
 * reports is durable when it is sent.
 */
public final class ReplicaReader {
  private static final int MAX_LISTED_RECORDS = 4096;

  private final NodeContext context;
  private final VotingState voting;
  private final EpochFence epochFence;
  private final long maxQueuedBytes;
  private final Runnable gapListener;
  private final RecordLookup lookup;
  private final ByteSink output = new ByteSink();

  /** The replies that wait for a commit. */
  private long heldBytes;

  /** {@code gapListener} is told when a coordinator reports that this node has missed writes. */
  public ReplicaReader(
      NodeContext context,
      VotingState voting,
      EpochFence epochFence,
      long maxQueuedBytes,
      Runnable gapListener) {
    this.context = context;
    this.voting = voting;
    this.epochFence = epochFence;
    this.maxQueuedBytes = maxQueuedBytes;
    this.gapListener = gapListener;
    lookup = createLookup();
  }

  RecordLookup createLookup() {
    return new RecordLookup(context, maxQueuedBytes);
  }

  /** Returns the size of further replies that may wait for a commit. */
  long getFreeReplyBytes() {
    return maxQueuedBytes - heldBytes;
  }

  public void handleReadRecords(Call call, Frame frame) {
    RecordBatch keys = lookup.wrapKeys(frame);
    call.caller().getAudit().observeRead(keys);
    Status fenceStatus = epochFence.checkBatch(frame.epoch(), frame.requiredEpoch(), keys);
    Status status = checkVoting(fenceStatus, keys.getPartition(0));
    if (status != Status.OK) {
      call.replyPaced(status);
    } else if (isOverloaded(call)) {
      call.replyPaced(Status.OVERLOADED);
    } else if (lookup.tryLookUp(call)) {
      replyWhenDurable(call, lookup.finishVote(), lookup.getRequiredCommit());
    }
  }

  /** Answers a read that has passed the epoch fence. It takes ownership of {@code records}. */
  void voteOnRead(Call call, int partition, ByteSink records, long commit) {
    Status status = checkVoting(Status.OK, partition);
    if (status == Status.OK && !isOverloaded(call)) {
      holdReply(call, records, commit);
    } else {
      call.replyPaced(status == Status.OK ? Status.OVERLOADED : status);
      records.release();
    }
  }

  private boolean isOverloaded(Call call) {
    return heldBytes + call.connection().getQueuedBytes() > maxQueuedBytes
        || context.committer.isSaturated();
  }

  private void replyWhenDurable(Call call, ByteBuffer records, long commit) {
    if (isDurable(commit)) {
      call.replyPaced(Status.OK, records);
    } else {
      holdReply(call, new ByteSink(records.remaining(), true).put(records), commit);
    }
  }

  private void holdReply(Call call, ByteSink held, long commit) {
    heldBytes += held.getSize();
    context.committer.runWhenDurable(
        commit,
        held,
        () -> {
          heldBytes -= held.getSize();
          call.replyPaced(Status.OK, held.toBuffer());
          held.release();
        });
  }

  private boolean isDurable(long commit) {
    return commit <= context.committer.getDurableCommit();
  }

  /** See {@link io.lumen.protocol.Hello#votingEpoch}. */
  public int getVotingEpoch() {
    return voting.isVotingEverywhere() && !context.store.refusesNewKeys()
        ? context.currentRing.getEpoch()
        : 0;
  }

  /** Replies OK if this home votes on the partition. The body is a {@link ProbeReply}. */
  public void handleProbe(Call call, Frame frame) {
    var source = new ByteSource(frame.body());
    int partition = source.getUnsignedShort();
    if (partition >= Partitions.COUNT) {
      throw new ProtocolException("Invalid probe: partition=" + partition);
    }
    long missedCopyCount = source.getLong();
    if (missedCopyCount > 0) {
      context.statistics.missedCopyCount += missedCopyCount;

      call.caller().getCreditAccounts().recordMissedCopies();
      gapListener.run();
    }
    Status fenceStatus = epochFence.checkPartition(frame.epoch(), frame.requiredEpoch(), partition);
    var reply =
        new ProbeReply(
            context.store.refusesNewKeys(),
            call.connection().hasInputBacklog(),
            context.store.mayRefuseLargerValues());
    call.replyPaced(checkVoting(fenceStatus, partition), reply.encode());
  }

  /** A sender's writes wait for this node's credit. It says so again for as long as they do. */
  public void recordCreditWait(Call call) {
    if (context.copyCounts.recordCreditWait(
        call.caller().getDiskId(), context.scheduler.getNanos())) {
      call.caller().getCreditAccounts().recordWait();
    }
  }

  /** Lists the keys at the start of an interval. A scan then reads them, so they need no fsync. */
  public void handleListVersions(Call call, Frame frame) {
    var source = new ByteSource(frame.body());
    VersionEncoder encoder = VersionEncoder.decode(frame.type(), source);
    long from = source.getLong();
    long to = source.getLong();
    int count = Math.clamp(source.getInt(), 1, MAX_LISTED_RECORDS);
    Status status =
        checkVoting(epochFence.checkInterval(frame, from, to), Positions.getPartition(from));
    if (status != Status.OK) {
      call.replyPaced(status);
      return;
    }
    output.clear().putLong(0);
    long end =
        new VersionListing(encoder, source, output).listVersions(context.store, from, to, count);
    output.getBuffer().putLong(0, end);
    call.replyPaced(Status.OK, output.toBuffer());
  }

  /** Reports what this node holds, whether or not it is a home or votes. This is not a vote. */
  public void handleInspect(Call call, Frame frame) {
    var source = new ByteSource(frame.body());
    VersionEncoder encoder = VersionEncoder.decode(frame.type(), source);
    RecordBatch keys = new RecordBatch().wrapVersions(source.getRemainder());
    output.clear();
    context.store.lookUp(
        keys,
        (index, buffer, offset, commit) -> {
          if (buffer == null) {
            Records.appendAbsent(output, keys.getBuffer(), keys.getOffset(index));
          } else {
            encoder.appendVersion(output, buffer, offset);
          }
        });
    call.reply(output.toBuffer());
  }

  private Status checkVoting(Status fenceStatus, int partition) {
    return fenceStatus == Status.OK && !voting.tryVote(context.currentRing.getReplicaSet(partition))
        ? Status.NOT_VOTING
        : fenceStatus;
  }
}
