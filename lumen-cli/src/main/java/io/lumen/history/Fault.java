package io.lumen.history;

/** The faults of a fault test. */
public enum Fault {
  /** SIGKILL of one or two nodes, and their restart. */
  KILL,
  /** SIGSTOP of one or two nodes. */
  PAUSE,
  /** A node or a rack is cut off from the other nodes, in both directions or in one. */
  PARTITION,
  /** A node restarts with an empty data directory. */
  ERASE,
  /** A node restarts from an old copy of its data directory. */
  RESTORE,
  /** The same, but in the original directory: only its witnesses can tell. */
  ROLLBACK,
  /** SIGKILL of all nodes at once. */
  CRASH_ALL,
  /** The same, and one node restarts empty. */
  CRASH_ALL_ERASE,
  /** A new node joins. */
  JOIN,
  /** A live or a dead node is removed. */
  REMOVE
}
