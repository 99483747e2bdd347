package io.lumen.client;

import io.lumen.outage.SilenceEvents;
import io.lumen.outage.SilentSet;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Checks the silent keys whenever its consumer has taken all events. Not thread-safe. */
final class SilenceWatch implements SilenceEvents.Listener {
  private final RequestSubmitter submitter;
  private final SilentSet set;
  private final SilenceEvents events;
  private final ArrayDeque<SilenceEvent> pendingEvents = new ArrayDeque<>();
  private final CountDownLatch closed = new CountDownLatch(1);
  private long nextRefreshNanos = System.nanoTime();
  private boolean isRoundEnded = true;

  SilenceWatch(RequestSubmitter submitter, SilenceFilter filter, Collection<byte[]> silentKeys) {
    this.submitter = submitter;
    set = new SilentSet(filter, Long.MAX_VALUE);
    events = new SilenceEvents(set, silentKeys);
  }

  /** The stream ends when it is closed, from any thread, or when its thread is interrupted. */
  Stream<SilenceEvent> streamEvents() {
    return Stream.generate(this::takeEvent)
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .onClose(closed::countDown);
  }

  private Optional<SilenceEvent> takeEvent() {
    while (pendingEvents.isEmpty()) {
      if (isRoundEnded && !waitForRefreshTime()) {
        return Optional.empty();
      }
      try {
        advanceRound();
      } catch (LumenException e) {
        // The client has no ring, or is overloaded.
        isRoundEnded = true;
        onUnknown(PartitionRange.ALL);
      }
    }
    if (pendingEvents.element() instanceof SilenceEvent.Unknown) {
      submitter.checkConnection();
    }
    return Optional.of(pendingEvents.remove());
  }

  private void advanceRound() {
    if (isRoundEnded) {
      nextRefreshNanos = System.nanoTime() + SilentSet.REFRESH_INTERVAL.toNanos();
      ClientEventLoop.await(() -> submitter.submitQuery(set::refresh));
    }
    isRoundEnded =
        ClientEventLoop.await(() -> submitter.submitQuery(router -> events.runStep(router, this)));
  }

  private boolean waitForRefreshTime() {
    try {
      return !closed.await(nextRefreshNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public void onSilent(RecordList versions, int index) {
    pendingEvents.add(
        new SilenceEvent.Silent(
            versions.getKey(index),
            versions.getVersion(index),
            Instant.ofEpochSecond(versions.getReceiveTime(index))));
  }

  @Override
  public void onReturned(RecordList versions, int index) {
    pendingEvents.add(
        new SilenceEvent.Returned(
            versions.getKey(index),
            versions.getVersion(index),
            Instant.ofEpochSecond(versions.getReceiveTime(index))));
  }

  @Override
  public void onRemoved(RecordList versions, int index) {
    pendingEvents.add(new SilenceEvent.Removed(versions.getKey(index)));
  }

  @Override
  public void onUnknown(PartitionRange partitions) {
    pendingEvents.add(new SilenceEvent.Unknown(partitions));
  }
}
