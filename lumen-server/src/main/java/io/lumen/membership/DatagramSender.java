package io.lumen.membership;

import io.lumen.network.Address;
import java.nio.ByteBuffer;

/** Sends datagrams from this node's peer port: over UDP, or in a simulation. */
public interface DatagramSender {
  /** Copies and sends the remaining bytes. They may be lost, delayed, reordered or duplicated. */
  void send(Address destination, ByteBuffer datagram);
}
