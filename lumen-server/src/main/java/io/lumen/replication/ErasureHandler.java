package io.lumen.replication;

import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Status;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** Answers REQUEST_ERASURE as one home, which treats it as a delete in each of its partitions. */
public record ErasureHandler(NodeContext context, VotingState voting) {
  public void handleRequestErasure(Call call) {
    if (!voting.isVerified() || context.committer.isSaturated()) {
      call.reply(voting.isVerified() ? Status.OVERLOADED : Status.NOT_VOTING);
      return;
    }
    context.currentRing.getOwnSets().stream()
        .flatMap(set -> set.ranges().stream())
        .flatMapToInt(range -> IntStream.rangeClosed(range.first(), range.last()))
        .forEach(context.store::recordDelete);
    ByteBuffer reply = new ByteSink().putInt(context.currentRing.getEpoch()).toBuffer();
    context.committer.runWhenFlushed(reply.remaining(), () -> call.reply(reply));
  }
}
