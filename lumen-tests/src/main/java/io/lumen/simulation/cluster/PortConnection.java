package io.lumen.simulation.cluster;

/** A client's connection to the RESP or HTTP port of one run of a node. It checks each reply. */
interface PortConnection {
  PortChannel getChannel();

  /** Sends a reading with no restored time, a deletion, or a reset of a new generation. */
  void sendWrite(Version version);

  void sendRead(Meter meter);

  /** Returns whether every request has its reply. */
  boolean isIdle();
}
