package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.client.LumenException;
import io.lumen.network.Link;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request for immutable data, which any home of a partition may answer. It asks the homes in
 * turn, the next one when a reply is late or no answer, and in rounds until its deadline.
 *
 * <p>A single home may have an outdated ring, so a refusal is final only from two.
 */
final class AnyHomeCall {
  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final long ROUND_DELAY_NANOS = MILLISECONDS.toNanos(50);

  private final RouterEnvironment environment;
  private final int partition;
  private final FrameType type;
  private final ByteBuffer body;
  private final long deadlineNanos;
  private final CompletableFuture<ByteBuffer> result = new CompletableFuture<>();
  private final ArrayDeque<Long> unaskedDiskIds = new ArrayDeque<>();
  private final Set<Long> pendingDiskIds = new HashSet<>();
  private final Set<Long> refusingDiskIds = new HashSet<>();

  /** Counts the calls of {@link #askNextHome}; each cancels the timer of the one before. */
  private int stepCount;

  private AnyHomeCall(
      RouterEnvironment environment,
      int partition,
      FrameType type,
      ByteBuffer body,
      long deadlineNanos) {
    this.environment = environment;
    this.partition = partition;
    this.type = type;
    this.body = body;
    this.deadlineNanos = deadlineNanos;
  }

  /**
   * Returns the body of the first reply with status OK. The future fails with {@link
   * LifeCycleException} if two homes refuse, and otherwise with {@link LumenException}.
   */
  static CompletableFuture<ByteBuffer> sendRequest(
      RouterEnvironment environment,
      int partition,
      FrameType type,
      ByteBuffer body,
      long deadlineNanos) {
    var call = new AnyHomeCall(environment, partition, type, body, deadlineNanos);
    call.startRound();
    return call.result;
  }

  private void startRound() {
    Ring ring = environment.directory().getRing();
    if (ring != null) {
      List<Member> homes = new ArrayList<>(ring.getReplicaSet(partition).homes());
      Collections.rotate(homes, environment.random().nextInt(homes.size()));
      List<Link> responsiveLinks = environment.links().findResponsiveLinks();
      homes.stream()
          .map(Member::diskId)
          .filter(diskId -> !pendingDiskIds.contains(diskId))
          .sorted(Comparator.comparingInt(diskId -> rankHome(diskId, responsiveLinks)))
          .forEach(unaskedDiskIds::add);
    }
    askNextHome();
  }

  private int rankHome(long diskId, List<Link> responsiveLinks) {
    if (environment.directory().isSuspected(diskId)) {
      return 2;
    }
    return responsiveLinks.contains(environment.links().openLink(diskId)) ? 0 : 1;
  }

  private void askNextHome() {
    long remainingNanos = deadlineNanos - environment.scheduler().getNanos();
    if (remainingNanos <= 0) {
      result.completeExceptionally(
          new LumenException(
              Outcome.UNAVAILABLE,
              "no home with the records of partition %d has answered".formatted(partition)));
      return;
    }
    Long diskId = unaskedDiskIds.poll();
    if (diskId == null) {
      environment.directory().requestRefresh(null);
      scheduleStep(Math.min(ROUND_DELAY_NANOS, remainingNanos), this::startRound);
    } else {
      pendingDiskIds.add(diskId);
      environment.links().call(diskId, type, body, (link, reply) -> handleReply(diskId, reply));
      scheduleStep(Math.min(HEDGE_DELAY_NANOS, remainingNanos), this::askNextHome);
    }
  }

  private void scheduleStep(long delayNanos, Runnable step) {
    int expectedStepCount = ++stepCount;
    environment
        .scheduler()
        .schedule(
            delayNanos,
            () -> {
              if (stepCount == expectedStepCount && !result.isDone()) {
                step.run();
              }
            });
  }

  private void handleReply(long diskId, @Nullable Frame reply) {
    pendingDiskIds.remove(diskId);
    if (result.isDone()) {
      return;
    }
    Ring ring = environment.directory().getRing();
    if (reply != null && reply.status() == Status.OK) {
      ByteBuffer copy = reply.copy().body();
      stepCount++;
      unaskedDiskIds.clear();
      environment.scheduler().execute(() -> result.complete(copy));
      return;
    } else if (reply != null
        && reply.status() == Status.REFUSED
        && ring != null
        && reply.epoch() >= ring.getEpoch()) {
      refusingDiskIds.add(diskId);
      if (refusingDiskIds.size() >= ReplicaSet.QUORUM_SIZE) {
        var refusal = new LifeCycleException(reply.decodeText());
        stepCount++;
        environment.scheduler().execute(() -> result.completeExceptionally(refusal));
        return;
      }
    }
    askNextHome();
  }
}
