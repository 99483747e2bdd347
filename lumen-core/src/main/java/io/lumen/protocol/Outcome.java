package io.lumen.protocol;

/**
 * The result of writing one record. {@link #UNAVAILABLE}, {@link #OVERLOADED}, {@link #TIMEOUT} and
 * {@link #CONFLICT} are also the ways in which a read fails.
 */
public enum Outcome {
  /** This sequence or a higher one is durable on two homes. A duplicate is saved too. */
  SAVED("durable on 2 home replicas"),
  /** As {@link #SAVED}, but a higher sequence of this generation was already stored. */
  SUPERSEDED("a higher sequence is already stored"),
  /**
   * This sequence is already stored with a different value. For a read: the saved one is unknown.
   */
  CONFLICT("this sequence is already stored with a different value"),
  /** Fewer than two homes are reachable and voting. The write was not applied anywhere. */
  UNAVAILABLE("fewer than 2 home replicas are reachable and voting"),
  /** Over capacity, or out of memory or disk space. The write was not applied anywhere. */
  OVERLOADED("over capacity, or out of memory or disk space"),
  /** Unknown: the write may appear later or never. It is safe to retry. */
  TIMEOUT("no quorum answered before the deadline; it is safe to retry"),

  /** The key has a higher generation, so this version is never read again. Do not relabel it. */
  STALE_GENERATION("the key has a higher generation");

  private final String description;

  Outcome(String description) {
    this.description = description;
  }

  /** Returns a short explanation for error messages. */
  public String getDescription() {
    return description;
  }

  /**
   * Returns whether this sequence or a higher one is durable on two homes. Only {@link #SAVED} says
   * that the written value was accepted.
   */
  public boolean isAcknowledged() {
    return this == SAVED || this == SUPERSEDED;
  }

  /**
   * Returns the lowest version that a quorum can hold once a write of {@code written} has ended
   * with this outcome. No later read returns less.
   *
   * @hidden
   */
  @SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
  public KeyVersion computeMinStoredVersion(KeyVersion written) {
    return switch (this) {
      case SAVED, CONFLICT -> written;
      case SUPERSEDED -> written.computeSuccessor();
      case STALE_GENERATION -> new KeyVersion(written.generation() + 1, Records.ABSENT, false);
      case UNAVAILABLE, OVERLOADED, TIMEOUT -> KeyVersion.NEVER_WRITTEN;
    };
  }

  /** Returns whether this is {@link #UNAVAILABLE} or {@link #OVERLOADED}: nothing was applied. */
  public boolean isRefusal() {
    return this == UNAVAILABLE || this == OVERLOADED;
  }
}
