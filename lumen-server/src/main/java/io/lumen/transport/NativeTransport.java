package io.lumen.transport;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;

/** Netty's epoll transport, which a node's ports need. Clients also work without it. */
public final class NativeTransport {
  private NativeTransport() {}

  /** Throws an exception with the cause and the remedy if the transport cannot be loaded. */
  public static void checkAvailability() throws IOException {
    if (!Epoll.isAvailable()) {
      Throwable cause = Epoll.unavailabilityCause();
      throw new IOException(
          ("a node needs Netty's native epoll transport, which did not load (%s); remove"
                  + " -Dio.netty.transport.noNative, and check that this is Linux and that"
                  + " lib/native is complete and not mounted noexec")
              .formatted(cause.getMessage()),
          cause);
    }
  }
}
