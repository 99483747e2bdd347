package io.lumen.status;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lumen.membership.ClusterTotals;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeReport;
import io.lumen.membership.Problem;
import io.lumen.membership.TimingReport;
import io.lumen.metrics.Metric;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Partitions;
import io.lumen.ring.MaintenanceWindow;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.io.IOException;
import java.time.Instant;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The surveyed cluster, as the JSON of {@code /v1/status}; see docs/clients/http.md. */
public final class StatusJson {
  /** Shorter names first, so that node-2 precedes node-10. */
  private static final Comparator<NodeInfo> NAME_ORDER =
      Comparator.<NodeInfo>comparingInt(info -> info.name().length()).thenComparing(NodeInfo::name);

  private record ReportField(String name, ToLongFunction<NodeReport> reader) {}

  private static final List<ReportField> REPORT_FIELDS =
      List.of(
          new ReportField("pending_partitions", NodeReport::pendingPartitionCount),
          new ReportField("record_count", report -> report.usage().recordCount()),
          new ReportField("memory_bytes", report -> report.usage().memoryBytes()),
          new ReportField("memory_limit_bytes", report -> report.usage().memoryLimitBytes()),
          new ReportField("disk_bytes", report -> report.usage().diskBytes()),
          new ReportField("disk_free_bytes", report -> report.usage().freeDiskBytes()));

  private final StatusSource node;
  private final ClusterHealth health;
  private final Scheduler scheduler;
  private final List<EventLog.Event> events;
  private final @Nullable Ring ring;
  private final JsonGenerator json;
  private final Map<Long, Integer> partitionCounts = new HashMap<>();
  private int movingPartitionCount;

  private StatusJson(StatusSource node, ClusterHealth health, JsonGenerator json) {
    this.node = node;
    this.json = json;
    this.health = health;
    scheduler = node.getClusterMonitor().getScheduler();
    events = node.getClusterMonitor().listEvents();
    ring = health.getRing();
    if (ring != null) {
      ring.getReplicaSets().forEach(this::countPartitions);
    }
  }

  /** Returns UTF-8. Call it on the node's event loop. Before the first ring, the epoch is 0. */
  public static byte[] encodeStatus(StatusSource node, ClusterHealth health) {
    return JsonWriter.encodeObject(json -> new StatusJson(node, health, json).writeStatus());
  }

