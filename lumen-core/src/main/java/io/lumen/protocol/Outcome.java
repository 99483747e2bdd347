package io.lumen.protocol;

/**
 * The result of writing one record. The last three are also the ways in which a read fails.
 * Ordinals are wire codes: append only.
 */
public enum Outcome {
  /** This sequence or a higher one is durable on two homes. A duplicate is saved too. */
  SAVED("durable on 2 home replicas"),
  /** As {@link #SAVED}, but a higher sequence was already stored. */
  SUPERSEDED("a higher sequence is already stored"),
  /** This sequence is already stored with a different value. */
  CONFLICT("this sequence is already stored with a different value"),
  /** Fewer than two homes are reachable and voting. The write was not applied anywhere. */
  UNAVAILABLE("fewer than 2 home replicas are reachable and voting"),
  /** Over capacity, or out of memory or disk space. The write was not applied anywhere. */
  OVERLOADED("over capacity, or out of memory or disk space"),
  /** Unknown: the write may appear later or never. It is safe to retry. */
  TIMEOUT("no quorum answered before the deadline; it is safe to retry");

  private final String description;

  Outcome(String description) {
    this.description = description;
  }

  /** Returns a short explanation for error messages. */
  public String getDescription() {
    return description;
  }

  /** Returns whether this sequence or a higher one is durable on two homes. */
  public boolean isAcknowledged() {
    return this == SAVED || this == SUPERSEDED;
  }

  /** Returns whether this is {@link #UNAVAILABLE} or {@link #OVERLOADED}: nothing was applied. */
  public boolean isRefusal() {
    return this == UNAVAILABLE || this == OVERLOADED;
  }
}
