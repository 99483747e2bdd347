package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.client.RecordList;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.protocol.Versions;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.CutoffRequest;
import io.lumen.ring.CutoffSchedule;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks C1 to C6 for the cut-offs of the rings that nodes adopt, and for what is read of them. Its
 * exceptions are those of docs/known-issues.md, and of "Failures" in docs/operations/billing.md.
 */
final class CutoffChecker implements NodeListener {
  private static final Pattern LACKING_PARTITION = Pattern.compile("two homes of partition (\\d+)");
  private static final Pattern UNDECIDED_PARTITION = Pattern.compile("version in partition (\\d+)");

  /** {@code time} is 0 for a key without a version. */
  private record Answer(Optional<Version> version, long time) {}

  private record VersionOfKey(ByteBuffer key, KeyVersion version) {}

  /** A written value, and the bounds of the time with which a home can store it. */
  private record SentValue(VersionOfKey version, ByteBuffer value, long minTime, long maxTime) {}

  /** What is known of the cut-off of one time. */
  private static final class History {
    long listingNanos = Long.MAX_VALUE;
    long closingStartNanos = Long.MAX_VALUE;
    boolean wasCloseRequested;
    boolean wasClosed;
    boolean hasFailed;
    final Set<Long> abstainingDiskIds = new HashSet<>();
    final Map<Meter, Answer> answers = new HashMap<>();
  }

  /** A run of a node, as of its latest task. Its age includes the forward steps of its clock. */
  private static final class Run {
    long nanos;
    long unixMillis;
    long maxUnixMillis;
    long ageNanos;
  }

  private final SimulatedCluster cluster;
  private final Map<Long, Run> runsById = new HashMap<>();
  private final Map<Long, History> historiesByTime = new HashMap<>();
  private final Map<SimulatedNode, Ring> checkedRings = new HashMap<>();
  private final CutoffValues values = new CutoffValues(historiesByTime.keySet());
  private final List<SentValue> untrackedValues = new ArrayList<>();
  private final AbstentionChecker abstentions;

  CutoffChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    abstentions = new AbstentionChecker(cluster);
  }

  private History getHistory(long time) {
    return historiesByTime.computeIfAbsent(time, _ -> new History());
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Rings are immutable, and each instance is checked once.
  public void onTask(SimulatedNode node) {
    recordRun(node.getContext());
    boolean hasNewHook = values.observeHook(node);
    Ring ring = node.getRing();
    abstentions.observeClock(node);
    if (ring != null && (checkedRings.put(node, ring) != ring || hasNewHook)) {
      recordAbstentions(node);
      ring.getCutoffs().cutoffs().forEach(cutoff -> checkEntry(node, cutoff));
      checkFutureDays(ring.getCutoffs());
    }
  }

  private void recordRun(NodeContext context) {
    long nanos = context.scheduler.getNanos();
    long unixMillis = context.scheduler.getUnixMillis();
    Run run = runsById.computeIfAbsent(context.runId, _ -> new Run());
    if (run.unixMillis != 0) {
      run.ageNanos +=
          Math.max(nanos - run.nanos, MILLISECONDS.toNanos(unixMillis - run.unixMillis));
    }
    run.nanos = nanos;
    run.unixMillis = unixMillis;
    run.maxUnixMillis = Math.max(run.maxUnixMillis, cluster.getLatestUnixMillis());
  }

  @Override
  public void onRequest(SimulatedNode node, long senderDiskId, Frame frame) {
    if (frame.type() == FrameType.CHANGE_CUTOFFS) {
      CutoffRequest request = CutoffRequest.decode(new ByteSource(frame.body()));
      if (request.kind() == CutoffRequest.Kind.CLOSE) {
        getHistory(request.time()).wasCloseRequested = true;
      }
    }
  }

  /** Returns whether a node that ran at or after the close time had run for the whole delay. */
  private boolean hasRunForDelay(Cutoff cutoff) {
    long delaySeconds = Math.min(cutoff.closeTime() - cutoff.time(), HOURS.toSeconds(1));
    return runsById.values().stream()
        .filter(run -> run.maxUnixMillis / 1000 + 1 >= cutoff.closeTime())
        .anyMatch(run -> NANOSECONDS.toSeconds(run.ageNanos) + 1 >= delaySeconds);
  }

  /** The schedule lists no time twice, so each listed time must stay until it has passed. */
  private void checkFutureDays(CutoffList list) {
    CutoffSchedule schedule = list.schedule();
    if (schedule != null) {
      long now = cluster.getLatestUnixMillis() / 1000;
      for (long time = schedule.findTimeAfter(now);
          time <= list.scheduledTime();
          time = schedule.findTimeAfter(time)) {
        Invariant.C5.check(
            list.findCutoff(time) != null || !historiesByTime.containsKey(time),
            "the daily cut-off at %d is no longer listed",
            time);
      }
    }
  }

  private void recordAbstentions(SimulatedNode node) {
    for (var usage : node.getNode().getCutoffs().measureUsage()) {
      long time = usage.cutoff().time();
      if (!usage.abstentionCause().isEmpty()
          && getHistory(time).abstainingDiskIds.add(node.getDiskId())) {
        abstentions.checkAbstention(node, time, usage.abstentionCause());
      }
    }
  }

  /** Call it before {@code record} is sent. The homes' clocks or an import decide its time. */
  void recordUntrackedWrite(RecordList record) {
    long restoredTime = Records.getReceiveTime(record.getBuffer(), record.getOffset(0));
    long now = cluster.getEarliestUnixMillis() / 1000;
    untrackedValues.add(
        new SentValue(
            new VersionOfKey(ByteBuffer.wrap(record.getKey(0)), record.getVersion(0)),
            ByteBuffer.wrap(record.getValue(0)),
            restoredTime == 0 ? now : Math.min(now, restoredTime),
            restoredTime == 0 ? Long.MAX_VALUE : restoredTime));
  }

  private void checkEntry(SimulatedNode node, Cutoff cutoff) {
    History history = getHistory(cutoff.time());
    history.listingNanos = Math.min(history.listingNanos, cluster.getSimulation().getNanos());
    switch (cutoff.storedState()) {
      case CLOSING -> {
        Invariant.C1.check(
            cluster.getLatestUnixMillis() / 1000 > cutoff.time(),
            "the closing began before its time: %s",
            cutoff);
        Invariant.C6.check(
            history.wasCloseRequested || hasRunForDelay(cutoff),
            "no node has run for the delay of %s",
            cutoff);
        history.closingStartNanos =
            Math.min(history.closingStartNanos, cluster.getSimulation().getNanos());
        values.inspectLiveRecords(node, cutoff.time());
      }
      case CLOSED -> recordClosing(cutoff, history);
      case FAILED -> {
        Invariant.C4.check(
            history.hasFailed || isFailureAllowed(cutoff, history),
            "%s has failed, but its cause has not occurred",
            cutoff);
        history.hasFailed = true;
        if (cutoff.hasResult()) {
          recordClosing(cutoff, history);
        }
      }
      default -> {}
    }
  }

  private void recordClosing(Cutoff cutoff, History history) {
    if (!history.wasClosed) {
      history.wasClosed = true;
      cluster.getRunningNodes().forEach(it -> values.inspectLiveRecords(it, cutoff.time()));
    }
  }

  /** Returns whether the cause that {@code cutoff} names has occurred, at the homes it concerns. */
  private boolean isFailureAllowed(Cutoff cutoff, History history) {
    String cause = cutoff.failure();
    if (cause.contains("'lumen recover' ran") || cause.contains("no home has its records")) {
      return hasRecoveredSince(cutoff.createdEpoch());
    } else if (history.wasClosed) {
      return false;
    }
    List<Integer> lackingPartitions = parsePartitions(LACKING_PARTITION, cause);
    List<Integer> undecidedPartitions = parsePartitions(UNDECIDED_PARTITION, cause);
    if (lackingPartitions.isEmpty()) {
      return cause.contains("does not fit")
          && abstentions.isShortageConfirmed(cause, history.listingNanos);
    }
    return lackingPartitions.stream().allMatch(it -> lacksTwoHomes(cutoff, it))
        && undecidedPartitions.stream().allMatch(it -> mayBeUndecided(cutoff, it));
  }

  private static List<Integer> parsePartitions(Pattern pattern, String cause) {
    return pattern.matcher(cause).results().map(it -> Integer.parseInt(it.group(1))).toList();
  }

  /** A new home has no answers if one source abstains, and another is lost or DOWN. */
  private boolean lacksTwoHomes(Cutoff cutoff, int partition) {
    History history = getHistory(cutoff.time());
    List<Long> diskIds = findHomeDiskIds(cutoff.createdEpoch(), partition);
    List<Long> voterDiskIds = diskIds.stream().filter(it -> !hasAbstained(it, history)).toList();
    int abstentionCount = diskIds.size() - voterDiskIds.size();
    return abstentionCount >= ReplicaSet.QUORUM_SIZE
        || (abstentionCount == 1
            && diskIds.size() > Ring.RACK_COUNT
            && voterDiskIds.stream().anyMatch(it -> wasDownOrLost(it, history.listingNanos)));
  }

  private boolean mayBeUndecided(Cutoff cutoff, int partition) {

    boolean hadEarlierLevel =
        cluster.getRings().getRingsFrom(cutoff.createdEpoch()).stream()
            .anyMatch(it -> it.getFeatureLevel() < Versions.LEVEL_5);
    return hadEarlierLevel && hasConflict(partition, cutoff.time());
  }

  private boolean hasRecoveredSince(int epoch) {
    return cluster.getRings().getRingsFrom(epoch).stream()
        .anyMatch(
            ring ->
                ring.getKind() == Ring.Kind.RECOVERY
                    || ring.getMetadata().forcedEpochs().stream()
                        .anyMatch(it -> it.epoch() > epoch));
  }

  private List<Long> findHomeDiskIds(int epoch, int partition) {
    return cluster.getRings().getRingsFrom(epoch).stream()
        .flatMap(ring -> ring.getReplicaSet(partition).homes().stream())
        .map(Member::diskId)
        .distinct()
        .toList();
  }

  private static boolean hasAbstained(long diskId, History history) {
    return history.abstainingDiskIds.contains(diskId);
  }

  /**
   * Returns whether a version in {@code partition} has two values, one of them not after {@code
   * time}.
   */
  private boolean hasConflict(int partition, long time) {
    Stream<SentValue> trackedValues =
        cluster.getMeters().getAll().stream()
            .flatMap(meter -> meter.versions.stream())
            .filter(Version::mayExist)
            .map(CutoffChecker::toSentValue);
    Collection<List<SentValue>> groups =
        Stream.concat(trackedValues, untrackedValues.stream())
            .filter(it -> Partitions.compute(it.version().key().array()) == partition)
            .collect(Collectors.groupingBy(SentValue::version))
            .values();
    for (List<SentValue> group : groups) {
      for (SentValue early : group) {
        if (early.minTime() <= time
            && group.stream().anyMatch(other -> !other.value().equals(early.value()))) {
          return true;
        }
      }
    }
    return false;
  }

  private static SentValue toSentValue(Version version) {
    return new SentValue(
        new VersionOfKey(ByteBuffer.wrap(version.meter.key), version.keyVersion),
        ByteBuffer.wrap(version.value),
        version.minTime,
        version.foreignReceiveTime == 0 ? Long.MAX_VALUE : version.foreignReceiveTime);
  }

  /** Checks a record that a read or a scan of the cut-off has returned for {@code meter}. */
  void checkRecord(long time, Meter meter, RecordList records, int index) {
    Invariant.P7.check(
        Arrays.equals(meter.key, records.getKey(index)),
        "the answer for %s has another key",
        meter);
    if (records.getVersion(index).equals(KeyVersion.NEVER_WRITTEN)) {
      checkAbsence(time, meter);
      return;
    }
    Version version = meter.identifyInCutoff(records.getBuffer(), records.getOffset(index));
    Invariant.C1.check(
        records.getReceiveTime(index) <= time
            && (version.isConflictMarker || version.minTime <= time),
        "the cut-off at %d has %s, whose time is %d",
        time,
        version,
        Math.max(records.getReceiveTime(index), version.minTime));
    checkAnswer(time, meter, new Answer(Optional.of(version), records.getReceiveTime(index)));
    if (version.isConflictMarker) {
      cluster.incrementCounter("conflicts read of cut-offs");
      return;
    }
    CutoffValues.Homes homes = values.getHomes(time, records.getBuffer(), records.getOffset(index));
    for (Version other : meter.findVersions(version.keyVersion)) {
      Invariant.C1.check(
          other.equals(version)
              || other.savedNanos >= getHistory(time).closingStartNanos
              || mayKeepLosingValue(time, other, homes),
          "the cut-off at %d has a value of %s that lost to a SAVED one: holderCount=%d, rejectionCount=%d, wasLate=%b",
          time,
          version,
          homes.holderDiskIds.size(),
          homes.rejectingDiskIds.size(),
          homes.wasLate);
    }
  }

  /** {@code homes} describes the value that the cut-off has instead of {@code saved}. */
  private boolean mayKeepLosingValue(long time, Version saved, CutoffValues.Homes homes) {
    SavedValueChecker.FirstWrite first = cluster.getSavedValues().getFirstWrite(saved);
    List<Long> diskIds = findHomeDiskIds(first.ring().getEpoch(), saved.meter.partition);
    if (cluster.getSavedValues().mayBeReplaced(saved)) {
      return true;
    } else if (toSentValue(saved).maxTime() <= time) {
      return false;
    } else if (homes.holderDiskIds.size() >= ReplicaSet.QUORUM_SIZE
        && homes.wasLate
        && saved.meter.hasHigherConflict(saved.keyVersion)) {
      return true; // That conflict may have replaced the rejections in the conflict spaces.
    } else if (homes.rejectingDiskIds.isEmpty()) {
      return saved.meter.getLastVersion().isAbove(saved.keyVersion);
    }
    // The other homes take over the rejections of one that leaves.
    ReplicaSet set = cluster.getRings().getLatest().getReplicaSet(saved.meter.partition);
    boolean mayLackAnyPage = diskIds.stream().anyMatch(it -> mayLackPage(it, time, first.nanos()));
    return homes.rejectingDiskIds.stream()
        .allMatch(
            it -> set.findHome(it) < 0 ? mayLackAnyPage : mayLackPage(it, time, first.nanos()));
  }

  private boolean mayLackPage(long diskId, long time, long sinceNanos) {
    return wasDownOrLost(diskId, sinceNanos) || hasAbstained(diskId, getHistory(time));
  }

  private boolean wasDownOrLost(long diskId, long sinceNanos) {
    return cluster.getSavedValues().wasDownSince(diskId, sinceNanos)
        || cluster.getDurability().wasLost(diskId);
  }

  void checkAbsence(long time, Meter meter) {
    checkAnswer(time, meter, new Answer(Optional.empty(), 0));
  }

  private void checkAnswer(long time, Meter meter, Answer answer) {
    History history = getHistory(time);
    Invariant.C3.check(history.wasClosed, "the cut-off at %d was read before it was closed", time);
    Answer first = history.answers.putIfAbsent(meter, answer);
    if (first != null) {
      Invariant.C3.check(
          first.equals(answer), "the cut-off at %d had %s, and now has %s", time, first, answer);
      return;
    }
    KeyVersion version = answer.version().map(it -> it.keyVersion).orElse(KeyVersion.NEVER_WRITTEN);
    Stream<Meter.TimedWrite> required =
        meter.timedWrites.stream()
            .filter(it -> it.maxTime() <= time && it.answerNanos() < history.closingStartNanos);
    required.forEach(
        write ->
            Invariant.C2.check(
                !write.version().isAbove(version),
                "the cut-off at %d has %s#%s, but lacks %s",
                time,
                meter,
                version,
                write));
  }
}
