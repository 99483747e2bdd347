package io.lumen.experiments.peers;

/** One worker's blocking connection to a store of three replicas. A failure is an exception. */
interface Peer extends AutoCloseable {
  int CLUSTER_SIZE = 3;

  /**
   * Writes consecutive meters, starting at {@code firstMeter}, and reads {@code readMeters}.
   * Returns once the writes are synced on two replicas.
   *
   * @return one record for each read, null if the meter has none
   */
  byte[][] exchange(int firstMeter, byte[][] records, int[] readMeters);

  /** Returns what one replica holds, with no quorum. */
  byte[][] readReplica(int nodeIndex, int[] meters);

  @Override
  void close();
}
