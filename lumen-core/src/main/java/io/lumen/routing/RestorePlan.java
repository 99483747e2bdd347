package io.lumen.routing;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides in which generation each exported version is written. A generation is only a count of
 * resets, which a recovery can lower and another cluster need not share, so it cannot show by
 * itself that the version is the newer one.
 *
 * <p>Invariant: a version above generation 0 never replaces a reading or a deletion that was
 * received after it by its generation. It is then written in generation 0, where only its sequence
 * counts, and only if the key has had no reset.
 */
final class RestorePlan {
  private final Outcome[] outcomes;
  private final @Nullable KeyVersion[] replacedVersions;
  private final int[] writtenIndexes;
  private final RecordList written;

  /** {@code current} is the result of reading {@link #listKeys}. It changes {@code versions}. */
  RestorePlan(RecordList versions, ReadResult current) {
    outcomes = new Outcome[versions.size()];
    replacedVersions = new KeyVersion[versions.size()];
    for (int index = 0, keyIndex = 0; index < versions.size(); index++) {
      if (versions.getGeneration(index) == 0) {
        continue;
      }
      LumenException failure = current.failures().get(keyIndex);
      if (failure != null) {
        outcomes[index] = failure.getOutcome();
      } else if (!keepsGeneration(versions, index, current.records(), keyIndex)) {
        Records.setGeneration(versions.getBuffer(), versions.getOffset(index), 0);
        if (getSequence(versions, index) == Records.ABSENT) {
          outcomes[index] = Outcome.SUPERSEDED;
        }
      } else if (versions.getGeneration(index) > current.records().getGeneration(keyIndex)) {
        replacedVersions[index] = current.getVersion(keyIndex);
      }
      keyIndex++;
    }
    writtenIndexes =
        IntStream.range(0, outcomes.length).filter(index -> outcomes[index] == null).toArray();
    written = versions.copyRecords(writtenIndexes);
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

  RecordList getVersionsToWrite() {
    return written;
  }

  /**
   * Returns the stored version that a reset must replace before the one at {@code index} of {@link
   * #getVersionsToWrite} is written, or null if it needs no reset.
   */
  @Nullable KeyVersion findReplacedVersion(int index) {
    return replacedVersions[writtenIndexes[index]];
  }

  /** Returns the outcomes of all versions, given those of {@link #getVersionsToWrite}. */
  Outcome[] mergeOutcomes(Outcome[] writeOutcomes) {
    for (int index = 0; index < writtenIndexes.length; index++) {
      outcomes[writtenIndexes[index]] = writeOutcomes[index];
    }
    return outcomes;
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
