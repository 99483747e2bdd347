package io.lumen.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.ResetTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides in which generation each exported version is written. A generation is only a count of
 * resets, which a recovery can lower and another cluster need not share, so it cannot show by
 * itself that the version is the newer one.
 *
 * <p>Invariants: a reset is repeated only over a version that was received before it. A version
 * does not cross a stored reset that it does not show. If the times prove no order, the stored
 * reading stays, and the outcome is CONFLICT. A stored version that may be the old meter's takes
 * only a {@linkplain ResetTimes#computeProvisionalMillis provisional} reset time, and sequences
 * order two such versions only if they have the same origin. RestoreModelTest checks these rules on
 * all short histories of two clusters.
 */
final class RestorePlan {
  /** The arguments of {@link GenerationChanger#replaceWithMarker}. */
  record Reset(KeyVersion replaced, RecordList marker) {}

  private final RecordList versions;
  private final long nowMillis;
  private final long clusterId;
  private final Outcome[] outcomes;
  private final int[] generations;
  private final long[] resetIds;
  private final @Nullable Reset[] resets;
  private final List<Reset> missingResets = new ArrayList<>();
  private final int[] writtenIndexes;

  /** {@code current} is the result of reading {@link #listKeys}. */
  RestorePlan(RecordList versions, ReadResult current, long nowMillis, long clusterId) {
    this.clusterId = clusterId;
    this.versions = versions;
    this.nowMillis = nowMillis;
    outcomes = new Outcome[versions.size()];
    generations = new int[versions.size()];
    resetIds = new long[versions.size()];
    resets = new Reset[versions.size()];
    for (int index = 0, keyIndex = 0; index < versions.size(); index++) {
      if (versions.getGeneration(index) == 0) {
        continue;
      }
      LumenException failure = current.failures().get(keyIndex);
      if (failure != null) {
        outcomes[index] = failure.getOutcome();
      } else {
        planVersion(index, current, keyIndex);
      }
      keyIndex++;
    }
    writtenIndexes =
        IntStream.range(0, outcomes.length).filter(index -> outcomes[index] == null).toArray();
  }

  private void planVersion(int index, ReadResult current, int keyIndex) {
    RecordList stored = current.records();
    int storedGeneration = stored.getGeneration(keyIndex);
    int nextGeneration = Math.max(versions.getGeneration(index), storedGeneration + 1);
    boolean isUnordered = isStoredVersionUnordered(index, stored, keyIndex);
    boolean isProvisional = isResetProvisional(index, stored, keyIndex);
    boolean isClamped = versions.getResetMillis(index) > nowMillis;
    boolean isLower = isHigher(stored, keyIndex, versions, index);
    boolean isDifferent = isLower || isHigher(versions, index, stored, keyIndex);
    if (!isProvisional && followsSameReset(index, stored, keyIndex)) {
      if (getOrigin(versions, index) != getOrigin(stored, keyIndex) && isDifferent) {
        outcomes[index] = Outcome.CONFLICT; // Two clusters have assigned the same provisional time.
      }
      generations[index] = storedGeneration;
      resetIds[index] = stored.getResetId(keyIndex);
    } else if (repeatsReset(index, stored, keyIndex)) {
      if (mayFollowDuplicateReset(stored, keyIndex, versions, index)) {
        outcomes[index] = Outcome.CONFLICT;
        return;
      }
      generations[index] = nextGeneration;
      resetIds[index] = getResetId(index);
      resets[index] = new Reset(current.getVersion(keyIndex), createMarker(index, nextGeneration));
    } else if ((isUnordered && isClamped)
        || mayFollowDuplicateReset(versions, index, stored, keyIndex)) {
      outcomes[index] = Outcome.CONFLICT;
    } else if (isResetMissing(index, stored, keyIndex)) {
      // The stored version is above the named one, so it cancels this reset and inherits its time.
      var lowestVersion = new KeyVersion(storedGeneration, Records.ABSENT, false);
      missingResets.add(new Reset(lowestVersion, createMarker(index, nextGeneration)));
    } else if (isUnordered) {
      outcomes[index] = Outcome.CONFLICT;
    } else if (isProvisional) {
      if (isLower || (isDifferent && getOrigin(versions, index) != 0)) {
        outcomes[index] = Outcome.CONFLICT;
      }
      generations[index] = storedGeneration;
      resetIds[index] = getResetId(index);
    } else if (isClamped && isHigher(versions, index, stored, keyIndex)) {
      outcomes[index] = Outcome.CONFLICT; // The stored reset may be this one, with a clamped time.
    } else if (getSequence(versions, index) == Records.ABSENT) {
      outcomes[index] = Outcome.SUPERSEDED;
    }
  }

  /** Returns the keys of the versions above generation 0. */
  static RecordList listKeys(RecordList versions) {
    var keys = new RecordList();
    for (int index = 0; index < versions.size(); index++) {
      if (versions.getGeneration(index) > 0) {
        keys.addKey(versions.getKey(index));
      }
    }
    return keys;
  }

  /**
   * Returns the resets that precede a stored version which does not show them. No version may be
   * written until they are recorded, or one from before them could replace it.
   */
  List<Reset> getMissingResets() {
    return missingResets;
  }

  RecordList getVersionsToWrite() {
    RecordList written = versions.copyWithResetTimes(writtenIndexes, index -> resetIds[index]);
    for (int index = 0; index < written.size(); index++) {
      Records.setGeneration(
          written.getBuffer(), written.getOffset(index), generations[writtenIndexes[index]]);
    }
    return written;
  }

  /**
   * Returns the reset that must precede the version at {@code index} of {@link
   * #getVersionsToWrite}, or null if it needs none.
   */
  @Nullable Reset findReset(int index) {
    return resets[writtenIndexes[index]];
  }

  /** Returns the outcomes of all versions, given those of {@link #getVersionsToWrite}. */
  Outcome[] mergeOutcomes(Outcome[] writeOutcomes) {
    for (int index = 0; index < writtenIndexes.length; index++) {
      outcomes[writtenIndexes[index]] = writeOutcomes[index];
    }
    return outcomes;
  }

  /**
   * Returns whether the version at {@code index} is a higher one that does not show the stored
   * reset, but may have been received after it. It can then be the old meter's or the new one's. A
   * stored reset without a time may have been cancelled, unless its marker is the stored version.
   */
  static boolean isRestoredVersionUnordered(RecordList versions, RecordList stored, int index) {
    long resetMillis = stored.getResetMillis(index);
    long receiveTime = getReceiveTime(versions, index);
    return versions.getGeneration(index) < stored.getGeneration(index)
        && isHigher(versions, index, stored, index)
        && (ResetTimes.isClockTime(resetMillis)
            ? SECONDS.toMillis(receiveTime + 1) > resetMillis
            : getSequence(stored, index) != Records.ABSENT
                || receiveTime > stored.getReceiveTime(index));
  }

  /**
   * Returns whether a version is above one with a later reset, although both resets may be for the
   * same meter. A cluster that had imported the earlier reset would have a higher generation.
   */
  private static boolean mayFollowDuplicateReset(
      RecordList earlier, int earlierIndex, RecordList later, int laterIndex) {
    long earlierMillis = earlier.getResetMillis(earlierIndex);
    long laterMillis = later.getResetMillis(laterIndex);
    return earlierMillis < laterMillis
        && ResetTimes.isWithinLag(earlierMillis, laterMillis)
        && earlier.getGeneration(earlierIndex) >= later.getGeneration(laterIndex)
        && isHigher(earlier, earlierIndex, later, laterIndex);
  }

  private boolean isResetProvisional(int index, RecordList stored, int storedIndex) {
    long storedMillis = stored.getResetMillis(storedIndex);
    return storedMillis != 0
        && storedMillis == ResetTimes.computeProvisionalMillis(versions.getResetMillis(index));
  }

  private boolean followsSameReset(int index, RecordList stored, int storedIndex) {
    int storedGeneration = stored.getGeneration(storedIndex);
    long storedMillis =
        ResetTimes.resolveResetMillis(
            stored.getResetMillis(storedIndex), storedGeneration, clusterId);
    long resetMillis = versions.getResetMillis(index);
    // An identifier denotes a cancelled reset or one by 0.2.0, and neither has a clock time.
    boolean isOtherReset =
        resetMillis != 0
            && !ResetTimes.isClockTime(resetMillis)
            && ResetTimes.isClockTime(storedMillis);
    return (storedGeneration > 0 && resetMillis == storedMillis)
        || (!hasResetTime(index)
            && !isOtherReset
            && versions.getGeneration(index) == storedGeneration
            && getReceiveTime(versions, index) >= stored.getReceiveTime(storedIndex));
  }

  /** A reset time after {@code nowMillis} shows only a wrong clock. */
  private boolean hasResetTime(int index) {
    long resetMillis = versions.getResetMillis(index);
    return ResetTimes.isClockTime(resetMillis) && resetMillis <= nowMillis;
  }

  private boolean showsLaterReset(int index, RecordList stored, int storedIndex) {
    return versions.getResetMillis(index) >= stored.getResetMillis(storedIndex)
        && (hasResetTime(index)
            || versions.getGeneration(index) > stored.getGeneration(storedIndex));
  }

  private boolean repeatsReset(int index, RecordList stored, int storedIndex) {
    if (!showsLaterReset(index, stored, storedIndex)
        || stored.getGeneration(storedIndex) == Records.MAX_GENERATION) {
      return false;
    }
    long storedTime = stored.getReceiveTime(storedIndex);
    long receiveTime = getReceiveTime(versions, index);
    if (getSequence(stored, storedIndex) == Records.ABSENT) {
      return receiveTime >= storedTime; // A key with no version has the time 0.
    }
    // The receive time of a marker is that of its reset.
    return hasResetTime(index)
        ? versions.getResetMillis(index) >= SECONDS.toMillis(storedTime + 1)
        : getSequence(versions, index) == Records.ABSENT
            && receiveTime > storedTime
            && SECONDS.toMillis(receiveTime) <= nowMillis;
  }

  /** Returns whether the stored version has a higher sequence, and may precede the reset. */
  private boolean isStoredVersionUnordered(int index, RecordList stored, int storedIndex) {
    long latestResetMillis =
        hasResetTime(index)
            ? versions.getResetMillis(index)
            : SECONDS.toMillis(getReceiveTime(versions, index));
    // A deletion after the reset can have the sequence of a reading from before it.
    return showsLaterReset(index, stored, storedIndex)
        && getSequence(stored, storedIndex) > getSequence(versions, index)
        && (isTombstone(stored, storedIndex)
            || SECONDS.toMillis(stored.getReceiveTime(storedIndex)) <= latestResetMillis);
  }

  /** For a stored version that was received after the reset, or has no higher sequence. */
  private boolean isResetMissing(int index, RecordList stored, int storedIndex) {
    long storedMillis = stored.getResetMillis(storedIndex);
    int storedGeneration = stored.getGeneration(storedIndex);
    return getSequence(stored, storedIndex) != Records.ABSENT
        && showsLaterReset(index, stored, storedIndex)
        && storedGeneration < Records.MAX_GENERATION
        && (storedMillis != 0
            || storedGeneration == 0
            || getReceiveTime(versions, index) > stored.getReceiveTime(storedIndex))
        && ResetTimes.getMillis(
                ResetTimes.computeInheritedId(
                    createMarker(index, storedGeneration + 1).getBuffer(),
                    stored.getBuffer(),
                    stored.getOffset(storedIndex),
                    clusterId))
            > storedMillis;
  }

  /** A reset time in the future would supersede every timestamped write until then. */
  private long getResetId(int index) {
    return ResetTimes.encodeId(
        Math.min(versions.getResetMillis(index), nowMillis), getOrigin(versions, index));
  }

  private static int getOrigin(RecordList records, int index) {
    return ResetTimes.getOrigin(records.getResetId(index));
  }

  private RecordList createMarker(int index, int generation) {
    RecordList marker =
        new RecordList()
            .addTombstone(versions.getKey(index), generation, Records.ABSENT)
            .copyWithResetTimes(unused -> getResetId(index));
    // The reset was no later than the version.
    Records.setRestoredReceiveTime(marker.getBuffer(), 0, versions.getReceiveTime(index));
    return marker;
  }

  private static boolean isHigher(
      RecordList left, int leftIndex, RecordList right, int rightIndex) {
    return Records.compareWithinGeneration(
            left.getBuffer(),
            left.getOffset(leftIndex),
            right.getBuffer(),
            right.getOffset(rightIndex))
        > 0;
  }

  private static boolean isTombstone(RecordList records, int index) {
    return Records.isTombstone(records.getBuffer(), records.getOffset(index));
  }

  /** Returns the time that a home would store, or 0 if the version has none. */
  private static long getReceiveTime(RecordList versions, int index) {
    return ResetTimes.resolveReceiveSeconds(versions.getReceiveTime(index));
  }

  /** Unlike {@link RecordList#getSequence}, it returns the sequence of a deletion. */
  private static long getSequence(RecordList records, int index) {
    return Records.getSequence(records.getBuffer(), records.getOffset(index));
  }
}
