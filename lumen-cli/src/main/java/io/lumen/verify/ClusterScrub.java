package io.lumen.verify;

import io.lumen.client.AdminClient;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.ScrubStatus;
import io.lumen.ring.Member;
import io.lumen.routing.Topology;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Has every member reread its log at once, and waits until each has repaired what it found. */
public final class ClusterScrub {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final int POLLS_PER_REPORT = 20;

  /**
   * The outcome, by node name.
   *
   * @param repairCounts the damaged ranges and files that a node found and rewrote, if any
   * @param failures why a node's log is not known to be valid
   */
  public record Result(SortedMap<String, Long> repairCounts, SortedMap<String, String> failures) {}

  private record Progress(ScrubStatus initial, ScrubStatus latest, long changeNanos) {}

  private final HomeQueries queries;
  private final Map<Member, Progress> pendingMembers = new LinkedHashMap<>();
  private final Result result = new Result(new TreeMap<>(), new TreeMap<>());

  private ClusterScrub(HomeQueries queries) {
    this.queries = queries;
  }

  /** Scrubs the logs of all members except {@code skippedMembers}. */
  public static Result scrubLogs(
      AdminClient admin, Set<Member> skippedMembers, Consumer<String> progress)
      throws InterruptedException {
    Topology topology = admin.getTopology();
    List<Member> members =
        topology.ring().getMembers().stream().filter(it -> !skippedMembers.contains(it)).toList();
    var queries =
        new HomeQueries((home, type, body) -> admin.callMember(topology, home, type, body));
    return new ClusterScrub(queries).scrubMembers(members, progress);
  }

  private Result scrubMembers(List<Member> members, Consumer<String> progress)
      throws InterruptedException {
    askMembers(members, FrameType.START_SCRUB)
        .forEach(
            (member, status) ->
                pendingMembers.put(member, new Progress(status, status, System.nanoTime())));
    for (int pollCount = 1; !pendingMembers.isEmpty(); pollCount++) {
      if (pollCount % POLLS_PER_REPORT == 0) {
        progress.accept(
            "%d of %d nodes are rereading their logs"
                .formatted(pendingMembers.size(), members.size()));
      }
      Thread.sleep(POLL_INTERVAL);
      askMembers(List.copyOf(pendingMembers.keySet()), FrameType.GET_SCRUB_STATUS)
          .forEach(this::recordStatus);
      pendingMembers.keySet().removeAll(queries.getFailures().keySet());
    }
    queries.getFailures().forEach((member, reason) -> result.failures().put(member.name(), reason));
    return result;
  }

  private Map<Member, ScrubStatus> askMembers(List<Member> members, FrameType type) {
    Map<Member, ScrubStatus> statuses = new LinkedHashMap<>();
    queries
        .askHomes(members, type, Frame.EMPTY_BODY)
        .forEach((member, body) -> statuses.put(member, ScrubStatus.decode(body)));
    return statuses;
  }

  private void recordStatus(Member member, ScrubStatus status) {
    Progress previous = Objects.requireNonNull(pendingMembers.remove(member));
    if (status.completedPass() >= previous.initial().requestedPass()) {
      long repairCount = status.damageCount() - previous.initial().damageCount();
      if (repairCount > 0) {
        result.repairCounts().put(member.name(), repairCount);
      }
    } else if (status.requestedPass() < previous.initial().requestedPass()) {
      result.failures().put(member.name(), "it restarted");
    } else if (!status.equals(previous.latest())) {
      pendingMembers.put(member, new Progress(previous.initial(), status, System.nanoTime()));
    } else if (System.nanoTime() - previous.changeNanos() < PROGRESS_TIMEOUT.toNanos()) {
      pendingMembers.put(member, previous);
    } else {
      String reason =
          "no progress for %d s: damageCount=%d"
              .formatted(PROGRESS_TIMEOUT.toSeconds(), status.damageCount());
      result.failures().put(member.name(), reason);
    }
  }
}
