package io.lumen.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.Message.ReportAnswer;
import io.lumen.membership.Message.ReportRequest;
import io.lumen.network.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs this node's {@link Survey}s, one at a time, and answers those of others. A survey costs each
 * asked node one datagram each way, and changes no node record, so it causes no gossip.
 */
final class Surveyor {
  private static final int ATTEMPT_COUNT = 3;

  /** The longest supported round trip, for which a healthy peer is awaited. */
  private static final long MAX_ROUND_TRIP_NANOS = SECONDS.toNanos(1);

  /** The answers to one burst fit in the default UDP receive buffer. */
  private static final int BURST_SIZE = 64;

  private static final long BURST_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** Without these bits of a survey ID, release 0.4.0 omits its {@link TimingReport}. */
  private static final long SURVEY_FLAGS = 3L << 61;

  private final Scheduler scheduler;
  private final NodeTable table;
  private final LocalNode localNode;
  private final Outbox outbox;
  private final MembershipListener listener;
  private final long attemptTimeoutNanos;

  /** The requests that wait for the event loop's report: the survey ID of each requester. */
  private final Map<Peer, Long> pendingRequests = new LinkedHashMap<>();

  private @Nullable Run run;
  private long lastSurveyId;
  private volatile VersionedTotals latestTotals = VersionedTotals.NONE;
  private volatile long latestTotalsNanos;

  /** One survey in progress. */
  private static final class Run {
    final long id;
    final Map<Long, Peer> unansweredPeers = new LinkedHashMap<>();
    final Map<Long, NodeReport> reports = new LinkedHashMap<>();
    final Consumer<Survey> callback;

    Run(long id, Consumer<Survey> callback) {
      this.callback = callback;
      this.id = id;
    }
  }

  Surveyor(
      MembershipConfig config,
      Scheduler scheduler,
      NodeTable table,
      LocalNode localNode,
      Outbox outbox,
      MembershipListener listener) {
    this.scheduler = scheduler;
    this.table = table;
    this.localNode = localNode;
    this.outbox = outbox;
    this.listener = listener;
    attemptTimeoutNanos = 2 * config.gossipIntervalNanos();
    latestTotalsNanos = scheduler.getNanos();
  }

  /** Thread-safe, as is the next method. */
  VersionedTotals getLatestTotals() {
    return latestTotals;
  }

  long getTotalsAgeNanos() {
    return scheduler.getNanos() - latestTotalsNanos;
  }

  void mergeTotals(VersionedTotals totals) {
    if (totals.version() > latestTotals.version()) {
      latestTotals = totals;
      latestTotalsNanos = scheduler.getNanos();
    }
  }

  void startSurvey(Consumer<Survey> callback) {
    if (run != null) {
      throw new IllegalStateException("A survey is in progress: surveyId=" + run.id);
    }
    var started = new Run(++lastSurveyId | SURVEY_FLAGS, callback);
    run = started;
    table.getLivePeers().forEach(peer -> started.unansweredPeers.put(peer.record.diskId(), peer));
    startAttempt(started, ATTEMPT_COUNT);
  }

  private void startAttempt(Run current, int remainingAttemptCount) {
    if (remainingAttemptCount > 0 && !current.unansweredPeers.isEmpty()) {
      sendBursts(
          current,
          List.copyOf(current.unansweredPeers.values()),
          () -> startAttempt(current, remainingAttemptCount - 1));
    } else if (current.unansweredPeers.values().stream()
        .allMatch(peer -> isSilent(peer, current))) {
      finishRun(current);
    } else {
      // The answer to the first attempt gets one attempt's timeout beyond the round trip.
      long remainingNanos = MAX_ROUND_TRIP_NANOS - (ATTEMPT_COUNT - 1) * attemptTimeoutNanos;
      scheduler.schedule(Math.max(0, remainingNanos), () -> finishRun(current));
    }
  }

  /**
   * Returns whether this node finds the peer's heartbeats late, or an answer lists it as paused.
   */
  private static boolean isSilent(Peer peer, Run current) {
    return (peer.assessment != null && peer.assessment.isSilent())
        || current.reports.values().stream()
            .anyMatch(report -> report.pausedDiskIds().contains(peer.record.diskId()));
  }

  private void sendBursts(Run current, List<Peer> peers, Runnable timeoutHandler) {
    int count = Math.min(peers.size(), BURST_SIZE);
    var request = new ReportRequest(current.id);
    for (Peer peer : peers.subList(0, count)) {
      if (isLocal(peer)) {
        onRequest(peer, request);
      } else {
        outbox.send(peer.record.address(), request);
      }
    }
    if (count == peers.size()) {
      scheduler.schedule(attemptTimeoutNanos, timeoutHandler);
    } else {
      scheduler.schedule(
          BURST_INTERVAL_NANOS,
          () -> sendBursts(current, peers.subList(count, peers.size()), timeoutHandler));
    }
  }

  private void finishRun(Run current) {
    if (current.equals(run)) {
      run = null;
      var survey = new Survey(current.reports, current.unansweredPeers.keySet());
      mergeTotals(new VersionedTotals(latestTotals.version() + 1, survey.computeTotals()));
      // In a later task, after the view has been published with the records in the answers.
      scheduler.execute(() -> current.callback.accept(survey));
    }
  }

  void onRequest(Peer requester, ReportRequest request) {
    boolean isReportPending = !pendingRequests.isEmpty();
    pendingRequests.put(requester, request.surveyId());
    if (!isReportPending) {
      listener.onReportRequested(report -> scheduler.execute(() -> answerRequests(report)));
    }
  }

  private void answerRequests(NodeReport report) {
    pendingRequests.forEach(
        (requester, surveyId) -> {
          if (isLocal(requester)) {
            onAnswer(requester, new ReportAnswer(surveyId, report));
          } else {
            outbox.send(requester.record.address(), new ReportAnswer(surveyId, report));
          }
        });
    pendingRequests.clear();
  }

  void onAnswer(Peer sender, ReportAnswer answer) {
    long diskId = sender.record.diskId();
    if (run != null && run.id == answer.surveyId() && run.unansweredPeers.remove(diskId) != null) {
      run.reports.put(diskId, answer.report());
      if (run.unansweredPeers.isEmpty()) {
        finishRun(run);
      }
    }
  }

  private boolean isLocal(Peer peer) {
    return peer.record.diskId() == localNode.getRecord().diskId();
  }
}
