package io.lumen.repair;

import io.lumen.peer.Call;
import io.lumen.peer.EpochFence;
import io.lumen.peer.NodeContext;
import io.lumen.peer.StepQueue;
import io.lumen.peer.VotingState;
import io.lumen.protocol.BufferPool;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Answers the requests of a {@link Pull}.
 *
 * <p>Invariant: only a verified old home is a source (in a recovery, any verified member), and for
 * a new home only after its own catch-up. It answers after the epoch fence, and after flushing, so
 * its ring and all that it reports are durable.
 */
public final class RepairSource {
  static final int MAX_INTERVALS = 2048;
  static final int MAX_FETCH_RECORDS = 8192;
  static final int MAX_FETCH_BYTES = 1 << 20;

  private static final int INTERVAL_BYTES = 2 * Long.BYTES;

  /** After splits, this node may have to read far more records than the puller has. */
  private static final int MAX_DIGEST_READS = 2 * MAX_FETCH_RECORDS;

  private final NodeContext context;
  private final VotingState voting;
  private final EpochFence epochFence;

  private final StepBatcher<WaitingFetch> waitingFetches;

  /** The record bytes logged in this run as of the latest watermark request, or -1. */
  private long loggedRecordBytes = -1;

  /** No later commit has one of those bytes. */
  private long lastRecordCommit;

  private record WaitingFetch(Call call, Frame frame, long arrivalNanos) {}

  public RepairSource(NodeContext context, VotingState voting, EpochFence epochFence) {
    this.context = context;
    this.voting = voting;
    this.epochFence = epochFence;
    waitingFetches = new StepBatcher<>(context.steps, this::answerFetches);
  }

  /**
   * The request is pairs of positions; the reply has the digests of each interval's children. A
   * further byte asks for {@link RecordStore#getCoveringDigests}.
   */
  public void handleGetDigests(Call call, Frame frame) {
    if (frame.body().remaining() > MAX_INTERVALS * INTERVAL_BYTES + 1) {
      throw new ProtocolException("Too many intervals: limit=" + MAX_INTERVALS);
    } else if (frame.body().remaining() % INTERVAL_BYTES == 1) {
      context.steps.handleFrame(
          frame, it -> answerDigests(call, it, true), _ -> call.connection().close());
    } else {
      answerDigests(call, frame, false);
    }
  }

  private void answerDigests(Call call, Frame frame, boolean isCovering) {
    var reply = new ByteSink();
    var source = new ByteSource(frame.body());
    long readCount = 0;
    for (int count = Math.ceilDiv(frame.body().remaining() - (isCovering ? 1 : 0), INTERVAL_BYTES);
        count > 0;
        count--) {
      long from = source.getLong();
      long to = source.getLong();
      if (!admit(call, frame, from, to)) {
        return;
      }
      long[] digests;
      if (!isCovering) {
        digests = context.store.getChildDigests(from, to);
      } else if (readCount < MAX_DIGEST_READS) {
        readCount += context.store.countCoveringDigestReads(from, to);
        digests = context.store.getCoveringDigests(from, to);
      } else {
        digests = new long[Positions.FANOUT];
        Arrays.fill(digests, Comparison.OMITTED_DIGEST);
      }
      Arrays.stream(digests).forEach(reply::putLong);
    }
    context.statistics.repairRecordsScanned += readCount;
    replyWhenFlushed(call, reply);
  }

  /**
   * The request is a {@link KeyedHash} and an interval. The reply has the end of the part that was
   * scanned, and the digests of that part's children.
   */
  public void handleGetKeyedDigests(Call call, Frame frame) {
    context.steps.handleFrame(
        frame, it -> answerKeyedDigests(call, it), _ -> call.connection().close());
  }

  private void answerKeyedDigests(Call call, Frame frame) {
    var source = new ByteSource(frame.body());
    KeyedHash hash = KeyedHash.decode(source);
    long from = source.getLong();
    long to = source.getLong();
    if (admit(call, frame, from, to)) {
      long end = context.store.limitInterval(from, to, MAX_FETCH_RECORDS, MAX_FETCH_BYTES);
      var reply = new ByteSink().putLong(end);
      Arrays.stream(context.store.computeKeyedDigests(from, end, hash)).forEach(reply::putLong);
      if (call.caller().getDiskId() == 0) { // A client only compares, so it needs no commit.
        call.reply(reply.toBuffer());
      } else {
        replyWhenFlushed(call, reply);
      }
    }
  }

