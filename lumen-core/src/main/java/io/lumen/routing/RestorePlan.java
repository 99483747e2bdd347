package io.lumen.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides in which generation each exported version is written. A generation is only a count of
 * resets, which a recovery can lower and another cluster need not share, so it cannot show by
 * itself that the version is the newer one.
 *
 * <p>Invariants: a version above generation 0 never replaces a reading or a deletion that was
 * received after it by its generation. Its sequence counts only if both follow the same reset. A
 * version that starts no generation takes the stored reset time.
 */
final class RestorePlan {
  /** The arguments of {@link GenerationChanger#replaceWithMarker}. */
  record Reset(KeyVersion replaced, RecordList marker) {}

  private final RecordList versions;
  private final long nowMillis;
  private final Outcome[] outcomes;
  private final int[] generations;
  private final long[] resetTimes;
  private final @Nullable Reset[] resets;
  private final List<Reset> missingResets = new ArrayList<>();
  private final int[] writtenIndexes;

  /** {@code current} is the result of reading {@link #listKeys}. */
  RestorePlan(RecordList versions, ReadResult current, long nowMillis) {
    this.versions = versions;
    this.nowMillis = nowMillis;
    outcomes = new Outcome[versions.size()];
    generations = new int[versions.size()];
    resetTimes = new long[versions.size()];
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
    if (followsSameReset(index, stored, keyIndex)) {
      generations[index] = storedGeneration;
    } else if (hasUncountedReset(index, stored, keyIndex)) {
      generations[index] = storedGeneration + 1;
    } else if (keepsGeneration(versions, index, stored, keyIndex)) {
      generations[index] = versions.getGeneration(index);
    } else if (isResetMissing(index, stored, keyIndex)) {
      // The stored version is above the named one, so it cancels this reset and takes its time.
      var lowestVersion = new KeyVersion(storedGeneration, Records.ABSENT, false);
      missingResets.add(
          new Reset(lowestVersion, createMarker(index, versions.getGeneration(index))));
    } else if (getSequence(versions, index) == Records.ABSENT) {
      outcomes[index] = Outcome.SUPERSEDED;
    }
    if (generations[index] > storedGeneration) {
      resetTimes[index] = getResetMillis(index);
      resets[index] =
          new Reset(current.getVersion(keyIndex), createMarker(index, generations[index]));
    } else if (generations[index] == storedGeneration) {
      resetTimes[index] = stored.getResetMillis(keyIndex);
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
    RecordList written = versions.copyWithResetTimes(writtenIndexes, index -> resetTimes[index]);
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
   * Returns whether the version was received after the stored one, and so after every reset that
   * precedes that. A receive time after {@code nowMillis} shows only a wrong clock.
   */
  static boolean followsStoredVersion(
      RecordList versions, int index, RecordList stored, int storedIndex, long nowMillis) {
    long receiveMillis = SECONDS.toMillis(getReceiveTime(versions, index));
    return isAfterStoredVersion(receiveMillis, stored, storedIndex) && receiveMillis <= nowMillis;
  }

  private static boolean isAfterStoredVersion(long unixMillis, RecordList stored, int storedIndex) {
    return unixMillis >= SECONDS.toMillis(stored.getReceiveTime(storedIndex) + 1)
        && unixMillis > stored.getResetMillis(storedIndex);
  }

  private boolean followsSameReset(int index, RecordList stored, int storedIndex) {
    return versions.getResetMillis(index) != 0
        && versions.getResetMillis(index) == stored.getResetMillis(storedIndex);
  }

  /** Returns whether a cluster that had counted fewer resets made one after the stored version. */
  private boolean hasUncountedReset(int index, RecordList stored, int storedIndex) {
    int storedGeneration = stored.getGeneration(storedIndex);
    return versions.getGeneration(index) <= storedGeneration
        && storedGeneration < Records.MAX_GENERATION
        && followsStoredVersion(versions, index, stored, storedIndex, nowMillis)
        && versions.getResetMillis(index) <= nowMillis
        && isAfterStoredVersion(versions.getResetMillis(index), stored, storedIndex);
  }

  /** For a stored version that was received after the one at {@code index}. */
  private boolean isResetMissing(int index, RecordList stored, int storedIndex) {
    long storedMillis = stored.getResetMillis(storedIndex);
    return getSequence(stored, storedIndex) != Records.ABSENT
        && versions.getGeneration(index) > stored.getGeneration(storedIndex)
        && (storedMillis != 0 || stored.getGeneration(storedIndex) == 0)
        && getResetMillis(index) > storedMillis;
  }

  /** A reset time in the future would supersede every timestamped write until then. */
  private long getResetMillis(int index) {
    return Math.min(versions.getResetMillis(index), nowMillis);
  }

  private RecordList createMarker(int index, int generation) {
    RecordList marker =
        new RecordList()
            .addTombstone(versions.getKey(index), generation, Records.ABSENT)
            .copyWithResetTimes(unused -> getResetMillis(index));
    // The reset was no later than the version.
    Records.setRestoredReceiveTime(marker.getBuffer(), 0, versions.getReceiveTime(index));
    return marker;
  }

  private static boolean keepsGeneration(
      RecordList versions, int index, RecordList stored, int storedIndex) {
    long storedSequence = getSequence(stored, storedIndex);
    int timeOrder =
        Long.compare(getReceiveTime(versions, index), stored.getReceiveTime(storedIndex));
    if (storedSequence == Records.ABSENT) {
      // Nothing has the time 0, and the marker of an interrupted restore has that of its version.
      return timeOrder >= 0;
    }
    return versions.getGeneration(index) > stored.getGeneration(storedIndex)
        ? timeOrder > 0
        : timeOrder >= 0 || getSequence(versions, index) <= storedSequence;
  }

  /** Returns the time that a home would store, or 0 if the version has none. */
  private static long getReceiveTime(RecordList versions, int index) {
    int time = (int) versions.getReceiveTime(index);
    return time == 0 ? 0 : Integer.toUnsignedLong(Records.resolveReceiveTime(time, -1));
  }

  /** Unlike {@link RecordList#getSequence}, it returns the sequence of a deletion. */
  private static long getSequence(RecordList records, int index) {
    return Records.getSequence(records.getBuffer(), records.getOffset(index));
  }
}
