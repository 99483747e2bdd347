package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * Lets the writes that wait for a few slow replica sets give up their answered records. Otherwise a
 * set with 1% of the keys would hold the memory of every mixed batch, and so block the other sets.
 */
final class RequestShrinker {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** The oldest first, each with the listener that takes its new size. */
  private final Map<Request, IntConsumer> requests = new LinkedHashMap<>();

  private final Scheduler scheduler;
  private final Backlog backlog;
  private boolean isScheduled;

  RequestShrinker(Scheduler scheduler, Backlog backlog) {
    this.scheduler = scheduler;
    this.backlog = backlog;
  }

  void addRequest(Request request, IntConsumer listener) {
    requests.put(request, listener);
    schedulePass();
  }

  void removeRequest(Request request) {
    requests.remove(request);
  }

  private void schedulePass() {
    if (!isScheduled && !requests.isEmpty()) {
      isScheduled = true;
      scheduler.schedule(PERIOD_NANOS, this::shrinkRequests);
    }
  }

  private void shrinkRequests() {
    long nowNanos = scheduler.getNanos();
    for (Map.Entry<Request, IntConsumer> entry : requests.entrySet()) {
      Request request = entry.getKey();
      long previousBytes = request.getRetainedBytes();
      if (nowNanos - request.startNanos < PERIOD_NANOS) {
        break;
      } else if (request.tryShrink()) {
        backlog.addPendingBytes(request.getRetainedBytes() - previousBytes);
        entry.getValue().accept(request.getRetainedBytes());
      }
    }
    isScheduled = false;
    schedulePass();
  }
}
