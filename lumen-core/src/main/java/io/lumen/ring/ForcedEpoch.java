package io.lumen.ring;

/**
 * An epoch that a recovery derived from {@code parentEpoch} without Paxos, or the final epoch of a
 * recovery. The latter skips no epoch, so release 0.2.0 passes it on without any effect.
 */
public record ForcedEpoch(int parentEpoch, int epoch) {
  /** Returns whether this is the final epoch of a recovery, which Paxos has chosen. */
  public boolean isRecoveryEnd() {
    return epoch == parentEpoch + 1;
  }
}
