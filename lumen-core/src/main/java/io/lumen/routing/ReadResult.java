package io.lumen.routing;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of reading keys that succeed or fail independently.
 *
 * @param records one for each key; the record of a failed key has no meaning, except that CONFLICT
 *     has a {@link ConflictMarkers marker} with the key's version
 * @param failures the failure of each key that has one, by index
 */
public record ReadResult(RecordList records, Map<Integer, LumenException> failures) {
  /** The highest {@link RouterConfig#maxResultBytes}, and that of every client. */
  public static final int MAX_BYTES = 32 << 20;

  /** Creates the failure of a read whose result exceeds {@code maxResultBytes}. */
  public static LumenException createSizeFailure(int maxResultBytes) {
    return new LumenException(
        Outcome.OVERLOADED,
        "the result exceeds %d bytes; read fewer keys in one request".formatted(maxResultBytes));
  }

  static LumenException createFailure(Outcome outcome) {
    return new LumenException(
        outcome,
        outcome == Outcome.CONFLICT ? ConflictMarkers.DESCRIPTION : outcome.getDescription());
  }

  /** As {@link #findFailure}, for a caller that needs only versions, or that handles markers. */
  public @Nullable LumenException findVersionFailure(int firstIndex, int endIndex) {
    for (int index = firstIndex; index < endIndex && !failures.isEmpty(); index++) {
      LumenException failure = failures.get(index);
      if (failure != null && failure.getOutcome() != Outcome.CONFLICT) {
        return failure;
      }
    }
    return null;
  }

  /** Returns the first failure among the keys at {@code [firstIndex, endIndex)}, or null. */
  public @Nullable LumenException findFailure(int firstIndex, int endIndex) {
    for (int index = firstIndex; index < endIndex && !failures.isEmpty(); index++) {
      LumenException failure = failures.get(index);
      if (failure != null) {
        return failure;
      }
    }
    return null;
  }

  /** Returns the records, or throws the first failure. */
  public RecordList getRecordsOrThrow() {
    LumenException failure = findFailure(0, records.size());
    if (failure != null) {
      throw failure;
    }
    return records;
  }

  /** Returns the records with their conflict markers, or throws the first other failure. */
  public RecordList getVersionsOrThrow() {
    LumenException failure = findVersionFailure(0, records.size());
    if (failure != null) {
      throw failure;
    }
    return records;
  }

  /** Returns the version of the key at {@code index}, or throws that key's failure. */
  public KeyVersion getVersion(int index) {
    LumenException failure = findVersionFailure(index, index + 1);
    if (failure != null) {
      throw failure;
    }
    return records.getVersion(index);
  }
}
