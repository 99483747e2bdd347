package io.lumen.routing;

import io.lumen.client.LumenException;
import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.SilenceFilter;
import io.lumen.quorum.ListRound;
import io.lumen.quorum.Round;
import io.lumen.ring.PartitionRange;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Unites the keys that a quorum of homes lists at the start of an interval. */
final class KeyListing extends Operation {
  /** A key list is at most this large in the usual case. */
  private static final int TYPICAL_ENTRY_BYTES = 64;

  /**
   * About {@code count} keys of the positions {@code [from, to)}, and where they go.
   *
   * @param filter null to list every key
   * @param isExport whether the homes' audit logs show an export instead of a scan
   * @param isStart whether it begins a scan, which the homes' audit logs always show
   */
  record Query(
      long from,
      long to,
      int count,
      @Nullable SilenceFilter filter,
      boolean isExport,
      boolean isStart,
      long deadlineNanos,
      CompletableFuture<KeyUnion> result) {}

  private final Query query;
  private final Scheduler scheduler;
  private final Consumer<Query> resubmitter;

  KeyListing(
      Query query,
      Destination destination,
      Listener listener,
      Scheduler scheduler,
      Consumer<Query> resubmitter) {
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
    return query.count() * TYPICAL_ENTRY_BYTES;
  }

  @Override
  Attempt sendAttempt(int route, int homeMask, long nowNanos) {
    int partition = Positions.getPartition(query.from());
    PartitionRange range =
        destination.homes().getReplicaSet().ranges().stream()
            .filter(it -> it.last() >= partition)
            .findFirst()
            .orElseThrow();
    long end = Math.min(query.to(), range.getEndPosition());
    var attempt = new ListAttempt(nowNanos, new KeyUnion(end));
    ByteSink sink = new ByteSink().putLong(query.from()).putLong(end).putInt(query.count());
    SilenceFilter filter = query.filter();
    FrameType type = filter == null ? FrameType.LIST_VERSIONS : FrameType.LIST_SILENT;
    if (filter != null) {
      filter.encode(sink);
    }
    if (query.isExport() || query.isStart()) {
      // A home of release 0.3.0 ignores them.
      sink.putBoolean(query.isExport()).putBoolean(query.isStart());
    }
    ByteBuffer body = sink.toBuffer();
    attempt.round =
        destination
            .coordinator()
            .listKeys(destination.homes(), homeMask, type, body, getDeadlineNanos(), attempt);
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

  private final class ListAttempt extends Attempt implements ListRound.ListListener {
    private final KeyUnion union;

    ListAttempt(long sendNanos, KeyUnion union) {
      super(DIRECT, sendNanos);
      this.union = union;
    }

    @Override
    public void onList(int homeIndex, ByteBuffer reply) {
      var source = new ByteSource(reply);
      long listEnd = source.getLong();
      Positions.checkInterval(query.from(), listEnd);
      if (query.filter() != null) {
        union.addCutoff(source.getLong());
      }
      union.addList(source.getRemainder(), listEnd);
    }

    @Override
    public void onEnd(Round.Result result) {
      if (result == Round.Result.COMPLETE && !isDone()) {
        transitionTo(OperationState.DONE);
        scheduler.execute(() -> query.result().complete(union));
      }
      super.onEnd(result);
    }
  }
}
