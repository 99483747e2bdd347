package io.lumen.topology;

import io.lumen.network.Link;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The proposer of single-decree Paxos for the epoch after this node's ring. It makes one attempt
 * for each call; the ring that is chosen may be another proposer's.
 */
final class Proposer {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long TIMEOUT_NANOS_PER_ACCEPTOR = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The longest timeout exceeds the request timeouts of both phases. */
  private static final int MAX_DOUBLING_COUNT = 4;

  private final NodeContext context;
  private final PeerLinks links;
  private final RingLearner learner;
  private final RandomGenerator random;
  private @Nullable Phase phase;
  private long highestBallot;
  private long busyUntilNanos;
  private long attemptStartNanos;

  /** The acceptors that have not answered the latest phase. */
  private Set<Member> pendingAcceptors = Set.of();

  private List<Member> silentAcceptors = List.of();

  /** The attempts for this epoch that were unfinished at their timeout. Each doubles the next. */
  private int expiredAttemptCount;

  Proposer(NodeContext context, PeerLinks links, RingLearner learner, RandomGenerator random) {
    this.context = context;
    this.links = links;
    this.learner = learner;
    this.random = random;
    busyUntilNanos = context.scheduler.getNanos();
  }

  /** Returns whether an attempt is in progress, or the backoff after a failed one. */
  boolean isBusy() {
    return context.scheduler.getNanos() - busyUntilNanos < 0;
  }

  /** Returns the acceptors whose answers the previous attempt for this epoch lacked. */
  List<Member> getSilentAcceptors() {
    return silentAcceptors;
  }

  void onRingChanged() {
    pendingAcceptors = Set.of();
    silentAcceptors = List.of();
    expiredAttemptCount = 0;
    phase = null;
    busyUntilNanos = context.scheduler.getNanos();
  }

  void proposeRing(Ring current, Ring next) {
    List<Member> acceptors = current.getAcceptors();
    silentAcceptors = acceptors.stream().filter(pendingAcceptors::contains).toList();
    attemptStartNanos = context.scheduler.getNanos();
    expiredAttemptCount += phase == null ? 0 : 1;
    busyUntilNanos =
        attemptStartNanos
            + (MIN_TIMEOUT_NANOS << Math.min(expiredAttemptCount, MAX_DOUBLING_COUNT))
            + acceptors.size() * TIMEOUT_NANOS_PER_ACCEPTOR;
    new Phase(
            FrameType.PREPARE, acceptors, next.getEpoch(), ++highestBallot, RingCodec.encode(next))
        .start();
  }

  /** One round of requests to all acceptors, each of which answers at most once. */
  private final class Phase {
    final FrameType type;
    final List<Member> acceptors;
    final int epoch;
    final long ballot;
    byte[] ring;
    long ringBallot;
    final Set<Member> granted = new HashSet<>();
    final Set<Member> failed = new HashSet<>();
    final Set<Member> pending = new HashSet<>();

    Phase(FrameType type, List<Member> acceptors, int epoch, long ballot, byte[] ring) {
      this.type = type;
      this.acceptors = acceptors;
      this.epoch = epoch;
      this.ballot = ballot;
      this.ring = ring;
    }

    void start() {
      phase = this;
      pending.addAll(acceptors);
      pendingAcceptors = pending;
      var request = new ByteSink().putInt(epoch).putLong(ballot);
      ByteBuffer body = (type == FrameType.ACCEPT ? request.putBytes(ring) : request).toBuffer();
      for (Member acceptor : acceptors) {
        links.call(acceptor.diskId(), type, body, (link, reply) -> handleReply(acceptor, reply));
      }
    }

    void handleReply(Member acceptor, @Nullable Frame reply) {
      if (reply != null && reply.status() == Status.OK) {
        pending.remove(acceptor);
      }
      if (phase != this) {
        return;
      }
      if (reply != null
          && reply.status() == Status.OK
          && mergeState(new ByteSource(reply.body()))) {
        granted.add(acceptor);
        if (PaxosQuorum.isQuorum(acceptors, granted::contains)) {
          completePhase();
        }
        return;
      }
      failed.add(acceptor);
      if (!PaxosQuorum.isQuorum(acceptors, it -> !failed.contains(it))
          || (reply != null && highestBallot > ballot)) {
        phase = null;
        long nowNanos = context.scheduler.getNanos();
        // A competitor's phases are as slow as those of this attempt.
        long attemptNanos = Math.min(nowNanos - attemptStartNanos, Link.REQUEST_TIMEOUT_NANOS);
        long competitorNanos = highestBallot > ballot ? 2 * attemptNanos : 0;
        busyUntilNanos = nowNanos + random.nextLong(MAX_BACKOFF_NANOS + competitorNanos);
      }
    }

    /** Returns whether the request was granted. */
    boolean mergeState(ByteSource source) {
      boolean isGranted = source.getBoolean();
      AcceptorState state = AcceptorState.decode(source);
      // A refusal of this very ballot means that a competitor holds it.
      highestBallot = Math.max(highestBallot, state.promisedBallot() + (isGranted ? 0 : 1));
      if (state.acceptedBallot() > ringBallot) {
        ringBallot = state.acceptedBallot();
        ring = state.acceptedRing();
      }
      return isGranted;
    }

    void completePhase() {
      phase = null;
      if (type == FrameType.PREPARE) {
        new Phase(FrameType.ACCEPT, acceptors, epoch, ballot, ring).start();
      } else {
        learner.announceRing(RingCodec.decode(new ByteSource(ring)));
      }
    }
  }
}
