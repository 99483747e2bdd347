package io.lumen.cutoff;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects the members' {@link CutoffReport}s of one stable epoch: often while a decision waits for
 * them, and otherwise rarely, to find a cut-off that has failed.
 */
final class ReportPoller {
  private static final long ACTIVE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long PASSIVE_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** A decision waits this long for a member that neither reports nor refuses the connection. */
  private static final long REPLY_WAIT_NANOS = SECONDS.toNanos(2);

  /** Exceeds the time for which a transfer waits for a source, several times. */
  private static final long STALL_NANOS = SECONDS.toNanos(10);

  private static final class Poll {
    @Nullable CutoffReport report;
    boolean isPending;
    boolean isUnreachable;
    long requestNanos;
    long reportNanos;
    long stepCount;
    long progressNanos;
  }

  private final NodeContext context;
  private final PeerLinks links;
  private final Ring ring;
  private final Map<Member, Poll> polls = new LinkedHashMap<>();
  private long activeSinceNanos;
  private long lastActiveNanos;
  private boolean isActive;

  ReportPoller(NodeContext context, PeerLinks links, Ring ring) {
    this.context = context;
    this.links = links;
    this.ring = ring;
    activeSinceNanos = context.scheduler.getNanos();
    lastActiveNanos = activeSinceNanos;
    for (Member member : ring.getMembers()) {
      var poll = new Poll();
      poll.requestNanos = activeSinceNanos - PASSIVE_INTERVAL_NANOS;
      polls.put(member, poll);
    }
  }

  Ring getRing() {
    return ring;
  }

  void pollPassively() {
    sendRequests(PASSIVE_INTERVAL_NANOS);
  }

  /** Polls at the short interval, and returns whether the reports are recent enough to decide. */
  boolean pollActively() {
    long nowNanos = context.scheduler.getNanos();
    if (nowNanos - lastActiveNanos > REPLY_WAIT_NANOS) {
      activeSinceNanos = nowNanos;
      for (Poll poll : polls.values()) {
        poll.report = null;
        poll.isUnreachable = false;
        poll.requestNanos = nowNanos - ACTIVE_INTERVAL_NANOS;
      }
    }
    isActive = true;
    lastActiveNanos = nowNanos;
    sendRequests(ACTIVE_INTERVAL_NANOS);
    return !isCollecting();
  }

  /** Returns whether a decision is waiting for reports, which takes at most 2 s. */
  boolean isAwaited() {
    return isActive && isCollecting();
  }

  boolean isCollecting() {
    return context.scheduler.getNanos() - activeSinceNanos <= REPLY_WAIT_NANOS
        && polls.values().stream().anyMatch(poll -> poll.report == null && !poll.isUnreachable);
  }

  private void sendRequests(long intervalNanos) {
    long nowNanos = context.scheduler.getNanos();
    polls.forEach(
        (member, poll) -> {
          if (!poll.isPending && nowNanos - poll.requestNanos >= intervalNanos) {
            poll.isPending = true;
            poll.requestNanos = nowNanos;
            links.call(
                member.diskId(),
                FrameType.GET_CUTOFF_REPORT,
                Frame.EMPTY_BODY,
                (_, reply) -> handleReply(poll, reply));
          }
        });
  }

  private void handleReply(Poll poll, @Nullable Frame reply) {
    poll.isPending = false;
    poll.isUnreachable = reply == null;
    poll.report = null;
    if (reply != null && reply.status() == Status.OK) {
      CutoffReport report =
          CutoffReport.decode(new ByteSource(reply.body()), ring.getFeatureLevel());
      poll.report = report;
      poll.reportNanos = context.scheduler.getNanos();
      if (report.stepCount() != poll.stepCount) {
        poll.stepCount = report.stepCount();
        poll.progressNanos = poll.reportNanos;
      }
    }
  }

  @Nullable CutoffReport findReport(Member member) {
    return Objects.requireNonNull(polls.get(member)).report;
  }

  /** Returns whether two homes of each replica set have sent a report that passes the filter. */
  boolean hasQuorums(Predicate<CutoffReport> filter) {
    return ring.getReplicaSets().stream()
        .allMatch(
            set ->
                set.homes().stream()
                        .map(this::findReport)
                        .filter(report -> report != null && filter.test(report))
                        .count()
                    >= ReplicaSet.QUORUM_SIZE);
  }

  /**
   * Returns the homes that a closing awaits, and the silent ones of each replica set without a
   * quorum of reports. Returns null until active polling has lasted long enough to tell.
   */
  @Nullable List<Member> findAwaitedHomes() {
    if (context.scheduler.getNanos() - activeSinceNanos
        < REPLY_WAIT_NANOS + PageFetch.OVERDUE_NANOS) {
      return null;
    }
    Set<Long> diskIds = new HashSet<>();
    for (ReplicaSet set : ring.getReplicaSets()) {
      List<Member> silent = set.homes().stream().filter(it -> findReport(it) == null).toList();
      if (set.homes().size() - silent.size() < ReplicaSet.QUORUM_SIZE) {
        silent.forEach(home -> diskIds.add(home.diskId()));
      }
    }
    polls.values().stream()
        .map(poll -> poll.report)
        .filter(Objects::nonNull)
        .forEach(report -> diskIds.addAll(report.awaitedDiskIds()));
    return ring.getMembers().stream().filter(it -> diskIds.contains(it.diskId())).toList();
  }

  /** Returns whether a report shows no space for {@code copyCount} copies beside the results. */
  boolean lacksCapacity(long copyCount) {
    return polls.values().stream()
        .anyMatch(
            it ->
                it.report != null
                    && !it.report.capacity().describeShortage((double) copyCount).isEmpty());
  }

  /** Returns the entries for a cut-off, by home, of those homes that have reported. */
  Map<Member, CutoffReport.Entry> findEntries(ReplicaSet set, long time) {
    Map<Member, CutoffReport.Entry> entries = new LinkedHashMap<>();
    for (Member home : set.homes()) {
      CutoffReport report = findReport(home);
      CutoffReport.Entry entry = report == null ? null : report.entriesByTime().get(time);
      if (entry != null) {
        entries.put(home, entry);
      }
    }
    return entries;
  }

  /** Returns whether no home has stored a page for some time of active polling. */
  boolean isStalled(ReplicaSet set) {
    long nowNanos = context.scheduler.getNanos();
    return nowNanos - activeSinceNanos > STALL_NANOS
        && set.homes().stream()
            .map(home -> Objects.requireNonNull(polls.get(home)))
            .allMatch(poll -> poll.stepCount == 0 || nowNanos - poll.progressNanos > STALL_NANOS);
  }

  /** Returns the median of the reported clocks in Unix seconds, or 0 with fewer than two. */
  long getMedianClock() {
    long nowNanos = context.scheduler.getNanos();
    long[] clocks =
        polls.values().stream()
            .filter(poll -> poll.report != null)
            .mapToLong(
                poll ->
                    Objects.requireNonNull(poll.report).unixMillis()
                        + NANOSECONDS.toMillis(nowNanos - poll.reportNanos))
            .sorted()
            .toArray();
    return clocks.length < ReplicaSet.QUORUM_SIZE ? 0 : clocks[(clocks.length - 1) / 2] / 1000;
  }
}