  /** Returns a cluster or disk ID as 16 hexadecimal digits. */
  static String formatId(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  /** Writes the field {@code phi}, which is null for NaN. */
  static void writePhi(JsonGenerator json, double phi) throws IOException {
    json.writeFieldName("phi");
    if (Double.isNaN(phi)) {
      json.writeNull();
    } else {
      json.writeNumber(Math.round(phi * 100) / 100.0);
    }
  }

  private void countPartitions(ReplicaSet set) {
    int partitionCount = ClusterHealth.countPartitions(set);
    set.homes().forEach(home -> partitionCounts.merge(home.diskId(), partitionCount, Integer::sum));
    movingPartitionCount += set.isMoving() ? partitionCount : 0;
  }

  private void writeStatus() throws IOException {
    json.writeStringField("cluster_id", ring == null ? null : formatId(ring.getClusterId()));
    json.writeNumberField("epoch", ring == null ? 0 : ring.getEpoch());
    json.writeNumberField("feature_level", ring == null ? 0 : ring.getFeatureLevel());
    json.writeStringField("ring_kind", ring == null ? null : ring.getKind().name());
    json.writeNumberField("moving_partitions", movingPartitionCount);
    json.writeStringField("name", node.getName());
    json.writeStringField("disk_id", formatId(node.getStore().getDiskId()));
    json.writeBooleanField("voting", node.isVoting());
    json.writeBooleanField("ready", node.isReady());
    json.writeNumberField("time_ms", scheduler.getUnixMillis());
    json.writeStringField("activity", node.getActivity());
    json.writeNumberField("record_count", node.getStore().getRecordCount());
    json.writeNumberField(
        "pending_partitions", node.getCatchUpProgress().getPendingPartitionCount());
    writePartitions();
    writeTotals();
    json.writeObjectFieldStart("counters");
    for (Metric metric : NodeMetrics.collect(node)) {
      writeCounter(metric);
    }
    json.writeEndObject();
    json.writeArrayFieldStart("nodes");
    for (NodeInfo info : health.listNodes().stream().sorted(NAME_ORDER).toList()) {
      writeNode(info);
    }
    json.writeEndArray();
    writeFormerNodes();
    new CutoffStatus(node).writeField(json);
    writeEvents();
  }

  private void writePartitions() throws IOException {
    ClusterHealth.PartitionCounts counts = health.computePartitionCounts();
    json.writeObjectFieldStart("partitions");
    for (Map.Entry<String, Integer> entry : counts.toStateMap().entrySet()) {
      json.writeNumberField(entry.getKey(), entry.getValue());
    }
    json.writeEndObject();
    json.writeNumberField("full_partitions", counts.fullCount());
    writeRanges("unavailable_ranges", health::hasUnavailableKeys);
    writeRanges("full_ranges", set -> !health.hasUnavailableKeys(set) && health.isFull(set));
  }

  /** Writes the partitions of the matching replica sets, as the fewest pairs of first and last. */
  private void writeRanges(String field, Predicate<ReplicaSet> predicate) throws IOException {
    var partitions = new BitSet();
    health.listReplicaSets().stream()
        .filter(predicate)
        .flatMap(set -> set.ranges().stream())
        .forEach(range -> partitions.set(range.first(), range.last() + 1));
    json.writeArrayFieldStart(field);
    for (int first = partitions.nextSetBit(0); first >= 0; ) {
      int end = partitions.nextClearBit(first);
      json.writeArray(new int[] {first, end - 1}, 0, 2);
      first = partitions.nextSetBit(end);
    }
    json.writeEndArray();
  }

  private void writeTotals() throws IOException {
    ClusterTotals totals = health.computeTotals();
    json.writeObjectFieldStart("cluster");
    json.writeNumberField("record_count", totals.estimateRecordCount());
    json.writeNumberField("counted_partitions", totals.partitionCount());
    json.writeNumberField("writes_per_second", Math.round(totals.writesPerSecond()));
    json.writeNumberField("reads_per_second", Math.round(totals.readsPerSecond()));
    // Rounded up, so that rare failures do not show as none.
    json.writeNumberField(
        "failed_writes_per_second", (long) Math.ceil(totals.failedWritesPerSecond()));
    json.writeNumberField(
        "failed_reads_per_second", (long) Math.ceil(totals.failedReadsPerSecond()));
    json.writeEndObject();
  }

  private void writeFormerNodes() throws IOException {
    Map<String, Member> membersByName = new LinkedHashMap<>();
    if (ring != null) {
      ring.getFormerMembers().forEach(member -> membersByName.put(member.name(), member));
      ring.getMembers().forEach(member -> membersByName.remove(member.name()));
    }
    json.writeArrayFieldStart("former_nodes");
    for (Member member : membersByName.values()) {
      json.writeStartObject();
      json.writeStringField("name", member.name());
      json.writeStringField("rack", member.rack());
      json.writeStringField("disk_id", formatId(member.diskId()));
      json.writeStringField(
          "reason", ring != null && ring.isEvicted(member.name()) ? "EVICTED" : "REMOVED");
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void writeEvents() throws IOException {
    json.writeArrayFieldStart("events");
    for (EventLog.Event event : events) {
      json.writeStartObject();
      json.writeNumberField("time_ms", event.unixMillis());
      json.writeStringField("kind", event.kind());
      json.writeStringField("node", event.nodeName());
      json.writeStringField("disk_id", event.nodeName() == null ? null : formatId(event.diskId()));
      json.writeStringField("new_state", Objects.toString(event.state(), null));
      json.writeStringField("text", event.text());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void writeCounter(Metric metric) throws IOException {
    String name = metric.name().substring(NodeMetrics.PREFIX.length());
    if (metric instanceof Metric.Scalar scalar && scalar.isCounter()) {
      json.writeNumberField(name, (long) scalar.value());
    } else if (metric instanceof Metric.Labeled labeled && labeled.isCounter()) {
      json.writeObjectFieldStart(name);
      for (Map.Entry<String, Double> entry : labeled.values().entrySet()) {
        json.writeNumberField(entry.getKey(), entry.getValue().longValue());
      }
      json.writeEndObject();
    }
  }

  private void writeNode(NodeInfo info) throws IOException {
    Member member = ring == null ? null : ring.findMember(info.diskId());

    json.writeStartObject();
    json.writeStringField("name", info.name());
    json.writeStringField("rack", info.rack());
    json.writeStringField("state", health.getState(info).name());
    writePhi(json, node.getMembership().getPhi(info.diskId()));
    json.writeBooleanField("voting", info.voting() && health.canVote(info));
    json.writeStringField("address", info.hasAddress() ? info.address().toString() : null);
    json.writeStringField("disk_id", formatId(info.diskId()));
    json.writeBooleanField("in_ring", member != null);
    json.writeStringField("transition", member == null ? null : member.transition().name());
    json.writeNumberField("copied_epoch", info.copiedEpoch());
    json.writeStringField("evidence", health.describeEvidence(info));
    json.writeNumberField("state_since_ms", findStateStartMillis(info));
    MaintenanceWindow maintenance =
        ring == null ? null : ring.findMaintenance(info.name(), scheduler.getUnixMillis());
    json.writeStringField(
        "maintenance_until",
        maintenance == null ? null : Instant.ofEpochMilli(maintenance.endUnixMillis()).toString());
    json.writeBooleanField("responsive", health.isResponsive(info));
    String notReadyReason = health.findNotReadyReason(info);
    json.writeBooleanField("ready", notReadyReason == null);
    json.writeStringField("not_ready_reason", notReadyReason);
    json.writeBooleanField("lacks_cutoff_records", health.lacksCutoffRecords(info));
    int partitionCount = partitionCounts.getOrDefault(info.diskId(), 0);
    json.writeNumberField("partition_count", partitionCount);
    json.writeNumberField("share", partitionCount / (double) Partitions.COUNT);
    writeProblems(info.problems());
    writeReport(health.findReport(info));
    json.writeEndObject();
  }

  /** A state that only a survey has found is as old as its event. */
  private long findStateStartMillis(NodeInfo info) {
    if (health.getState(info) != info.state()) {
      for (EventLog.Event event : events.reversed()) {
        if (event.state() != null && event.diskId() == info.diskId()) {
          return event.unixMillis();
        }
      }
    }
    return scheduler.getUnixMillis()
        - NANOSECONDS.toMillis(scheduler.getNanos() - info.stateSinceNanos());
  }

  private void writeProblems(List<Problem> problems) throws IOException {
    json.writeArrayFieldStart("problems");
    for (Problem problem : problems) {
      json.writeStartObject();
      json.writeStringField("code", problem.name());
      json.writeStringField("cause", problem.getCause());
      json.writeStringField("remedy", problem.getRemedy());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void writeReport(@Nullable NodeReport report) throws IOException {
    json.writeStringField("activity", report == null ? null : report.activity());
    for (ReportField field : REPORT_FIELDS) {
      if (report == null) {
        json.writeNullField(field.name());
      } else {
        json.writeNumberField(field.name(), field.reader().applyAsLong(report));
      }
    }
    TimingReport timing = report == null ? null : report.timing();
    int seconds = timing == null ? TimingReport.UNKNOWN_SECONDS : timing.remainingSeconds();
    json.writeObjectField(
        "planned_partitions", timing == null ? null : timing.plannedPartitionCount());
    json.writeObjectField(
        "remaining_seconds", seconds == TimingReport.UNKNOWN_SECONDS ? null : seconds);
  }
}
