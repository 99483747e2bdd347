package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.Location;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.network.Link;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.quorum.ReadRound;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks each home of one key what it holds, with no quorum and no write-back. */
final class Locator {
  /** A home is unreachable after this time, unless its reply may be in transit. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);

  private final RouterEnvironment environment;
  private final ByteBuffer key;
  private final long deadlineNanos;
  private final CompletableFuture<List<Location>> result = new CompletableFuture<>();
  private final List<KeyVersion> reportedVersions = new ArrayList<>();
  private int highestReplyEpoch;

  Locator(RouterEnvironment environment, byte[] key, long deadlineNanos) {
    this.environment = environment;
    RecordList keys = new RecordList().addKey(key);
    this.key = keys.getBuffer().slice(0, keys.getByteCount()).order(ByteOrder.LITTLE_ENDIAN);
    this.deadlineNanos = deadlineNanos;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The stage cannot fail.
  CompletableFuture<List<Location>> start() {
    Ring ring = environment.directory().getRing();
    if (ring == null || environment.scheduler().getNanos() - deadlineNanos >= 0) {
      result.completeExceptionally(new LumenException(Outcome.UNAVAILABLE));
      return result;
    }
    List<CompletableFuture<Location>> locations =
        ring.getReplicaSet(Records.computePartition(key, 0)).homes().stream()
            .map(this::inspectHome)
            .toList();
    CompletableFuture.allOf(locations.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              // Under a newer ring, these nodes may no longer be the homes.
              if (highestReplyEpoch > ring.getEpoch()) {
                environment.scheduler().schedule(RETRY_DELAY_NANOS, this::start);
              } else {
                result.complete(locations.stream().map(CompletableFuture::join).toList());
              }
            });
    return result;
  }

  /**
   * Returns the versions that the homes report within {@code timeoutNanos} and a round trip. It
   * never fails.
   */
  CompletableFuture<List<KeyVersion>> inspectVersions(long timeoutNanos) {
    CompletableFuture<Boolean> finished = start().handle((locations, failure) -> true);
    long roundTripNanos =
        environment.links().findResponsiveLinks().stream()
            .mapToLong(Link::getMinRoundTripNanos)
            .min()
            .orElse(0);
    environment.scheduler().schedule(timeoutNanos + roundTripNanos, () -> finished.complete(false));
    return finished.thenApplyAsync(
        unused -> List.copyOf(reportedVersions), environment.scheduler()::execute);
  }

  private CompletableFuture<Location> inspectHome(Member home) {
    var location = new CompletableFuture<Location>();
    environment
        .links()
        .call(
            home.diskId(),
            FrameType.INSPECT,
            key,
            (link, reply) -> location.complete(toLocation(home, reply)));
    scheduleTimeout(home, location);
    return location;
  }

  private void scheduleTimeout(Member home, CompletableFuture<Location> location) {
    long remainingNanos = deadlineNanos - environment.scheduler().getNanos();
    environment
        .scheduler()
        .schedule(
            Math.min(TIMEOUT_NANOS, Math.max(0, remainingNanos)),
            () -> {
              if (!location.isDone() && remainingNanos > TIMEOUT_NANOS && mayReply(home)) {
                scheduleTimeout(home, location);
              } else {
                location.complete(toLocation(home, null));
              }
            });
  }

  private boolean mayReply(Member home) {
    Link link = environment.links().getLink(home.diskId());
    long nowNanos = environment.scheduler().getNanos();
    return link.isReceiving(nowNanos)
        || (link.isOpening(nowNanos) && !environment.directory().isSuspected(home.diskId()));
  }

  private Location toLocation(Member home, @Nullable Frame reply) {
    if (reply == null || reply.status() != Status.OK) {
      return new Location(home, false, Records.ABSENT);
    }
    ByteBuffer body = reply.body();
    ReadRound.checkRecords(body, 1);
    highestReplyEpoch = Math.max(highestReplyEpoch, reply.epoch());
    KeyVersion version = KeyVersion.fromRecord(body, body.position());
    reportedVersions.add(version);
    return version.isDeleted()
        ? new Location(home, true, Records.ABSENT, version.sequence(), version.generation())
        : new Location(
            home,
            true,
            version.sequence(),
            Records.ABSENT,
            version.generation(),
            Records.getValueHash(body, body.position()));
  }
}
