package io.lumen.routing;

import io.lumen.network.Scheduler;
import io.lumen.protocol.Outcome;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the mismatched records of one write to the {@link Restamper} as their replies arrive, and
 * then finishes them. They cannot wait for the end of the request, whose held records wait for
 * them.
 */
final class RestampQueue implements IntConsumer {
  private final Scheduler scheduler;
  private final Restamper restamper;
  private final Dispatcher dispatcher;
  private final Request.Write request;
  private @Nullable BitSet waitingIndexes;

  RestampQueue(
      Scheduler scheduler, Restamper restamper, Dispatcher dispatcher, Request.Write request) {
    this.dispatcher = dispatcher;
    this.scheduler = scheduler;
    this.restamper = restamper;
    this.request = request;
  }

  @Override
  public void accept(int index) {
    if (waitingIndexes == null) {
      waitingIndexes = new BitSet();
      scheduler.execute(this::restampWaitingRecords);
    }
    waitingIndexes.set(index);
  }

  /** Each replica set has its own part, so that a stalled one delays no other. */
  private void restampWaitingRecords() {
    Map<Integer, BitSet> indexesBySet = new TreeMap<>();
    for (int index : Objects.requireNonNull(waitingIndexes).stream().toArray()) {
      int setIndex = dispatcher.getSetIndex(request.getRecords(), index);
      indexesBySet.computeIfAbsent(setIndex, unused -> new BitSet()).set(index);
    }
    waitingIndexes = null;
    indexesBySet.values().forEach(indexes -> restampPart(indexes.stream().toArray()));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage only schedules a task.
  private void restampPart(int[] indexes) {
    var part =
        new Request.Write(
            request.getRecords().copyRecords(indexes),
            new Outcome[indexes.length],
            request.origin,
            request.startNanos,
            request.deadlineNanos - request.startNanos);
    part.copyArrival(request);
    for (int index = 0; index < indexes.length; index++) {
      part.finishMismatch(index);
    }
    restamper
        .restampRecords(part)
        .whenComplete((unused, failure) -> scheduler.execute(() -> finishRecords(indexes, part)));
  }

  private void finishRecords(int[] indexes, Request.Write part) {
    for (int index = 0; index < indexes.length; index++) {
      request.setGeneration(indexes[index], part.getGeneration(index));
      request.finishRecord(indexes[index], part.getOutcomes()[index]);
    }
  }
}
