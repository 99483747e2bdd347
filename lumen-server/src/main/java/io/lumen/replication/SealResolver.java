package io.lumen.replication;

import io.lumen.network.LinkPool;
import io.lumen.peer.LogText;
import io.lumen.peer.NodeContext;
import io.lumen.peer.ResetRequest;
import io.lumen.peer.Seal;
import io.lumen.peer.Seal.Decision;
import io.lumen.peer.Seal.Proposal;
import io.lumen.peer.Seals;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.quorum.Coordinator;
import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.ListRound;
import io.lumen.quorum.Round;
import io.lumen.quorum.WriteRound;
import io.lumen.replication.SealAcceptor.Vote;
import io.lumen.ring.ReplicaSet;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the seals that a reset of release 0.3.0 has abandoned on this home, by completing its Paxos
 * instance among the key's homes. Dropping a seal instead could erase saved writes.
 *
 * <p>Invariant: a record of the next generation outranks all of this one, so it is written only
 * once a decision is chosen. A reset is proposed only if a sealed quorum holds nothing above the
 * version that its request names.
 */
public final class SealResolver {
  private static final Logger LOG = LoggerFactory.getLogger(SealResolver.class);

  private static final long ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long LINK_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final NodeContext context;
  private final LinkPool links;
  private final SealAcceptor acceptor;
  private final Coordinator coordinator;
  private final Set<ByteBuffer> activeKeys = new HashSet<>();

  /** The highest ballot that this node has used or seen, for any key. */
  private long highestBallot;

  public SealResolver(
      NodeContext context, LinkPool links, SealAcceptor acceptor, long maxQueuedBytes) {
    this.context = context;
    this.links = links;
    this.acceptor = acceptor;
    coordinator =
        new Coordinator(context.scheduler, context.pacer, context.statistics, maxQueuedBytes, true);
  }

  /** Completes or cancels each reset whose proposer has stopped. Call it periodically. */
  public void resolveAbandonedSeals(long nowNanos) {
    for (ResetRequest request : acceptor.findAbandonedRequests(nowNanos)) {
      if (checkRequest(request) == Status.OK) {
        new Attempt(request).prepare();
      }
    }
  }

  private Status checkRequest(ResetRequest request) {

    return activeKeys.contains(Seals.sliceKey(request.marker(), 0))
        ? Status.OVERLOADED
        : acceptor.checkHome(context.currentRing.getEpoch(), 0, request);
  }

  private static @Nullable Proposal findAcceptedProposal(SortedMap<Integer, Vote> votes) {
    return votes.values().stream()
        .map(vote -> Objects.requireNonNull(vote.seal()).proposal())
        .filter(Proposal::hasDecision)
        .max(Comparator.comparingLong(Proposal::ballot))
        .orElse(null);
  }

  private static boolean hasNewerVersion(ByteBuffer highest, ResetRequest request) {
    return KeyVersion.fromRecord(highest, 0).compareTo(request.expected()) > 0;
  }

  private static ByteBuffer findHighestRecord(SortedMap<Integer, Vote> votes) {
    ByteBuffer highest = votes.firstEntry().getValue().record();
    for (Map.Entry<Integer, Vote> entry : votes.entrySet()) {
      ConflictRule rule = ConflictRule.selectForVote(ReplicaSet.isOldHome(entry.getKey()));
      ByteBuffer record = entry.getValue().record();
      highest = rule.replacesRecord(record, 0, highest, 0) ? record : highest;
    }
    return highest;
  }

  /** One ballot. All its rounds have the homes and the fence of one ring. */
  private final class Attempt {
    private final ResetRequest request;

    private final HomeGroup homes;

    Attempt(ResetRequest request) {
      this.request = request;

      ReplicaSet set = context.currentRing.getReplicaSet(request.computePartition());
      set.homes().forEach(home -> links.openLink(home.diskId()));
      homes = new HomeGroup(context.scheduler, links, set, context.getDiskId(), context.pacer);
    }

    void prepare() {
      activeKeys.add(Seals.sliceKey(request.marker(), 0));
      observeBallot(context.seals.findSeal(request.marker(), 0));
      // Two homes with equal ballots would reject each other, and keep the key sealed for seconds.
      int homeCount = homes.getHomeCount();
      long ballot = (highestBallot / homeCount + 1) * homeCount + homes.getLocalIndex();
      highestBallot = ballot;
      collectVotes(
          new Proposal(ballot, Decision.NONE, request).encode(new ByteSink()),
          votes -> propose(ballot, votes));
    }

