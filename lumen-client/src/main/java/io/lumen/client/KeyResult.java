package io.lumen.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.Outcome;
import io.lumen.routing.ReadResult;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The result for one key of {@link LumenClient#getEach}: a reading, no reading, or a failure. */
public final class KeyResult {
  private final int index;
  private final byte[] key;
  private final @Nullable Reading reading;
  private final @Nullable LumenException failure;

  KeyResult(ReadResult result, int index) {
    this.index = index;
    failure = result.findFailure(index, index + 1);
    reading = failure == null ? result.records().getReading(index) : null;
    key = reading == null ? result.records().getKey(index) : reading.key();
  }

  /** Returns the key that was read. */
  public byte[] getKey() {
    return key;
  }

  /**
   * Returns {@code UNAVAILABLE}, {@code OVERLOADED}, {@code TIMEOUT} or {@code CONFLICT} if the
   * read failed.
   */
  public Optional<Outcome> getFailure() {
    return Optional.ofNullable(failure).map(LumenException::getOutcome);
  }

  /**
   * Returns the latest reading, unless the key was never written, or is deleted or reset.
   *
   * @throws LumenException if the read failed, so that a failure never looks like an unknown key
   */
  public Optional<Reading> getReading() {
    checkSuccess();
    return Optional.ofNullable(reading);
  }

  void checkSuccess() {
    if (failure != null) {
      throw failure.withContext("keys[%d]=%s".formatted(index, new String(key, UTF_8)));
    }
  }

  @Override
  public String toString() {
    return "KeyResult[key=%s, reading=%s, failure=%s]"
        .formatted(new String(key, UTF_8), reading, failure);
  }
}
