package io.lumen.cutoff;

import static io.lumen.cutoff.PartitionSets.subtract;

import io.lumen.cutoff.CutoffReport.Entry;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Cutoff;
import io.lumen.ring.Cutoff.Attempt;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives a cut-off's entry in the next epoch from the reports of a stable ring.
 *
 * <p>Invariant: a cut-off is closed only if two homes of each replica set have reported its whole
 * result in the epoch before. Partitions that cannot get one fail no others. All else is policy,
 * and a new attempt is safe, unless the old one is {@linkplain #findFinalPartitions final}.
 */
final class ClosingPlanner {
  private final ReportPoller reports;
  private final Ring ring;
  private final Cutoff cutoff;

  ClosingPlanner(ReportPoller reports, Cutoff cutoff) {
    this.reports = reports;
    this.cutoff = cutoff;
    ring = reports.getRing();
  }

  /**
   * Returns the entry as failed if the reports show that records are lost, or else unchanged. One
   * that {@code isPast} its time, and so cannot be listed again, first closes its other partitions.
   */
  Cutoff planFailure(boolean isPast) {
    if (!cutoff.isUnclosed()) {
      return planLossOfResult();
    }
    var lost = new BitSet();
    for (ReplicaSet set : ring.getReplicaSets()) {
      Map<Member, Entry> entries = reports.findEntries(set, cutoff.time());
      for (Map.Entry<Member, Entry> home : entries.entrySet()) {
        if (!home.getValue().failureCause().isEmpty()) {
          return cutoff.markFailed(
              home.getKey().name() + " " + home.getValue().failureCause(), List.of());
        }
      }
      lost.or(findLostPartitions(set, entries));
    }
    return lost.isEmpty() || (isPast && lost.cardinality() < Partitions.COUNT)
        ? cutoff
        : cutoff.markFailed(describeAbstentions(lost.nextSetBit(0)), List.of());
  }

  /** Returns the partitions that have no result, and too few votes to compute one. */
  private BitSet findLostPartitions(ReplicaSet set, Map<Member, Entry> entries) {
    // A home that has not reported may vote.
    int minVoteCount = ReplicaSet.QUORUM_SIZE - (Ring.RACK_COUNT - entries.size());
    BitSet lost = findHeldByFewer(set, entries.values(), Entry::votingPartitions, minVoteCount);
    if (entries.size() == Ring.RACK_COUNT) {
      lost.or(findFinalPartitions(set, entries));
    }
    lost.and(findHeldByFewer(set, entries.values(), Entry::resultPartitions, 1));
    return lost;
  }

  /**
   * Returns the partitions whose attempts precede a forced epoch, and that clients may have read:
   * the lost members may have chosen an epoch that closed the cut-off. Two homes then had each
   * result, so two votes without one exclude that, but only until a new home has copied the votes.
   */
  private BitSet findFinalPartitions(ReplicaSet set, Map<Member, Entry> entries) {
    var partitions = new BitSet();
    for (Attempt attempt : cutoff.attempts()) {
      if (ring.getMetadata().forcedEpochs().stream()
          .anyMatch(it -> !it.isRecoveryEnd() && it.epoch() > attempt.epoch())) {
        partitions.set(attempt.range().first(), attempt.range().last() + 1);
      }
    }
    if (!partitions.isEmpty()
        && !set.hasChangedSince(ring.getMetadata().forcedEpochs().getLast().epoch() + 1)) {
      partitions.andNot(findHeldByFewer(set, entries.values(), Entry::resultPartitions, 1));
    }
    return partitions;
  }

  private Cutoff planLossOfResult() {
    var lost = new BitSet();
    for (ReplicaSet set : ring.getReplicaSets()) {
      Map<Member, Entry> entries = reports.findEntries(set, cutoff.time());
      if (entries.size() == Ring.RACK_COUNT) {
        lost.or(findHeldByFewer(set, entries.values(), Entry::resultPartitions, 1));
      }
    }
    lost.and(PartitionSets.fromAttempts(cutoff.attempts()));
    return lost.isEmpty()
        ? cutoff
        : failPartitions(
            lost,
            "no home has its records of %d partitions, the first being %d"
                .formatted(lost.cardinality(), lost.nextSetBit(0)));
  }

  private Cutoff failPartitions(BitSet lost, String cause) {
    List<Attempt> readable =
        collectAttempts(partition -> lost.get(partition) ? null : cutoff.findAttempt(partition));
    int readableCount = PartitionSets.fromAttempts(readable).cardinality();
    return cutoff.markFailed(
        readable.isEmpty()
            ? cause
            : "%s; %d of %d partitions can be read"
                .formatted(cause, readableCount, Partitions.COUNT),
        readable);
  }

  private String describeAbstentions(int partition) {
    Map<Member, Entry> entries = reports.findEntries(ring.getReplicaSet(partition), cutoff.time());
    return "two homes of partition %d lack its readings: %s"
        .formatted(
            partition,
            entries.entrySet().stream()
                .filter(it -> !it.getValue().votingPartitions().get(partition))
                .map(it -> it.getKey().name() + " " + describeAbstention(it.getValue()))
                .collect(Collectors.joining(", and ")));
  }

  private String describeAbstention(Entry entry) {
    if (!entry.abstentionCause().isEmpty()) {
      return entry.abstentionCause();
    }
    return ring.hasRecoveredSince(cutoff.createdEpoch())
        ? "became a home when or after 'lumen recover' ran"
        : "found too few homes to copy them from";
  }

  /** Returns the entry as closing, with new attempts where they are due, or as closed or failed. */
  Cutoff planClosing() {
    @Nullable Attempt[] attempts = new Attempt[Partitions.COUNT];
    boolean isComplete = cutoff.storedState() == Cutoff.State.CLOSING;
    long readingCount = 0;
    var lost = new BitSet();
    List<String> causes = new ArrayList<>();
    for (ReplicaSet set : ring.getReplicaSets()) {
      Map<Member, Entry> entries = reports.findEntries(set, cutoff.time());
      BitSet lostOfSet = findLostPartitions(set, entries);
      if (!lostOfSet.isEmpty()) {
        lost.or(lostOfSet);
        causes.add(describeAbstentions(lostOfSet.nextSetBit(0)));
      }
      BitSet partitions = subtract(PartitionSets.fromRanges(set.ranges()), lostOfSet);
      List<Entry> holders =
          entries.values().stream()
              .filter(entry -> subtract(partitions, entry.resultPartitions()).isEmpty())
              .toList();
      if (holders.size() >= getRequiredHolderCount()) {
        readingCount += holders.getFirst().readingCounts().getOrDefault(set.index(), 0L);
        continue;
      }
      List<Member> owners =
          entries.keySet().stream()
              .filter(home -> Objects.requireNonNull(entries.get(home)).scarceResource().isEmpty())
              .toList();
      if (reports.isStalled(set) && entries.size() - owners.size() >= ReplicaSet.QUORUM_SIZE) {
        lost.or(partitions);
        causes.add(describeShortage(entries));
        continue;
      }
      isComplete = false;
      BitSet due =
          reports.isStalled(set)
              ? findHeldByFewer(
                  set, entries.values(), Entry::resultPartitions, ReplicaSet.QUORUM_SIZE)
              : findUnassigned(set, entries);
      due.andNot(
          findHeldByFewer(set, entries.values(), Entry::votingPartitions, ReplicaSet.QUORUM_SIZE));
      due.andNot(findFinalPartitions(set, entries));
      if (owners.size() >= ReplicaSet.QUORUM_SIZE) {
        assignPartitions(due, owners, attempts);
      }
    }
    if (isComplete) {
      return lost.isEmpty()
          ? cutoff.markClosed(readingCount)
          : failPartitions(lost, causes.getFirst());
    }
    return cutoff.markClosing(
        collectAttempts(it -> attempts[it] != null ? attempts[it] : cutoff.findAttempt(it)));
  }

  /**
   * Returns the partitions without an attempt, and those that no home has and whose owner does not
   * compute them, because the homes have changed.
   */
  private BitSet findUnassigned(ReplicaSet set, Map<Member, Entry> entries) {
    BitSet unheld = findHeldByFewer(set, entries.values(), Entry::resultPartitions, 1);
    return PartitionSets.filter(
        PartitionSets.fromRanges(set.ranges()),
        partition -> {
          Attempt attempt = cutoff.findAttempt(partition);
          return attempt == null || (unheld.get(partition) && set.hasChangedSince(attempt.epoch()));
        });
  }

  private static int getRequiredHolderCount() {
    return ReplicaSet.QUORUM_SIZE;
  }

  private static String describeShortage(Map<Member, Entry> entries) {
    return entries.entrySet().stream()
        .filter(it -> !it.getValue().scarceResource().isEmpty())
        .map(it -> it.getKey().name() + " lacks the " + it.getValue().scarceResource())
        .collect(Collectors.joining(", and ", "its result does not fit: ", ""));
  }

  /**
   * Divides new partitions equally. A stalled attempt passes to the next owner, so it comes to a
   * home that reaches both others, if there is one.
   */
  private void assignPartitions(BitSet due, List<Member> owners, @Nullable Attempt[] attempts) {
    List<Long> runIds =
        owners.stream()
            .map(home -> Objects.requireNonNull(reports.findReport(home)).runId())
            .toList();
    int[] partitions = due.stream().toArray();
    for (int index = 0; index < partitions.length; index++) {
      Attempt previous = cutoff.findAttempt(partitions[index]);
      int previousIndex = previous == null ? -1 : runIds.indexOf(previous.ownerRunId());
      int ownerIndex =
          previousIndex < 0
              ? index * runIds.size() / partitions.length
              : (previousIndex + 1) % runIds.size();
      attempts[partitions[index]] =
          new Attempt(PartitionRange.ALL, ring.getEpoch() + 1, runIds.get(ownerIndex));
    }
  }

  /** Returns the fewest attempts that give each partition the epoch and owner of {@code source}. */
  private static List<Attempt> collectAttempts(IntFunction<@Nullable Attempt> source) {
    List<Attempt> attempts = new ArrayList<>();
    for (int first = 0, end; first < Partitions.COUNT; first = end) {
      Attempt attempt = source.apply(first);
      end = first + 1;
      while (attempt != null && end < Partitions.COUNT && isSame(attempt, source.apply(end))) {
        end++;
      }
      if (attempt != null) {
        var range = new PartitionRange(first, end - 1);
        attempts.add(new Attempt(range, attempt.epoch(), attempt.ownerRunId()));
      }
    }
    return attempts;
  }

  private static boolean isSame(Attempt left, @Nullable Attempt right) {
    return right != null
        && left.epoch() == right.epoch()
        && left.ownerRunId() == right.ownerRunId();
  }

  /** Returns the set's partitions that fewer than {@code count} entries have; 2 at most. */
  private static BitSet findHeldByFewer(
      ReplicaSet set, Collection<Entry> entries, Function<Entry, BitSet> getter, int count) {
    var heldOnce = new BitSet();
    var heldTwice = new BitSet();
    for (Entry entry : entries) {
      heldTwice.or(PartitionSets.intersect(heldOnce, getter.apply(entry)));
      heldOnce.or(getter.apply(entry));
    }
    return count <= 0
        ? new BitSet()
        : subtract(PartitionSets.fromRanges(set.ranges()), count == 1 ? heldOnce : heldTwice);
  }
}