    private void propose(long ballot, SortedMap<Integer, Vote> promises) {
      ByteBuffer highest = findHighestRecord(promises);
      Proposal accepted = findAcceptedProposal(promises);
      Proposal proposal;
      if (accepted != null) {
        proposal = new Proposal(ballot, accepted.decision(), accepted.request());
      } else if (!hasNewerVersion(highest, request)) {
        proposal = new Proposal(ballot, Decision.RESET, request);
      } else {
        proposal = new Proposal(ballot, Decision.CANCEL, request);
      }
      ByteSink body = proposal.encode(new ByteSink());
      if (proposal.decision() == Decision.CANCEL) {
        Records.appendCopy(body, highest, 0);
      }
      collectVotes(
          body,
          _ ->
              writeRecord(
                  proposal.decision() == Decision.RESET
                      ? proposal.request().marker()
                      : moveToNextGeneration(highest, proposal.request())));
    }

    private ByteBuffer moveToNextGeneration(ByteBuffer record, ResetRequest cancelled) {
      LOG.info(
          "A reset was cancelled, because the key has a newer version: key={}, expected={}, stored={}",
          LogText.escapeKey(Records.copyKey(record, 0)),
          request.expected(),
          KeyVersion.fromRecord(record, 0));
      if (Records.getSequence(record, 0) == Records.ABSENT) {
        Records.setTombstone(record, 0, Records.ABSENT);
      }
      var moved = new ByteSink();
      Records.appendWithGeneration(moved, record, 0, Records.getGeneration(cancelled.marker(), 0));
      return moved.toBuffer();
    }

    /** Passes on the votes if a quorum grants the SEAL frame; otherwise it ends the attempt. */
    private void collectVotes(ByteSink body, Consumer<SortedMap<Integer, Vote>> onGranted) {
      int homeMask = coordinator.findWritableMask(homes);
      if (!homes.isQuorum(homeMask)) {
        finish();
        return;
      }
      SortedMap<Integer, Vote> votes = new TreeMap<>();
      var hasEnded = new AtomicBoolean();
      watchOmittedHomes(homeMask, hasEnded);
      coordinator.listKeys(
          homes,
          homeMask,
          FrameType.SEAL,
          body.toBuffer(),
          context.scheduler.getNanos() + ROUND_TIMEOUT_NANOS,
          new ListRound.ListListener() {
            @Override
            public void onList(int homeIndex, ByteBuffer reply) {
              Vote vote = Vote.decode(new ByteSource(reply));
              votes.put(homeIndex, vote);
              observeBallot(vote.seal());
            }

            @Override
            public void onEnd(Round.Result result) {
              if (hasEnded.getAndSet(true)) {
                return;
              }
              if (votes.values().stream().anyMatch(vote -> vote.seal() == null)) {
                writeRecord(findHighestRecord(votes)); // The generation has already ended.
              } else if (result == Round.Result.COMPLETE
                  && votes.values().stream().allMatch(Vote::isGranted)) {
                onGranted.accept(votes);
              } else {
                finish();
              }
            }

            @Override
            public void onForbidden(String reason) {}
          });
    }

    /**
     * Fails the attempt once a home outside {@code homeMask} is connected, so that the next one
     * asks it. The round may otherwise wait for a paused home, although a quorum is up.
     */
    private void watchOmittedHomes(int homeMask, AtomicBoolean hasEnded) {
      if (homeMask == homes.getAllMask() || hasEnded.get()) {
        return;
      }
      if ((coordinator.findWritableMask(homes) & ~homeMask) == 0) {
        context.scheduler.schedule(LINK_POLL_NANOS, () -> watchOmittedHomes(homeMask, hasEnded));
      } else {
        hasEnded.set(true);
        finish();
      }
    }

    private void observeBallot(@Nullable Seal seal) {
      highestBallot = Math.max(highestBallot, seal == null ? 0 : seal.promisedBallot());
    }

    private void writeRecord(ByteBuffer record) {
      var listener =
          new WriteRound.OutcomeListener() {

            @Override
            public void onAllSaved() {}

            @Override
            public void onOutcome(int index, Outcome outcome) {}

            @Override
            public void onEnd(Round.Result result) {
              finish();
            }

            @Override
            public void onForbidden(String reason) {}
          };
      long deadlineNanos = context.scheduler.getNanos() + ROUND_TIMEOUT_NANOS;
      if (!coordinator.writeBack(
          homes,
          homes.getReplicaSet().fence(),
          FrameType.WRITE_BACK,
          record,
          1,
          deadlineNanos,
          listener)) {
        finish();
      }
    }

    /** A seal that remains is abandoned again after its delay. */
    private void finish() {
      activeKeys.remove(Seals.sliceKey(request.marker(), 0));
    }
  }
}
