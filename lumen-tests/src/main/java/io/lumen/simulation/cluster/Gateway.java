package io.lumen.simulation.cluster;

import io.lumen.network.Address;
import io.lumen.routing.Router;
import io.lumen.simulation.SimulatedThread;

/**
 * A router and the thread that owns it: a client's, or the one behind a node's RESP and HTTP.
 *
 * @param port takes the checked writes and reads, on that thread
 */
public record Gateway(Router router, SimulatedThread thread, RecordPort port) {
  public Gateway(Router router, SimulatedThread thread) {
    this(router, thread, new RecordPort.Routed(router));
  }

  public Address getAddress() {
    return thread.getProcess().getAddress();
  }

  @Override
  public String toString() {
    return getAddress().host();
  }
}
