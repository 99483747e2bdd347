package io.lumen.simulation;

/**
 * The CPU time of a thread's work on one whole core. With these costs, a replica write of 230 bytes
 * in a large batch takes about 0.7 microseconds, as it does on a real node with TLS.
 */
public final class CpuCosts {
  static final long TASK_NANOS = 300;

  /** The system call and the TLS record, at the sender and again at the receiver. */
  static final long PACKET_NANOS = 5_000;

  static final long SENT_BYTE_NANOS = 1;

  /** Includes all that a node does with the byte, even if it skips the request. */
  static final long RECEIVED_BYTE_NANOS = 3;

  /** A pull reads a stored record and computes its fingerprint. */
  static final long SCANNED_RECORD_NANOS = 100;

  /** A TLS handshake, at the node that accepts it: as much as a thousand replica writes. */
  static final long HANDSHAKE_NANOS = 700_000;

  private CpuCosts() {}

  /** Returns the time to receive a request in a packet of its own, and to send a short reply. */
  public static long estimateRequestNanos(int requestBytes) {
    return 2 * PACKET_NANOS + requestBytes * RECEIVED_BYTE_NANOS;
  }
}
