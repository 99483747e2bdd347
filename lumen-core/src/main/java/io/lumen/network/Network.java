package io.lumen.network;

/** Opens connections to peer ports: over TCP, or in a simulation. */
public interface Network {
  /** How long an unanswered connection attempt lasts. */
  long CONNECT_TIMEOUT_NANOS = 1_000_000_000L;

  /**
   * A node reads at most this many sockets before it runs its other tasks. Otherwise each step from
   * a write to its acknowledgement would wait until a CPU-bound node has read all its senders.
   */
  int NODE_SOCKETS_PER_TURN = 8;

  /** Starts to connect. The handler is called in later tasks, never from within this call. */
  void connect(Address address, ConnectionHandler handler);
}
