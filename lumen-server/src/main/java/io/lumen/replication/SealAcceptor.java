package io.lumen.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.peer.Call;
import io.lumen.peer.EpochFence;
import io.lumen.peer.NodeContext;
import io.lumen.peer.ResetRequest;
import io.lumen.peer.Seal;
import io.lumen.peer.Seal.Decision;
import io.lumen.peer.Seal.Proposal;
import io.lumen.peer.Seals;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.quorum.ReadRound;
import io.lumen.storage.Admission;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Answers both Paxos phases of a reset as one home, and finds the seals whose proposer has stopped.
 *
 * <p>Invariant: a reply with status OK has passed the epoch fence, and what it reports is durable.
 * A home that has left a generation grants nothing in it, so it may forget that seal.
 */
public final class SealAcceptor {
  /** A seal is abandoned after this time with no proposal, plus a random half of it. */
  private static final long ABANDON_DELAY_NANOS = SECONDS.toNanos(2);

  /**
   * The body of a reply.
   *
   * @param record the home's record of the key, at offset 0
   * @param seal null if {@code record} has a later generation than the proposal
   */
  record Vote(boolean isGranted, ByteBuffer record, @Nullable Seal seal) {
    static Vote decode(ByteSource source) {
      boolean isGranted = source.getBoolean();
      ByteBuffer record = new ByteSink().put(source.getSlice(source.getInt())).toBuffer();
      ReadRound.checkRecords(record, 1);
      return new Vote(isGranted, record, source.hasRemaining() ? Seal.decode(source) : null);
    }

    ByteBuffer encode() {
      ByteSink sink = new ByteSink().putBoolean(isGranted).putInt(record.remaining()).put(record);
      return (seal == null ? sink : seal.encode(sink)).toBuffer();
    }
  }

  private final NodeContext context;
  private final VotingState voting;
  private final EpochFence epochFence;
  private final RandomGenerator random;

  /** Until when each key's proposer is presumed alive. A seal of an earlier run has no entry. */
  private final Map<ByteBuffer, Long> abandonNanosByKey = new HashMap<>();

  /** The replies that wait for a commit. A slow disk must not make their proposers look dead. */
  private final Map<ByteBuffer, Integer> unsentCountsByKey = new HashMap<>();

  public SealAcceptor(NodeContext context, VotingState voting, EpochFence epochFence) {
    this.context = context;
    this.voting = voting;
    this.epochFence = epochFence;
    random = new SplittableRandom(context.runId);
  }

  public void handleSeal(Call call, Frame frame) {
    var source = new ByteSource(frame.body());
    Proposal proposal = Proposal.decode(source);
    ResetRequest request = proposal.request();
    Status status = checkHome(frame.epoch(), frame.requiredEpoch(), request);
    if (status != Status.OK) {
      call.replyPaced(status);
      return;
    }
    Seal seal = context.seals.findSeal(request.marker(), 0);
    if (seal != null && seal.getRequest().getGeneration() > request.getGeneration()) {
      // A quorum has left the proposal's generation, and reports that.
      call.replyPaced(Status.OVERLOADED);
      return;
    }
    if (proposal.decision() == Decision.CANCEL && !tryStoreSequence(request, source)) {
      call.replyPaced(Status.OVERLOADED);
      return;
    }
    ByteBuffer reply = castVote(proposal, seal).encode();
    ByteBuffer key = Seals.sliceKey(request.marker(), 0);
    unsentCountsByKey.merge(key, 1, Integer::sum);
    context.committer.runWhenFlushed(
        reply.remaining(),
        () -> {
          unsentCountsByKey.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
          long delayNanos = ABANDON_DELAY_NANOS + random.nextLong(ABANDON_DELAY_NANOS / 2);
          abandonNanosByKey.put(key, context.scheduler.getNanos() + delayNanos);
          call.replyPaced(Status.OK, reply);
        });
  }

  /** Returns OK if this node is a voting home of the request's key, with capacity to answer. */
  Status checkHome(int senderEpoch, int requiredEpoch, ResetRequest request) {
    int partition = request.computePartition();
    Status status = epochFence.checkPartition(senderEpoch, requiredEpoch, partition);
    if (status != Status.OK) {
      return status;
    } else if (!voting.tryVote(context.currentRing.getReplicaSet(partition))) {
      return Status.NOT_VOTING;
    }
    return context.committer.isSaturated() ? Status.OVERLOADED : Status.OK;
  }

  /**
   * Stores the record in {@code source} unless this home has a sequence of the request's
   * generation, and returns false if there is no capacity. A proposer that adopts the cancellation
   * from this home so has a record to move. Otherwise it would write a marker, which callers take
   * for a completed reset, and which the record that an earlier proposer moved outranks.
   */
  private boolean tryStoreSequence(ResetRequest request, ByteSource source) {
    KeyVersion stored = KeyVersion.fromRecord(context.seals.copyStoredRecord(request.marker()), 0);
    if (stored.compareTo(new KeyVersion(request.getGeneration(), Records.ABSENT, false)) > 0) {
      return true;
    }
    ByteBuffer record = new ByteSink().put(source.getRecord()).toBuffer();
    var batch = new RecordBatch();
    batch.wrapPrefix(record, 0, record.limit(), 0);
    var results = new WriteResult[1];
    context.store.admit(batch, Admission.Purpose.RECOVERY);
    context.store.writeAdmitted(batch, false, results);
    return results[0] != WriteResult.REFUSED;
  }

  private Vote castVote(Proposal proposal, @Nullable Seal seal) {
    ResetRequest request = proposal.request();
    ByteBuffer record = context.seals.copyStoredRecord(request.marker());
    KeyVersion stored = KeyVersion.fromRecord(record, 0);
    if (stored.generation() > request.getGeneration()) {
      return new Vote(false, record, null);
    }
    Seal next;
    if (seal == null || seal.getRequest().getGeneration() < request.getGeneration()) {
      next = new Seal(proposal.ballot(), proposal, stored);
    } else if (seal.permits(proposal)) {
      next = seal.applyProposal(proposal);
    } else {
      return new Vote(false, record, seal);
    }
    context.seals.putSeal(next);
    return new Vote(true, record, next);
  }

  /** Returns the request of each seal that no proposer has used for a while. */
  List<ResetRequest> findAbandonedRequests(long nowNanos) {
    abandonNanosByKey.values().removeIf(abandonNanos -> nowNanos - abandonNanos >= 0);
    return context.seals.listSeals().stream()
        .map(Seal::getRequest)
        .filter(request -> !isInUse(Seals.sliceKey(request.marker(), 0)))
        .filter(request -> context.seals.findSeal(request.marker(), 0) != null)
        .toList();
  }

  private boolean isInUse(ByteBuffer key) {
    return abandonNanosByKey.containsKey(key) || unsentCountsByKey.containsKey(key);
  }
}
