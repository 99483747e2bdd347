package io.lumen.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.ClusterTotals;
import io.lumen.membership.DataPathReport;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeReport;
import io.lumen.membership.NodeState;
import io.lumen.membership.Survey;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Partitions;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What one node knows about the whole cluster. Use it on the node's event loop.
 *
 * <p>An operator's request runs a survey. Metrics and CLUSTER INFO, which every node serves all the
 * time, send nothing: they use gossip, and the totals that heartbeats spread from the latest
 * survey. A node refreshes those totals once they are older than a timeout that grows with its rank
 * among the live nodes. So normally only the first node does, and the next takes over with no
 * election. An isolated node gets no verdicts by gossip, so it relies on its own surveys.
 */
public final class ClusterMonitor {
  private static final long TICK_NANOS = SECONDS.toNanos(1);

  /** Enough heartbeats for new totals to reach the next ranks before their timeouts. */
  private static final int HEARTBEATS_PER_SURVEY = 8;

  /** Limits periodic surveys to 50 requests a second, at any cluster size. */
  private static final long SURVEY_NANOS_PER_NODE = MILLISECONDS.toNanos(20);

  /** Longer than a brief pause. Ticks are counted, so a pause of this process is no evidence. */
  private static final int ISOLATED_TICK_COUNT = 5;

  /** A survey that every node answered is evidence for this long: the status page's interval. */
  private static final long SURVEY_LIFETIME_NANOS = SECONDS.toNanos(1);

  /** A survey's data path reports outlast the survey interval by this, until the next one ends. */
  private static final long DATA_PATH_GRACE_NANOS = SECONDS.toNanos(3);

  private final StatusSource node;
  private final Scheduler scheduler;
  private final long minSurveyIntervalNanos;
  private final NodeReporter reporter;
  private final EventLog eventLog;
  private final QuorumLog quorumLog = new QuorumLog();
  private final List<Consumer<ClusterHealth>> surveyCallbacks = new ArrayList<>();
  private Survey latestSurvey = Survey.EMPTY;
  private long latestSurveyNanos;
  private int isolatedTickCount;

  public ClusterMonitor(StatusSource node, Scheduler scheduler, long heartbeatIntervalNanos) {
    this.node = node;
    this.scheduler = scheduler;
    minSurveyIntervalNanos = HEARTBEATS_PER_SURVEY * heartbeatIntervalNanos;
    reporter = new NodeReporter(node, scheduler);
    eventLog = new EventLog(scheduler);
    latestSurveyNanos = scheduler.getNanos();
  }

  public void start() {
    scheduler.repeat(TICK_NANOS, this::runTick);
  }

  /** Returns the health as gossip and this node's own observations show it. */
  public ClusterHealth getGossipedHealth() {
    return createHealth(isIsolated() ? getCurrentSurvey() : Survey.EMPTY);
  }

  /** Returns whether this node has voted for some seconds without a quorum for any partition. */
  boolean isIsolated() {
    return isolatedTickCount >= ISOLATED_TICK_COUNT && !hasAnyQuorum();
  }

  private boolean hasAnyQuorum() {
    ClusterHealth health = createHealth(Survey.EMPTY, createOwnDataPaths());
    return listOwnSets().stream().anyMatch(health::isAvailable);
  }

  private Map<Long, DataPathReport> createOwnDataPaths() {
    return Map.of(node.getStore().getDiskId(), node.createDataPathReport());
  }

  private Map<Long, DataPathReport> collectRecentDataPaths() {
    Map<Long, DataPathReport> dataPaths = new HashMap<>(createOwnDataPaths());
    long surveyAgeNanos = scheduler.getNanos() - latestSurveyNanos;
    if (surveyAgeNanos <= getSurveyIntervalNanos() + DATA_PATH_GRACE_NANOS) {
      latestSurvey
          .reportsByDiskId()
          .forEach((diskId, report) -> dataPaths.computeIfAbsent(diskId, _ -> report.dataPath()));
    }
    return dataPaths;
  }

  private List<ReplicaSet> listOwnSets() {
    Ring ring = node.getDirectory().getRing();
    return ring == null ? List.of() : ring.findReplicaSets(node.getStore().getDiskId());
  }

