package io.lumen.repair;

import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Exchanges the queued intervals of a {@link Pull} for the records that this node lacks. */
abstract class Fetcher {
  final ArrayDeque<Interval> queuedIntervals;
  final RecordReceiver receiver;

  Fetcher(RecordReceiver receiver, ArrayDeque<Interval> queuedIntervals) {
    this.receiver = receiver;
    this.queuedIntervals = queuedIntervals;
  }

  /** {@code maxBytes} limits the cost of the request and of its reply. */
  abstract Exchange createExchange(int maxBytes);

  /** Returns the record count up to which a part of a partition is not subdivided. */
  abstract int getLeafRecordCount();

  /** Drops the first queued position, whose skipped records the source would send again. */
  void skipFirstPosition() {
    Interval first = queuedIntervals.removeFirst();
    if (first.countPositions() > 1) {
      queuedIntervals.addFirst(new Interval(first.from() + 1, first.to()));
    }
  }

  /**
   * Removes and returns the first intervals, up to the end of a partition that they start within.
   */
  List<Interval> removeRestOfPartition() {
    List<Interval> removed = new ArrayList<>();
    if (!queuedIntervals.isEmpty()) {
      long from = queuedIntervals.getFirst().from();
      long end = Positions.getStart(Positions.getPartition(Math.max(0, from - 1)) + 1);
      while (!queuedIntervals.isEmpty()
          && queuedIntervals.getFirst().from() >= from
          && queuedIntervals.getFirst().from() < end) {
        removed.add(removePrefix(queuedIntervals, Math.min(end, queuedIntervals.getFirst().to())));
      }
    }
    return removed;
  }

  /** Removes and returns the part of the first interval before {@code end}. */
  static Interval removePrefix(ArrayDeque<Interval> queue, long end) {
    Interval first = queue.removeFirst();
    if (end < first.to()) {
      queue.addFirst(new Interval(end, first.to()));
    }
    return new Interval(first.from(), end);
  }

  /**
   * The start of a reply.
   *
   * @param reachedPosition where the source stopped in the first incomplete interval, if any
   */
  record Progress(int completedCount, long reachedPosition) {}

  abstract class FetchExchange implements Exchange {
    final List<Interval> intervals = new ArrayList<>();
    final FetchedRecords fetched = new FetchedRecords();
    final int maxBytes;

    FetchExchange(int maxBytes) {
      this.maxBytes = maxBytes;
    }

    @Override
    public List<Interval> getIntervals() {
      return intervals;
    }

    Progress readProgress(ByteSource reply) {
      var progress = new Progress(reply.getInt(), reply.getLong());
      if (progress.completedCount() < 0 || progress.completedCount() > intervals.size()) {
        throw new ProtocolException(
            "Invalid fetch reply: completedCount=" + progress.completedCount());
      }
      return progress;
    }

    /** Returns whether the reply has ended within the position at which it began. */
    boolean isWithinOnePosition(Progress progress) {
      return progress.completedCount() == 0
          && progress.reachedPosition() == intervals.getFirst().from();
    }

    /** Stores {@code records}, and then queues what the source has not reached. */
    void storeRecords(ByteBuffer records, Progress progress, Consumer<Boolean> completion) {
      fetched.records = records;
      receiver.storeRecords(
          fetched,
          maxBytes,
          hasSucceeded -> {
            if (hasSucceeded) {
              requeueRemainder(progress);
            }
            completion.accept(hasSucceeded);
          });
    }

    void requeueRemainder(Progress progress) {
      for (int index = intervals.size() - 1; index >= progress.completedCount(); index--) {
        Interval interval = intervals.get(index);
        long from =
            index == progress.completedCount() ? progress.reachedPosition() : interval.from();
        Positions.checkInterval(from, interval.to());
        queuedIntervals.addFirst(new Interval(from, interval.to()));
      }
    }
  }
}
