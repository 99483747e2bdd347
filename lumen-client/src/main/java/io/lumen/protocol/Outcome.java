package io.lumen.protocol;

/** The result of writing one record. The last three are also the ways in which a read fails. */
public enum Outcome {
  /** This sequence or a higher one is durable on two homes. A duplicate is saved too. */
  SAVED,
  /** As {@link #SAVED}, but a higher sequence was already stored. */
  SUPERSEDED,
  /** This sequence is already stored with a different value. */
  CONFLICT,
  /** Fewer than two homes are reachable and voting. The write was not applied anywhere. */
  UNAVAILABLE,
  /** Over capacity, or out of memory or disk space. The write was not applied anywhere. */
  OVERLOADED,
  /** Unknown: the write may appear later or never. It is safe to retry. */
  TIMEOUT;

  /** Returns whether this sequence or a higher one is durable on two homes. */
  public boolean isAcknowledged() {
    return this == SAVED || this == SUPERSEDED;
  }
}
