package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.client.RecordList;
import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.ResetRequest;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has one home of a key after another propose a reset, until one reports the decision. Every reset
 * and restore raises a generation through this class. See docs/clients/versions.md.
 *
 * <p>Invariant: a request names only a version that a home held before the caller got its answer.
 * So however late it runs, it erases no write that began after that answer.
 */
final class GenerationChanger {
  /** Further resets wait here, so that a burst does not overload the homes with retries. */
  private static final int MAX_ACTIVE_COUNT = 128;

  /** The next home is asked after this time, which then doubles. */
  private static final long FIRST_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(500);

  private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(5);
  private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** What happens if the key has moved on to a higher version of the same generation. */
  enum OnNewerVersion {
    /** The reset is cancelled. */
    CANCEL,
    /** As {@link #CANCEL}, for a {@linkplain ResetRequest#isRestore restore}. */
    CANCEL_RESTORE,
    /** The reset replaces that version instead. The key is sealed, so it moves no further. */
    REPLACE
  }

  private final RouterEnvironment environment;
  private final Scheduler scheduler;
  private final Set<Change> waitingChanges = new LinkedHashSet<>();
  private int activeCount;

  GenerationChanger(RouterEnvironment environment) {
    this.environment = environment;
    scheduler = environment.scheduler();
  }

  /**
   * Replaces the version {@code current}, which a complete read has returned, with the one reset
   * marker in {@code marker}. The outcome is CONFLICT if the key has entered a later generation
   * with a version that does not show a reset. The caller has checked {@link Versions#SEAL_LEVEL}.
   */
  CompletableFuture<Outcome> replaceWithMarker(
      KeyVersion current, RecordList marker, OnNewerVersion policy, long deadlineNanos) {
    var request =
        new ResetRequest(current, marker.getBuffer(), policy == OnNewerVersion.CANCEL_RESTORE);
    var change = new Change(request, policy, deadlineNanos);
    waitingChanges.add(change);
    scheduler.schedule(deadlineNanos - scheduler.getNanos(), change::expire);
    startWaitingChanges();
    return change.result;
  }

  private void startWaitingChanges() {
    while (activeCount < MAX_ACTIVE_COUNT && !waitingChanges.isEmpty()) {
      Change next = waitingChanges.iterator().next();
      waitingChanges.remove(next);
      activeCount++;
      next.askNextHome();
    }
  }

  private final class Change {
    final CompletableFuture<Outcome> result = new CompletableFuture<>();
    private final KeyVersion readVersion;
    private final OnNewerVersion policy;
    private final long deadlineNanos;
    private ResetRequest request;
    private int homeIndex = environment.random().nextInt(Ring.RACK_COUNT);
    private long hedgeDelayNanos = FIRST_HEDGE_DELAY_NANOS;
    private int sentCount;

    /** The requests that a home has refused before it proposed anything. */
    private int refusedCount;

    private boolean isFinished;

    Change(ResetRequest request, OnNewerVersion policy, long deadlineNanos) {
      this.request = request;
      this.policy = policy;
      this.deadlineNanos = deadlineNanos;
      readVersion = request.expected();
    }

    void askNextHome() {
      homeIndex++;
      sendRequest();
    }

    private void sendRequest() {
      Ring ring = environment.directory().getRing();
      if (ring == null || scheduler.getNanos() - deadlineNanos >= 0) {
        return;
      }
      List<Member> homes = ring.getReplicaSet(request.computePartition()).homes();
      int number = ++sentCount;
      var body = new ByteSink().putBoolean(policy != OnNewerVersion.REPLACE);
      environment
          .links()
          .call(
              homes.get(homeIndex % homes.size()).diskId(),
              FrameType.RESET,
              request.encode(body).toBuffer(),
              (link, reply) -> handleReply(number, reply));
      scheduler.schedule(
          hedgeDelayNanos,
          () -> {
            if (isLatest(number)) {
              hedgeDelayNanos *= 2;
              askNextHome();
            }
          });
    }

    private boolean isLatest(int number) {
      return !isFinished && number == sentCount;
    }

    private void handleReply(int number, @Nullable Frame reply) {
      Status status = reply == null ? Status.UNAVAILABLE : reply.status();
      if (reply != null && status == Status.OK) {
        handleVersion(number, KeyVersion.decode(new ByteSource(reply.body())));
        return;
      }
      refusedCount += status == Status.UNAVAILABLE ? 0 : 1;
      // The random delay also ends a duel between two proposers.
      scheduler.schedule(
          environment.random().nextLong(MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS),
          () -> {
            if (isLatest(number)) {
              askNextHome();
            }
          });
    }

    private void handleVersion(int number, KeyVersion version) {
      if (version.generation() > readVersion.generation()) {
        finish(version.isResetSince(readVersion) ? Outcome.SAVED : Outcome.CONFLICT);
      } else if (isLatest(number)) {
        request = new ResetRequest(version, request.marker(), request.isRestore());
        sendRequest();
      }
    }

    void expire() {
      finish(refusedCount == sentCount ? Outcome.OVERLOADED : Outcome.TIMEOUT);
    }

    private void finish(Outcome outcome) {
      if (!isFinished) {
        isFinished = true;
        activeCount -= waitingChanges.remove(this) ? 0 : 1;
        // The delay keeps the caller's next write from counting as one from before the reset.
        scheduler.schedule(
            Restamper.MAX_ROUNDING_NANOS,
            () -> {
              startWaitingChanges();
              result.complete(outcome);
            });
      }
    }
  }
}
