package io.lumen.peer;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The connections that send several writes for each commit. Their input can wait in the kernel
 * until the next commit is due, which saves a wake-up for each packet. Every other connection is
 * read at once. See journal/decisions/low-load-batching.md.
 */
final class WriteStreams {
  private Set<Caller> openCommitCallers = new LinkedHashSet<>();
  private Set<Caller> lastCommitCallers = new LinkedHashSet<>();
  private boolean isPaused;

  /** Records that {@code caller} has more than one write in the open commit. */
  void addCaller(Caller caller) {
    openCommitCallers.add(caller);
  }

  /** Returns whether {@code caller} had more than one write in the last commit that started. */
  boolean isStream(Caller caller) {
    return lastCommitCallers.contains(caller);
  }

  void recordCommitStart() {
    setPaused(false);
    Set<Caller> cleared = lastCommitCallers;
    cleared.clear();
    lastCommitCallers = openCommitCallers;
    openCommitCallers = cleared;
  }

  boolean isPaused() {
    return isPaused;
  }

  /** A node's connection is never paused, because it also carries the replies to this node. */
  void setPaused(boolean newIsPaused) {
    if (isPaused != newIsPaused) {
      isPaused = false;
      for (Caller caller : lastCommitCallers) {
        if (caller.getDiskId() == 0) {
          caller.getConnection().setInputPaused(newIsPaused);
          isPaused = newIsPaused;
        }
      }
    }
  }
}
