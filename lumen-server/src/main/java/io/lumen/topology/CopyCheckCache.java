package io.lumen.topology;

import io.lumen.network.Scheduler;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A proposer's requests to each new home's {@link CopyChecker}, and their results.
 *
 * <p>A success expires. A failure stays in effect while the check is repeated, so an unreachable
 * node delays other changes only once.
 */
final class CopyCheckCache implements Planner.CopyCheck {
  private static final long REPLY_TIMEOUT_NANOS = CopyChecker.TIMEOUT_NANOS * 4 / 3;
  private static final long SUCCESS_LIFETIME_NANOS = 2 * REPLY_TIMEOUT_NANOS;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long ENTRY_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Key(long diskId, CopyRequest request) {}

  private static final class Entry {
    Plan result = Plan.NONE;
    boolean isInFlight;
    long requestNanos;
  }

  private final Scheduler scheduler;
  private final PeerLinks links;
  private final Map<Key, Entry> entries = new HashMap<>();

  CopyCheckCache(Scheduler scheduler, PeerLinks links) {
    this.scheduler = scheduler;
    this.links = links;
  }

  void onRingChanged() {
    entries.values().removeIf(entry -> !entry.result.isBlocked());
  }

  void removeUnusedEntries(long nowNanos) {
    entries.values().removeIf(entry -> nowNanos - entry.requestNanos > ENTRY_LIFETIME_NANOS);
  }

  @Override
  public Plan checkCopy(Member home, List<ReplicaSet> sets) {
    var key = new Key(home.diskId(), CopyRequest.create(sets));
    boolean isNew = !entries.containsKey(key);
    Entry entry = entries.computeIfAbsent(key, unused -> new Entry());
    long ageNanos = scheduler.getNanos() - entry.requestNanos;
    if (entry.isInFlight) {
      if (ageNanos > REPLY_TIMEOUT_NANOS) {
        entry.result = parseReply(home, null);
      }
    } else if (isNew
        || ageNanos >= (entry.result.isBlocked() ? RETRY_NANOS : SUCCESS_LIFETIME_NANOS)) {
      sendRequest(home, key.request(), entry);
    }
    return entry.result;
  }

  private void sendRequest(Member home, CopyRequest request, Entry entry) {
    if (!entry.result.isBlocked()) {
      entry.result = Plan.waitFor("checking the capacity and the sources of " + home.name());
    }
    entry.isInFlight = true;
    entry.requestNanos = scheduler.getNanos();
    links.call(
        home.diskId(),
        FrameType.CHECK_COPY,
        request.encode(),
        (link, reply) -> {
          entry.isInFlight = false;
          entry.result = parseReply(home, reply);
        });
  }

  private static Plan parseReply(Member home, @Nullable Frame reply) {
    if (reply == null) {
      return Plan.blockOn(home.name() + " would receive partitions but does not reply");
    }
    String reason = home.name() + " " + reply.decodeText();
    if (reply.status() == Status.OVERLOADED) {
      return new Plan(Plan.Kind.OVER_CAPACITY, null, reason, home.rack());
    }
    return reply.status() == Status.OK ? Plan.NONE : Plan.blockOn(reason);
  }
}
