package io.lumen.network;

/**
 * Processes frames on the threads that have read them, during a <em>phase</em> in which the event
 * loop runs no protocol code. Each thread collects a group of frames through {@link
 * ParallelHandler#tryAddFrame}, takes a ticket, and processes the group.
 *
 * <p>Invariant: the results equal those of one thread that takes the groups in the order of their
 * tickets.
 */
public interface ParallelStage {
  /**
   * Runs on the event loop, and returns how many bytes of frames the stage can take. If that is 0,
   * the threads still decrypt input for the event loop. The thread indexes of this phase are below
   * {@code threadCount}.
   */
  int startPhase(int threadCount);

  /** Runs on the event loop while the workers read. No group is processed before it returns. */
  void releaseGroups();

  /** Returns whether the thread should process its group before it reads more input. */
  boolean isGroupFull(int threadIndex);

  /** Ends the thread's group, and orders it after all groups that have a ticket already. */
  void takeTicket(int threadIndex);

  /** Processes the thread's group, which may wait for those with earlier tickets. */
  void processGroup(int threadIndex);

  /** Runs on the event loop after all groups, and before the completions of their frames. */
  void finishPhase();
}
