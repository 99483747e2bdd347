package io.lumen.membership;

import io.lumen.network.Address;
import java.util.function.Consumer;

/** Asks a peer's kernel about its process, by opening and closing a TCP connection. */
public interface KernelProbe {
  /** What the kernel answered. */
  enum Result {
    /** The process exists, although it may be paused. */
    ACCEPTED,
    /** The machine is up and nothing listens on the port. */
    REFUSED,
    /** No answer before the timeout: the machine or the network is gone. */
    SILENT
  }

  /** Calls {@code callback} once, in a later task of the heartbeat thread. */
  void probe(Address address, long timeoutNanos, Consumer<Result> callback);
}
