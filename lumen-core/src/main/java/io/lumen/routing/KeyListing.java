package io.lumen.routing;

import io.lumen.client.LumenException;
import io.lumen.network.Link;
import io.lumen.network.ReplyHandler;
import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Status;
import io.lumen.quorum.ListRound;
import io.lumen.quorum.Round;
import io.lumen.ring.PartitionRange;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the replies of a quorum of homes to an {@link IntervalQuery}. */
final class KeyListing extends Operation {

  /** A query and where its result goes. */
  record Query<C extends IntervalQuery.Collector>(
      IntervalQuery<C> request, long deadlineNanos, CompletableFuture<C> result) {
    long from() {
      return request.from();
    }
  }

  private final Query<?> query;
  private final Scheduler scheduler;
  private final Consumer<Query<?>> resubmitter;

  KeyListing(
      Query<?> query,
      Destination destination,
      Listener listener,
      Scheduler scheduler,
      Consumer<Query<?>> resubmitter) {
    super(
        OperationKind.LISTING, destination, listener, scheduler.getNanos(), query.deadlineNanos());
    this.query = query;
    this.scheduler = scheduler;
    this.resubmitter = resubmitter;
  }

  static void checkScanArguments(long cursor, PartitionRange partitions, int count) {
    if (partitions.first() < 0
        || partitions.getSize() < 1
        || partitions.last() >= Partitions.COUNT) {
      throw new IllegalArgumentException(
          "partitions must satisfy 0 <= first <= last <= %d, but first=%d, last=%d"
              .formatted(Partitions.COUNT - 1, partitions.first(), partitions.last()));
    }
    if (cursor != 0
        && (cursor < partitions.getStartPosition() || cursor >= partitions.getEndPosition())) {
      throw new IllegalArgumentException(
          "cursor %d does not belong to partitions %d to %d"
              .formatted(cursor, partitions.first(), partitions.last()));
    }
    if (count < 1) {
      throw new IllegalArgumentException("count must be positive, but is " + count);
    }
  }

  @Override
  int getRecordCount() {
    return 0;
  }

  @Override
  int getByteCount() {
    return query.request().replyBytes();
  }

  @Override
  Attempt sendAttempt(Route route, int homeMask, long nowNanos) {
    int partition = Positions.getPartition(query.from());
    PartitionRange range =
        destination.homes().getReplicaSet().ranges().stream()
            .filter(it -> it.last() >= partition)
            .findFirst()
            .orElseThrow();
    IntervalQuery<?> request = query.request();
    long end = Math.min(request.to(), range.getEndPosition());
    var attempt = new ListAttempt<>(route, nowNanos, query, end);
    var sink = new ByteSink();
    if (!route.isDirect()) {
      sink.putByte(request.type().ordinal());
    }
    ByteBuffer body =
        sink.putLong(request.from()).putLong(end).put(request.parameters().duplicate()).toBuffer();
    if (route instanceof Route.Forwarded forwarded) {
      forward(forwarded.homeIndex(), body, attempt);
    } else {
      int reducedMask = homeMask & ~request.skippedHomeMask();
      int askedMask =
          !isResend() && destination.homes().isQuorum(reducedMask) ? reducedMask : homeMask;
      attempt.round =
          destination
              .coordinator()
              .listKeys(
                  destination.homes(),
                  askedMask,
                  request.type(),
                  body,
                  getDeadlineNanos(),
                  attempt);
    }
    return attempt;
  }

  @Override
  void failRemainder(Outcome outcome) {
    scheduler.execute(() -> query.result().completeExceptionally(new LumenException(outcome)));
  }

  @Override
  void resubmitRemainder(Request.Sink sink) {
    transitionTo(OperationState.DONE);
    resubmitter.accept(query);
  }

  private final class ListAttempt<C extends IntervalQuery.Collector> extends Attempt
      implements ListRound.ListListener, ReplyHandler {
    private final CompletableFuture<C> result;
    private final C collector;

    ListAttempt(Route route, long sendNanos, Query<C> query, long end) {
      super(route, sendNanos);
      result = query.result();
      collector = query.request().collectorFactory().apply(end);
    }

    @Override
    public void onPartialReply(Frame reply, long nowNanos) {
      collectReply(reply.body());
    }

    @Override
    public void onReply(Link link, @Nullable Frame reply) {
      Status status = reply == null ? Status.UNAVAILABLE : reply.status();
      onEnd(
          switch (status) {
            case OK -> Round.Result.COMPLETE;
            case OVERLOADED -> Round.Result.OVERLOADED;
            default -> Round.Result.REJECTED;
          });
    }

    @Override
    public void onList(int homeIndex, ByteBuffer reply) {
      collectReply(reply);
    }

    private void collectReply(ByteBuffer reply) {
      var source = new ByteSource(reply);
      long listEnd = source.getLong();
      Positions.checkInterval(query.from(), listEnd);
      collector.addReply(listEnd, source);
    }

    @Override
    public void onEnd(Round.Result roundResult) {
      if (roundResult == Round.Result.COMPLETE && !isDone()) {
        transitionTo(OperationState.DONE);
        scheduler.execute(() -> result.complete(collector));
      }
      super.onEnd(roundResult);
    }
  }
}
