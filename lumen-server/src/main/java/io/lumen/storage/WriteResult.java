package io.lumen.storage;

/** How a written record compared with the stored version of its key. */
public enum WriteResult {
  /** The key was absent or had a lower version that does not conflict. */
  APPLIED,
  /** The same version is stored, though not necessarily durable yet. */
  DUPLICATE,
  /** A higher version of the same generation is stored. */
  SUPERSEDED,
  /** A live version of the same generation and sequence was stored with another value. */
  CONFLICT,
  /**
   * The table, the key's position or the disk has no capacity for the record. Nothing was applied.
   */
  REFUSED,
  /** A higher generation is stored. Nothing was applied. */
  STALE_GENERATION,

  /** A client's record would raise its key above the generation limit. Nothing was applied. */
  GENERATION_ABOVE_LIMIT,

  /** As {@link #APPLIED}, for a client's reading that has erased one of a lower generation. */
  RAISED
}
