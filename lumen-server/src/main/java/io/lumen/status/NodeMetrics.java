package io.lumen.status;

import io.lumen.membership.ClusterTotals;
import io.lumen.membership.Membership;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.metrics.LatencyBuckets;
import io.lumen.metrics.Metric;
import io.lumen.metrics.NodeStatistics;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.ScrubStatus;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.storage.RecordStore;
import io.lumen.storage.WriteResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The catalog of a node's metrics, which {@code /metrics} and {@code /v1/status} both show. */
public final class NodeMetrics {
  static final String PREFIX = "lumen_";

  private final List<Metric> metrics = new ArrayList<>();

  private NodeMetrics() {}

  /** Copies the current values. Call it on the node's event loop. */
  public static List<Metric> collect(StatusSource node) {
    var collector = new NodeMetrics();
    collector.metrics.add(
        new Metric.Info(PREFIX + "build", "This node's release.", "version", Release.VERSION));
    collector.addDataPath(node.getStatistics());
    collector.addCredentials(node.getStatistics());
    collector.addRing(node);
    collector.addMembership(node);
    collector.addHealth(node);
    collector.addTotals(node.getMembership().getTotals());
    collector.addStorage(node.getStore());
    collector.metrics.addAll(new CutoffStatus(node).createMetrics());
    return collector.metrics;
  }

  private void addDataPath(NodeStatistics statistics) {
    Map<String, Double> writeCounts = new LinkedHashMap<>();
    for (Outcome outcome : Outcome.values()) {
      writeCounts.put(outcome.name(), (double) statistics.getWriteCount(outcome));
    }
    metrics.add(
        new Metric.Labeled(
            PREFIX + "writes", "Records that callers wrote.", true, "outcome", writeCounts));
    addCounter("reads", "Records that callers read.", statistics.readCount);
    addCounter("reads_failed", "Records whose read failed.", statistics.failedReadCount);
    addCounter("read_write_backs", "Records that a read wrote back.", statistics.writeBackCount);
    addCounter("reads_hedged", "Read batches sent to a further home.", statistics.hedgedReadCount);
    addCounter(
        "resent_records", "Records and keys sent as hedges or retries.", statistics.resentCount);
    addCounter("replica_writes", "Records received as a home.", statistics.replicaWriteCount);
    addCounter(
        "replica_writes_dropped",
        "Copies that a home was not sent, or did not store.",
        statistics.droppedReplicaWriteCount);
    addCounter("replication_bytes", "Bytes sent to other homes.", statistics.replicationBytesSent);
    addCounter("repair_bytes", "Bytes sent by repair and catch-up.", statistics.repairBytesSent);
    addCounter(
        "repair_records", "Records sent by repair and catch-up.", statistics.repairRecordsSent);
    addCounter("repair_rounds", "Comparisons with a co-replica.", statistics.repairRoundCount);
    addLatency("write", "A caller's write, from request to answer.", statistics.writeLatencyMicros);
    addLatency("read", "A caller's read, from request to answer.", statistics.readLatencyMicros);
    addLatency("commit", "One group commit: write and fsync.", statistics.commitLatencyMicros);
  }

  private void addCredentials(NodeStatistics statistics) {
    metrics.addAll(statistics.accessMetrics.get());
    addCounter(
        "authentication_failures",
        "Tokens and cluster secrets that this node rejected.",
        statistics.authenticationFailureCount);
    if (statistics.certificateExpirySeconds != 0) {
      addGauge(
          "certificate_expiry_timestamp_seconds",
          "When this node's certificate or its authority expires.",
          statistics.certificateExpirySeconds);
    }
  }

  private void addRing(StatusSource node) {
    Ring ring = node.getDirectory().getRing();
    addGauge("ring_epoch", "Ring epoch; 0 before the first.", ring == null ? 0 : ring.getEpoch());
    addGauge("ring_members", "Nodes in the ring.", ring == null ? 0 : ring.getMembers().size());
    addGauge(
        "in_ring",
        "1 if this node is a member.",
        ring != null && ring.findMember(node.getStore().getDiskId()) != null ? 1 : 0);
    addGauge(
        "feature_level", "The ring's feature level.", ring == null ? 0 : ring.getFeatureLevel());
    addGauge("ring_changing", "1 during a ring change.", ring == null || ring.isStable() ? 0 : 1);
    addGauge(
        "evicted_nodes",
        "Evicted nodes that have neither rejoined nor been removed.",
        ring == null
            ? 0
            : ring.getFormerMembers().stream()
                .map(Member::name)
                .distinct()
                .filter(ring::isEvicted)
                .count());
    addGauge("voting", "1 if this node votes on all its partitions.", node.isVoting() ? 1 : 0);
    addGauge(
        "pending_partitions",
        "Partitions still to catch up on or copy.",
        node.getCatchUpProgress().getPendingPartitionCount());
  }

