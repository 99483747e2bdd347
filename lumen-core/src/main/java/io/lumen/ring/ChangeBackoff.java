package io.lumen.ring;

import java.util.List;

/**
 * Delays the ring changes of one disk. It is part of the ring, so every proposer applies it.
 *
 * @param runs those of the nodes that caused the delay; a restart of any of them ends it
 * @param epoch the epoch that added this entry
 * @param delaySeconds counted on each node from the time at which it learns of that epoch
 */
public record ChangeBackoff(
    long diskId, Scope scope, List<Run> runs, int epoch, int delaySeconds, String cause) {

  /** The changes that are delayed. Ordinals are stored: append only. */
  public enum Scope {
    /** Joins and evictions, after an operator's abort. */
    AUTOMATIC_CHANGES,
    /** Removals too, after a stalled copy. */
    ALL_CHANGES,
    /** Only a join, after the eviction of a slow node. */
    REJOIN
  }

  /** One start of the process that serves a disk. */
  public record Run(long diskId, long runId) {}
}
