package io.lumen.membership;

/** This node's progress, read by the heartbeat thread. Implementations are thread-safe. */
public interface LocalHealth {
  /** Returns how long the event loop is overdue. It keeps growing while the loop is stuck. */
  long getEventLoopLagNanos();

  /** Returns the age of the commit that is waiting for fsync, or 0 if there is none. */
  long getPendingCommitAgeNanos();

  long getQueuedBytes();

  /** Returns this node's account of the copies that it shares with that peer. */
  default CopyReport getCopyReport(long peerDiskId) {
    return CopyReport.NONE;
  }

  /** Returns how many requests this run has answered as a voting home. */
  default long getVoteCount() {
    return 0;
  }

  /** Returns the last fsynced value of the commit counter. */
  long getDurableCommit();
}
