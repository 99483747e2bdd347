package io.lumen.topology;

import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;

/**
 * The acceptor of single-decree Paxos for the epoch after this node's ring.
 *
 * <p>Invariant: only a verified disk answers, and only after its state is durable. It promises each
 * ballot at most once, so two proposers cannot both win one ballot, even across their restarts.
 */
public final class Acceptor {
  private static final String METADATA_KEY = "paxos";

  private final NodeContext context;
  private final VotingState voting;

  public Acceptor(NodeContext context, VotingState voting) {
    this.context = context;
    this.voting = voting;
  }

  /**
   * Handles PREPARE and ACCEPT, whose body is the epoch, the ballot and, for ACCEPT, the ring. The
   * reply is whether the request was granted, and the state.
   */
  public void handle(Call call, Frame frame) {
    var source = new ByteSource(frame.body());
    int epoch = source.getInt();
    long ballot = source.getLong();
    byte[] stored = context.store.getMetadata(METADATA_KEY);
    AcceptorState state = stored == null ? null : AcceptorState.decode(new ByteSource(stored));
    if (epoch != context.currentRing.getEpoch() + 1 || (state != null && state.epoch() > epoch)) {
      call.reply(
          epoch > context.currentRing.getEpoch() ? Status.UNKNOWN_EPOCH : Status.STALE_EPOCH);
      return;
    }
    if (!voting.isVerified() || context.committer.isSaturated()) {
      call.reply(Status.NOT_VOTING);
      return;
    }
    if (state == null || state.epoch() < epoch) {
      state = AcceptorState.createEmpty(epoch);
    }
    boolean isPrepare = frame.type() == FrameType.PREPARE;
    boolean isGranted =
        isPrepare ? ballot > state.promisedBallot() : ballot >= state.promisedBallot();
    if (isGranted) {
      state =
          isPrepare
              ? new AcceptorState(epoch, ballot, state.acceptedBallot(), state.acceptedRing())
              : new AcceptorState(epoch, ballot, ballot, source.getBytes());
      context.store.putMetadata(METADATA_KEY, state.encode(new ByteSink()).toArray());
    }
    AcceptorState reported =
        isPrepare && isGranted
            ? state
            : new AcceptorState(epoch, state.promisedBallot(), 0, new byte[0]);
    ByteSink reply = reported.encode(new ByteSink().putBoolean(isGranted));
    context.committer.runWhenFlushed(reply, () -> call.reply(reply.toBuffer()));
  }
}
