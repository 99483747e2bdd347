package io.lumen.client;

import io.lumen.protocol.Outcome;
import java.util.concurrent.CompletionException;

/** A read, scan or connection failed. The message begins with the name of the outcome. */
public final class LumenException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Outcome outcome;

  /** Creates an exception with the outcome's standard explanation. */
  public LumenException(Outcome outcome) {
    this(outcome, outcome.getDescription());
  }

  /** Creates an exception whose message is the outcome's name and {@code detail}. */
  public LumenException(Outcome outcome, String detail) {
    super(outcome + " " + detail);
    this.outcome = outcome;
  }

  private LumenException(LumenException original, String context) {
    super(original.getMessage() + ": " + context);
    outcome = original.outcome;
  }

  /** Returns a copy whose message also names what failed. */
  LumenException withContext(String context) {
    return new LumenException(this, context);
  }

  /** Returns the cause of a failed future, without the wrapper that dependent stages add. */
  public static Throwable unwrap(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Returns {@code UNAVAILABLE}, {@code OVERLOADED}, {@code TIMEOUT} or {@code CONFLICT}. */
  public Outcome getOutcome() {
    return outcome;
  }
}
