package io.lumen.storage;

/**
 * How a written record compared with the stored version of its key. Ordinals are wire codes: append
 * only.
 */
public enum WriteResult {
  /** The key was absent or had a lower version that does not conflict. */
  APPLIED,
  /** The same version is stored, though not necessarily durable yet. */
  DUPLICATE,
  /** A higher version that does not conflict is stored. */
  SUPERSEDED,
  /** A live version of the same generation and sequence was stored with another value. */
  CONFLICT,
  /**
   * The table, the key's position or the disk has no capacity for the record. Nothing was applied.
   */
  REFUSED,
  /** A client's record has another generation than the stored version. Nothing was applied. */
  GENERATION_MISMATCH
}