  /** See {@link MissedDeletes}. */
  public void handleGetLastDelete(Call call, Frame frame) {
    long coveredCommit = new ByteSource(frame.body()).getLong();
    if (!voting.isVerified() || context.committer.isSaturated()) {
      call.reply(voting.isVerified() ? Status.OVERLOADED : Status.NOT_VOTING);
      return;
    }
    long callerDiskId = call.caller().getDiskId();
    Ring ring = context.currentRing.getRing();
    boolean isMember = ring != null && ring.findMember(callerDiskId) != null;
    var partitions = new BitSet();
    context.currentRing.getOwnSets().stream()
        .filter(set -> !isMember || set.findHome(callerDiskId) >= 0)
        .flatMap(set -> set.ranges().stream())
        .flatMapToInt(range -> IntStream.rangeClosed(range.first(), range.last()))
        .filter(partition -> context.store.getLastDeleteCommit(partition) > coveredCommit)
        .forEach(partitions::set);
    long commit = partitions.stream().mapToLong(context.store::getLastDeleteCommit).max().orElse(0);
    var reply = new ByteSink().putLong(commit).putBytes(partitions.toByteArray());
    // After a crash, another delete could get the number of a commit that was not durable.
    context.committer.runWhenDurable(commit, reply, () -> call.reply(reply.toBuffer()));
  }

  /**
   * Returns the byte limit of the fetch replies that a node requests or sends. A reply has up to
   * twice the limit, and the puller discards one that its commit buffer cannot take.
   */
  static int computeMaxFetchBytes(RecordStore store) {
    return Math.min(MAX_FETCH_BYTES, store.getCommitBufferBytes() / 8);
  }

  /**
   * The request is that of a {@link ChangeFetcher}. The reply has the number of intervals that were
   * completed, the position reached in the next one, the microseconds since the request's arrival,
   * and the records that the puller lacks.
   */
  public void handleFetchChanges(Call call, Frame frame) {
    waitingFetches.addItem(
        new WaitingFetch(
            call, frame.withBody(StepQueue.retainBody(frame)), context.scheduler.getNanos()));
  }

  private void answerFetches(List<WaitingFetch> batch) {
    List<WaitingFetch> fetches = new ArrayList<>();
    List<ChangeReply> replies = new ArrayList<>();
    for (WaitingFetch fetch : batch) {
      try {
        var reply = new ChangeReply(context.store, new ByteSource(fetch.frame().body()));
        if (reply.getIntervals().stream()
            .allMatch(it -> admit(fetch.call(), fetch.frame(), it.from(), it.to()))) {
          fetches.add(fetch);
          replies.add(reply);
        }
      } catch (ProtocolException e) {
        fetch.call().connection().close();
      }
    }
    context.store.scanChanges(replies);
    for (int index = 0; index < fetches.size(); index++) {
      sendChanges(fetches.get(index), replies.get(index));
    }
  }

  private void sendChanges(WaitingFetch fetch, ChangeReply reply) {
    BufferPool.recycle(fetch.frame().body());
    context.statistics.repairRecordsSent += reply.getRecordCount();
    context.statistics.repairRecordsScanned += reply.getScannedCount();
    ByteSink sink = reply.getSink();
    context.statistics.repairBytesSent += Frame.HEADER_BYTES + sink.getSize();
    // Encrypting takes as long as scanning, so it is a step too. It precedes those that add
    // replies.
    Runnable sendStep =
        () -> {
          reply.setSourceNanos(context.scheduler.getNanos() - fetch.arrivalNanos());
          fetch.call().reply(sink.toBuffer());
          fetch.call().connection().flush();
          sink.release();
        };
    context.committer.runWhenFlushed(sink, () -> context.steps.submitFirstStep(sendStep));
  }

  /** The request is that of a {@link StoredKeyFetcher}. */
  public void handleFetchStoredKeys(Call call, Frame frame) {
    context.steps.handleFrame(
        frame, it -> answerFetchStoredKeys(call, it), _ -> call.connection().close());
  }