  /** An outdated answer must not hide a silence. A survey with a missing answer is repeated. */
  private Survey getCurrentSurvey() {
    boolean isOutdated = scheduler.getNanos() - latestSurveyNanos > SURVEY_LIFETIME_NANOS;
    return isOutdated && latestSurvey.unansweredDiskIds().isEmpty() ? Survey.EMPTY : latestSurvey;
  }

  public ClusterSummary getSummary() {
    ClusterHealth health = getGossipedHealth();
    // A Redis client may refuse a cluster whose state is "fail", although some requests succeed.
    int unavailableCount = health.countPartitionsWithoutQuorum();
    ClusterTotals totals = node.getMembership().getTotals();
    return new ClusterSummary(
        Partitions.COUNT - health.computePartitionCounts().healthyCount() - unavailableCount,
        unavailableCount,
        totals.estimateRecordCount(),
        Math.round(totals.writesPerSecond()),
        Math.round(totals.readsPerSecond()));
  }

  /** Asks every node, or joins the survey in progress, and calls back on the event loop. */
  public void surveyHealth(Consumer<ClusterHealth> callback) {
    if (surveyCallbacks.isEmpty()) {
      long startNanos = scheduler.getNanos();
      node.getMembership()
          .startSurvey(survey -> scheduler.execute(() -> adoptSurvey(survey, startNanos)));
    }
    surveyCallbacks.add(callback);
  }

  /** Returns the activities in the latest survey, and starts another if that one is outdated. */
  public List<String> pollActivities() {
    if (scheduler.getNanos() - latestSurveyNanos > SURVEY_LIFETIME_NANOS) {
      surveyHealth(_ -> {});
    }
    return latestSurvey.reportsByDiskId().values().stream().map(NodeReport::activity).toList();
  }

  public NodeReport createReport() {
    return reporter.createReport(getGossipedHealth());
  }

  List<EventLog.Event> listEvents() {
    return eventLog.listEvents();
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  private void adoptSurvey(Survey survey, long startNanos) {
    latestSurvey = survey;
    latestSurveyNanos = scheduler.getNanos();
    ClusterHealth health = createHealth(survey);
    eventLog.recordChanges(health);
    eventLog.recordPauses(health, startNanos);
    List<Consumer<ClusterHealth>> callbacks = List.copyOf(surveyCallbacks);
    surveyCallbacks.clear();
    callbacks.forEach(callback -> callback.accept(health));
  }

  private ClusterHealth createHealth(Survey survey) {
    return createHealth(survey, collectRecentDataPaths());
  }

  private ClusterHealth createHealth(Survey survey, Map<Long, DataPathReport> recentDataPaths) {
    return new ClusterHealth(
        node.getDirectory().getRing(), node.getMembership().getView(), survey, recentDataPaths);
  }

  private void runTick() {
    reporter.recordSample();
    eventLog.recordChanges(createHealth(getCurrentSurvey()));
    if (node.getDirectory().getRing() == null) {
      return;
    }
    isolatedTickCount = node.isVoting() && !hasAnyQuorum() ? isolatedTickCount + 1 : 0;
    quorumLog.checkQuorums(getGossipedHealth(), listOwnSets());
    if (isSurveyDue()) {
      surveyHealth(_ -> {});
    }
  }

  private long getSurveyIntervalNanos() {
    int nodeCount = node.getMembership().getView().getNodes().size();
    return Math.max(minSurveyIntervalNanos, nodeCount * SURVEY_NANOS_PER_NODE);
  }

  private boolean isSurveyDue() {
    List<NodeInfo> nodes = node.getMembership().getView().getNodes();
    long intervalNanos = getSurveyIntervalNanos();
    // The event log needs to know when a node that this one found silent answers again.
    // Gossip does not name the peer of a broken link, so only a survey shows which links work.
    if (!latestSurvey.unansweredDiskIds().isEmpty()
        || isIsolated()
        || createHealth(Survey.EMPTY, Map.of()).hasDisconnectedQuorum()) {
      return scheduler.getNanos() - latestSurveyNanos >= intervalNanos;
    }
    long diskId = node.getStore().getDiskId();
    long rank =
        nodes.stream().filter(it -> it.diskId() < diskId && it.state() != NodeState.DOWN).count();
    return node.getMembership().getTotalsAgeNanos() >= (1 + 2 * rank) * intervalNanos;
  }
}
