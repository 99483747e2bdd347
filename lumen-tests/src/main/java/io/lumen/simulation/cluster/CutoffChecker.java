package io.lumen.simulation.cluster;

import io.lumen.client.RecordList;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.ring.Cutoff;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.storage.LookupVisitor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks C1 to C4 for the cut-offs of the rings that nodes adopt, and for what is read of them. */
final class CutoffChecker implements NodeListener {
  /** {@code time} is 0 for a key without a version. */
  private record Answer(Optional<Version> version, long time) {}

  private record SentValue(ByteBuffer key, KeyVersion version, long valueHash) {
    static SentValue fromRecord(ByteBuffer buffer, int offset) {
      return new SentValue(
          ByteBuffer.wrap(Records.copyKey(buffer, offset)),
          KeyVersion.fromRecord(buffer, offset),
          Records.getValueHash(buffer, offset));
    }
  }

  /** What is known of the cut-off of one time. */
  private static final class History {
    long closingStartNanos = Long.MAX_VALUE;
    boolean wasClosed;
    boolean hasAbstention;
    final Map<Meter, Answer> answers = new HashMap<>();
  }

  private final SimulatedCluster cluster;
  private final Map<Long, History> historiesByTime = new HashMap<>();
  private final Map<SimulatedNode, Ring> checkedRings = new HashMap<>();

  /** Those that have replaced another value, or reached a home after a higher version. */
  private final Set<SentValue> validValues = new HashSet<>();

  /** The disks that held another value when a value reached them. */
  private final Map<SentValue, Set<Long>> rejectingDiskIds = new HashMap<>();

  CutoffChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  private History getHistory(long time) {
    return historiesByTime.computeIfAbsent(time, _ -> new History());
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Rings are immutable, and each instance is checked once.
  public void onTask(SimulatedNode node) {
    Ring ring = node.getRing();
    if (ring != null && checkedRings.put(node, ring) != ring) {
      ring.getCutoffs().cutoffs().forEach(cutoff -> checkEntry(ring, cutoff));
    }
  }

  @Override
  public void onRequest(SimulatedNode node, long senderDiskId, Frame request) {
    if (request.type() == FrameType.FETCH_CUTOFF || request.type() == FrameType.GET_CUTOFF_REPORT) {
      node.getNode().getCutoffs().measureUsage().stream()
          .filter(usage -> !usage.abstentionCause().isEmpty())
          .forEach(usage -> getHistory(usage.cutoff().time()).hasAbstention = true);
    } else if (request.type().isReplication()) {
      recordSentValues(node, request);
    }
  }

  private void recordSentValues(SimulatedNode node, Frame request) {
    RecordBatch batch = new RecordBatch().wrapRecords(request.body());
    ByteBuffer buffer = batch.getBuffer();
    LookupVisitor visitor =
        (index, stored, storedOffset, _) -> {
          if (stored == null) {
            return;
          }
          int offset = batch.getOffset(index);
          int order = Records.compareIgnoringValues(stored, storedOffset, buffer, offset);
          if (order > 0
              || (order == 0 && followsHigherVersion(batch, index))
              || request.type() == FrameType.REPLACE_VALUES) {
            validValues.add(SentValue.fromRecord(buffer, offset));
          } else if (order == 0 && !Records.isDuplicate(stored, storedOffset, buffer, offset)) {
            rejectingDiskIds
                .computeIfAbsent(SentValue.fromRecord(buffer, offset), _ -> new HashSet<>())
                .add(node.getDiskId());
          }
        };
    node.getContext().store.lookUpInBackground(batch, visitor);
  }

  /** A home applies a batch in order, so an earlier record may have replaced the stored one. */
  private static boolean followsHigherVersion(RecordBatch batch, int index) {
    ByteBuffer buffer = batch.getBuffer();
    int offset = batch.getOffset(index);
    return IntStream.range(0, index)
        .map(batch::getOffset)
        .anyMatch(
            earlier ->
                Records.haveSameKey(buffer, earlier, buffer, offset)
                    && Records.compareIgnoringValues(buffer, earlier, buffer, offset) > 0);
  }

  private void checkEntry(Ring ring, Cutoff cutoff) {
    History history = getHistory(cutoff.time());
    switch (cutoff.storedState()) {
      case CLOSING -> {
        Invariant.C1.check(
            cluster.getLatestUnixMillis() / 1000 > cutoff.time(),
            "the closing began before its time: %s",
            cutoff);
        history.closingStartNanos =
            Math.min(history.closingStartNanos, cluster.getSimulation().getNanos());
      }
      case CLOSED -> history.wasClosed = true;
      case FAILED ->
          Invariant.C4.check(
              !ring.getMetadata().forcedEpochs().isEmpty()
                  || (!history.wasClosed
                      && (history.hasAbstention
                          || cutoff.failure().contains("does not fit")
                          || hasFailedByConflict(cutoff))),
              "%s has failed without a recovery, an abstention, a conflict or a lack of capacity",
              cutoff);
      default -> {}
    }
  }

  private boolean hasFailedByConflict(Cutoff cutoff) {
    return cluster.getMeters().getAll().stream()
        .filter(
            meter -> cutoff.failure().contains("one version in partition " + meter.partition + ","))
        .flatMap(meter -> meter.versions.stream())
        .anyMatch(it -> it.minTime <= cutoff.time() && mayHaveLaterValue(it, cutoff.time()));
  }

  /** Returns whether another value of {@code version} may have a time after {@code time}. */
  private static boolean mayHaveLaterValue(Version version, long time) {
    return version.meter.findVersions(version.keyVersion).stream()
        .anyMatch(it -> !it.equals(version) && (!it.hasWriterTime || it.foreignReceiveTime > time));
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
    Version version = meter.identify(records.getBuffer(), records.getOffset(index));
    Invariant.C1.check(
        records.getReceiveTime(index) <= time && version.minTime <= time,
        "the cut-off at %d has %s, whose time is %d",
        time,
        version,
        Math.max(records.getReceiveTime(index), version.minTime));
    checkAnswer(time, meter, new Answer(Optional.of(version), records.getReceiveTime(index)));
    SentValue value = SentValue.fromRecord(records.getBuffer(), records.getOffset(index));
    if (!validValues.contains(value)) {
      checkWinningValue(time, version, rejectingDiskIds.getOrDefault(value, Set.of()).size());
    }
  }

  /**
   * A value that timed out may still count as a late write, once a higher version is stored. No
   * fault excuses one that two homes have rejected for a value after the cut-off's time.
   */
  private void checkWinningValue(long time, Version answer, int rejectionCount) {
    if (!answer.hasConflictOutcome && answer.meter.getLastVersion().isAbove(answer.keyVersion)) {
      return;
    }
    for (Version other : answer.meter.findVersions(answer.keyVersion)) {
      Invariant.C1.check(
          other.equals(answer)
              || other.savedNanos >= getHistory(time).closingStartNanos
              || ((other.minTime <= time || rejectionCount < ReplicaSet.QUORUM_SIZE)
                  && cluster.getSavedValues().mayBeReplaced(other)),
          "the cut-off at %d has a value of %s that lost to a SAVED one",
          time,
          answer);
    }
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
