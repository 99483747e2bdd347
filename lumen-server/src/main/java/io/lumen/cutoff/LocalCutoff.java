package io.lumen.cutoff;

import static io.lumen.cutoff.PartitionSets.complement;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.ring.Cutoff;
import io.lumen.storage.KeySpaces;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What one home has of one cut-off, in three key spaces.
 *
 * <p>Its <em>open answer</em> for a key is the maximum of the entry in the open space, and the live
 * record if that is not later than the cut-off. The result space has what the ring's attempts have
 * computed from the open answers of several homes. The conflict space has each key's highest
 * version that is known to have values on both sides of the cut-off's time.
 */
final class LocalCutoff {
  Cutoff cutoff;

  /**
   * The partitions whose open answers are a vote: they are at least each write up to the cut-off's
   * time that this home, or one whose partition it has taken over, has acknowledged.
   */
  final BitSet votingPartitions;

  /** The partitions for which the result space has all records of the ring's attempt. */
  final BitSet resultPartitions;

  /**
   * Why this home has no open space, or empty. That is final while it has a later reading: a copy
   * from the other homes could miss a write that this home has acknowledged, and that is still on
   * its way to them.
   */
  String abstentionCause;

  /** The partitions for which this run has merged the other homes' open answers. */
  final BitSet mergedPartitions = new BitSet();

  /** The disks that have served while this run was merging. It needs the answers of each. */
  final Set<Long> refreshSourceDiskIds = new HashSet<>();

  /** What the latest page of a result did not fit in, or empty. */
  String scarceResource = "";

  LocalCutoff(Cutoff cutoff) {
    this(cutoff, new BitSet(), new BitSet(), "");
  }

  private LocalCutoff(
      Cutoff cutoff, BitSet votingPartitions, BitSet resultPartitions, String abstentionCause) {
    this.cutoff = cutoff;
    this.votingPartitions = votingPartitions;
    this.resultPartitions = resultPartitions;
    this.abstentionCause = abstentionCause;
  }

  int getOpenSpaceId() {
    return 3 * cutoff.createdEpoch();
  }

  int getResultSpaceId() {
    return getOpenSpaceId() + 1;
  }

  int getConflictSpaceId() {
    return getOpenSpaceId() + 2;
  }

  List<Integer> getSpaceIds() {
    return List.of(getOpenSpaceId(), getResultSpaceId(), getConflictSpaceId());
  }

  boolean hasOpenSpace() {
    return cutoff.isUnclosed() && abstentionCause.isEmpty();
  }

  /**
   * Adopts the entry of a later ring, and drops what that makes invalid.
   *
   * @param ownPartitions those of which this node is a home
   * @param oldHomePartitions a new home votes only after a copy in the current epoch
   */
  void adoptEntry(Cutoff next, BitSet ownPartitions, BitSet oldHomePartitions, KeySpaces spaces) {
    Cutoff previous = cutoff;
    cutoff = next;
    BitSet validResults =
        previous.attempts().equals(next.attempts())
            ? ownPartitions
            : PartitionSets.filter(ownPartitions, it -> hasSameAttempt(previous, next, it));
    resultPartitions.and(validResults);
    spaces.dropPartitions(getResultSpaceId(), complement(validResults));
    votingPartitions.and(oldHomePartitions);
    retainOpenPartitions(hasOpenSpace() ? ownPartitions : new BitSet(), spaces);
  }

  /** Drops all other records, including those whose drop a damaged log has lost. */
  void retainOnlyResults(BitSet partitions, KeySpaces spaces) {
    resultPartitions.and(partitions);
    spaces.dropPartitions(getResultSpaceId(), complement(resultPartitions));
    retainOpenPartitions(new BitSet(), spaces);
  }

  private static boolean hasSameAttempt(Cutoff previous, Cutoff next, int partition) {
    return findAttemptEpoch(previous, partition) == findAttemptEpoch(next, partition);
  }

  private static int findAttemptEpoch(Cutoff cutoff, int partition) {
    Cutoff.Attempt attempt = cutoff.findAttempt(partition);
    return attempt == null ? 0 : attempt.epoch();
  }

  void abstain(String cause, KeySpaces spaces) {
    abstentionCause = cause;
    retainOpenPartitions(new BitSet(), spaces);
  }

  private void retainOpenPartitions(BitSet partitions, KeySpaces spaces) {
    votingPartitions.and(partitions);
    mergedPartitions.and(votingPartitions);
    spaces.dropPartitions(getOpenSpaceId(), complement(partitions));
    spaces.dropPartitions(getConflictSpaceId(), complement(partitions));
  }

  void encode(ByteSink sink) {
    cutoff.encode(sink);
    sink.putBytes(votingPartitions.toByteArray()).putBytes(resultPartitions.toByteArray());
    sink.putString(abstentionCause);
  }

  static LocalCutoff decode(ByteSource source) {
    return new LocalCutoff(
        Cutoff.decode(source),
        BitSet.valueOf(source.getBytes()),
        BitSet.valueOf(source.getBytes()),
        source.getString());
  }
}
