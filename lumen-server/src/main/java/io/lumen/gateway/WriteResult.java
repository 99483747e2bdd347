package io.lumen.gateway;

import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * What a port reports for one write.
 *
 * @param storedVersion for {@link Outcome#STALE_GENERATION}, the result of {@link
 *     Backend#readHigherVersions}; otherwise null
 */
public record WriteResult(Outcome outcome, @Nullable KeyVersion storedVersion) {
  /** Returns the error message, which starts with the outcome and ends with the stored version. */
  public String formatError() {
    return outcome
        + " "
        + outcome.getDescription()
        + (storedVersion == null ? "" : "; its version is " + storedVersion);
  }
}