  private void addMembership(StatusSource node) {
    Membership membership = node.getMembership();
    Ring ring = node.getDirectory().getRing();
    Map<String, Double> stateCounts = new LinkedHashMap<>();
    for (NodeState state : NodeState.values()) {
      stateCounts.put(state.name(), 0.0);
    }
    ClusterHealth health = node.getClusterMonitor().getGossipedHealth();
    Map<String, Double> downCounts = new TreeMap<>();
    Map<String, Double> phis = new TreeMap<>();
    for (NodeInfo info : membership.getView().getNodes()) {
      if (ring == null || ring.findMember(info.diskId()) != null) {
        NodeState state = health.isResponsive(info) ? info.state() : health.getState(info);
        stateCounts.merge(state.name(), 1.0, Double::sum);
        downCounts.merge(info.rack(), info.state() == NodeState.DOWN ? 1.0 : 0.0, Double::sum);
      }
      double phi = membership.getPhi(info.diskId());
      if (!Double.isNaN(phi)) {
        phis.merge(info.name(), phi, Math::min);
      }
    }
    addGauges("nodes", "Ring members by state, as this node sees them.", "state", stateCounts);
    addGauges("rack_down_nodes", "Ring members that are DOWN.", "peer_rack", downCounts);
    addGauges("phi", "Suspicion level of each observed peer.", "peer", phis);
    addCounter("down_verdicts", "Times a peer became DOWN.", membership.getDownVerdictCount());
    addCounter("gossip_sent_bytes", "Datagram payload sent.", membership.getSentByteCount());
    addCounter(
        "gossip_received_bytes", "Datagram payload received.", membership.getReceivedByteCount());
  }

  private void addHealth(StatusSource node) {
    addGauge("ready", "1 if /health/ready answers 200.", node.isReady() ? 1 : 0);
    List<Problem> problems = node.getMembership().getLocalProblems().getProblems();
    Map<String, Double> problemFlags = new LinkedHashMap<>();
    for (Problem problem : Problem.values()) {
      problemFlags.put(problem.name(), problems.contains(problem) ? 1.0 : 0.0);
    }
    addGauges("problems", "1 for each problem that this node has.", "problem", problemFlags);
    ClusterHealth.PartitionCounts counts =
        node.getClusterMonitor().getGossipedHealth().computePartitionCounts();
    Map<String, Double> stateCounts = new LinkedHashMap<>();
    counts.toStateMap().forEach((state, count) -> stateCounts.put(state, count.doubleValue()));
    addGauges("partitions", "The cluster's partitions by availability.", "state", stateCounts);
    addGauge("full_partitions", "Partitions that refuse new keys.", counts.fullCount());
  }

  private void addTotals(ClusterTotals totals) {
    metrics.add(
        Metric.createGauge(
            PREFIX + "cluster_records",
            "Keys in the cluster; NaN if no home has counted any partition.",
            totals.partitionCount() == 0 ? Double.NaN : (double) totals.estimateRecordCount()));
    addGauge(
        "cluster_writes_per_second",
        "Acknowledged writes in the cluster.",
        Math.round(totals.writesPerSecond()));
    addGauge(
        "cluster_reads_per_second", "Reads in the cluster.", Math.round(totals.readsPerSecond()));
  }

  private void addStorage(RecordStore store) {
    addGauge("records", "Records stored on this node.", store.getRecordCount());
    addGauge("record_bytes", "Encoded size of the stored records.", store.getRecordBytes());
    addGauge("table_memory_bytes", "Memory of the records and indexes.", store.getMemoryBytes());
    addGauge("table_memory_limit_bytes", "Limit on the table.", store.getMemoryLimitBytes());
    addGauge("log_disk_bytes", "Size of the log's segment files.", store.getDiskBytes());
    addGauge("disk_full", "1 if a segment found no disk space.", store.isDiskFull() ? 1 : 0);
    addCounter("log_written_bytes", "Bytes written to the disk.", store.getWrittenBytes());
    addCounter("log_applied_bytes", "Record bytes that writes logged.", store.getAppliedBytes());
    addCounter("log_copied_bytes", "Record bytes that cleaning copied.", store.getCopiedBytes());
    Map<String, Double> blockedCounts = new LinkedHashMap<>();
    for (WriteResult result : List.of(WriteResult.SUPERSEDED, WriteResult.STALE_GENERATION)) {
      blockedCounts.put(result.name(), (double) store.getBlockedWrites().getCount(result));
    }
    metrics.add(
        new Metric.Labeled(
            PREFIX + "blocked_writes",
            "Readings that this home rejected for a stored one that is over an hour older.",
            true,
            "outcome",
            blockedCounts));
    ScrubStatus scrub = store.getScrubber().getStatus();
    addCounter("log_scrubbed_bytes", "Bytes of the log that were reread.", scrub.scrubbedBytes());
    addCounter("log_damage", "Damaged ranges and files that were found.", scrub.damageCount());
  }

  private void addCounter(String name, String help, long value) {
    metrics.add(Metric.createCounter(PREFIX + name, help, (double) value));
  }

  private void addGauge(String name, String help, long value) {
    metrics.add(Metric.createGauge(PREFIX + name, help, (double) value));
  }

  private void addGauges(String name, String help, String label, Map<String, Double> values) {
    metrics.add(new Metric.Labeled(PREFIX + name, help, false, label, values));
  }

  private void addLatency(String operation, String help, Histogram micros) {
    String name = PREFIX + operation + "_latency_seconds";
    metrics.add(new Metric.Latency(name, help, new LatencyBuckets(micros)));
  }
}