  private void answerFetchStoredKeys(Call call, Frame frame) {
    var reply = new ByteSink().putInt(0).putLong(0);
    var source = new ByteSource(frame.body());
    var successors = new StoredKeyReply(context.store, source, reply);
    if (appendIntervals(call, frame, source, reply, successors)) {
      replyWhenFlushed(call, reply);
    }
    context.statistics.repairRecordsSent += successors.getRecordCount();
  }

  public void handleOfferValue(Call call, Frame frame) {
    ConflictWriter.handleOfferValue(context, call, frame);
  }

  /**
   * The request is an interval of the replica set. The reply is a durable commit. It does not rise
   * with commits of metadata alone, or idle homes would store each other's watermarks forever.
   */
  public void handleGetWatermark(Call call, Frame frame) {
    var source = new ByteSource(frame.body());
    if (admit(call, frame, source.getLong(), source.getLong())) {
      long byteCount = context.store.getAppliedBytes() + context.store.getCopiedBytes();
      if (byteCount != loggedRecordBytes) {
        loggedRecordBytes = byteCount;
        lastRecordCommit = context.store.getPendingCommit();
      }
      long commit =
          isDurable(lastRecordCommit) ? lastRecordCommit : context.store.getPublishedCommit();
      call.reply(new ByteSink().putLong(commit).toBuffer());
    }
  }

  /** Further records can join the open commit, and after a crash other ones get its number. */
  private boolean isDurable(long commit) {
    return commit <= context.store.getPublishedCommit();
  }

  static int readMaxBytes(RecordStore store, ByteSource request) {
    int requestedBytes = request.getInt();
    if (requestedBytes <= 0) {
      throw new ProtocolException("Invalid fetch request: maxBytes=" + requestedBytes);
    }
    return Math.min(requestedBytes, computeMaxFetchBytes(store));
  }

  static long computePosition(ByteBuffer buffer, int offset) {
    return Positions.compute(
        Records.computePartition(buffer, offset), Records.hashKey(buffer, offset));
  }

  /** Returns false if it has refused the request. */
  private boolean appendIntervals(
      Call call, Frame frame, ByteSource intervals, ByteSink reply, StoredKeyReply successors) {
    int completedCount = 0;
    for (; intervals.hasRemaining(); completedCount++) {
      long from = intervals.getLong();
      long to = intervals.getLong();
      if (!admit(call, frame, from, to)) {
        return false;
      }
      long end = successors.appendRecords(from, to);
      if (end < to) {
        reply.getBuffer().putLong(Integer.BYTES, end);
        break;
      }
    }
    reply.getBuffer().putInt(0, completedCount);
    return true;
  }

  /** Returns whether this node is a source for the interval; if not, it has replied. */
  private boolean admit(Call call, Frame frame, long from, long to) {
    Status status = epochFence.checkPulledInterval(frame, from, to);
    Ring ring = context.currentRing.getRing();
    if (status == Status.OK && ring != null) {
      ReplicaSet set = ring.getReplicaSet(Positions.getPartition(from));
      boolean isOldHome = ReplicaSet.isOldHome(set.findHome(context.getDiskId()));
      boolean isCopy = set.findHome(call.caller().getDiskId()) >= Ring.RACK_COUNT;
      boolean isSource =
          ring.getKind() == Ring.Kind.RECOVERY || (isOldHome && (!isCopy || isCopySource(set)));
      if (!voting.isVerified() || !isSource) {
        status = Status.NOT_VOTING;
      } else if (context.committer.isSaturated()) {
        status = Status.OVERLOADED;
      }
    }
    if (status != Status.OK) {
      call.reply(status);
    }
    return status == Status.OK;
  }

  /** Until its catch-up, a home may lack a write for which only a client has seen its vote. */
  private boolean isCopySource(ReplicaSet set) {
    return voting.isCaughtUp(set);
  }

  private void replyWhenFlushed(Call call, ByteSink reply) {
    context.statistics.repairBytesSent += Frame.HEADER_BYTES + reply.getSize();
    context.committer.runWhenFlushed(
        reply,
        () -> {
          call.reply(reply.toBuffer());
          reply.release();
        });
  }
}
