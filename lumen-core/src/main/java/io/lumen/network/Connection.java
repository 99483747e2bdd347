package io.lumen.network;

import io.lumen.protocol.Frame;
import io.lumen.protocol.Role;

/** An ordered, reliable stream of frames. All methods run on the owner's event loop. */
public interface Connection {
  /** Copies the frame to the output queue, which is flushed by itself. Ignored once closed. */
  void send(Frame frame);

  /**
   * As {@link #send}, but the frame may wait for {@link #flush}. Returns true if it is the first to
   * wait since the last such call.
   */
  default boolean enqueue(Frame frame) {
    send(frame);
    return false;
  }

  default void flush() {}

  /** Returns what the remote end has proved that it may do; everything, without access control. */
  default Role getRole() {
    return Role.PEER;
  }

  /**
   * Marks an accepted connection as a peer's: it is read ahead of the others under overload, and
   * also while its output is queued, because it carries replies too.
   */
  default void prioritize() {}

  /** Lets the threads of a saturated event loop offer this connection's frames to the handler. */
  default void setParallelHandler(ParallelHandler handler) {}

  /** Stops or resumes reading the socket. It is a hint that saves wake-ups. */
  default void setInputPaused(boolean isPaused) {}

  /** Returns whether input arrives faster than this end reads it. */
  default boolean hasInputBacklog() {
    return false;
  }

  /** Returns the time since the last input, a part of a frame included; 0 within a process. */
  default long getInputIdleNanos() {
    return 0;
  }

  /** Returns the bytes that were sent but that the kernel has not accepted yet. */
  long getQueuedBytes();

  /**
   * Returns the duration of the TCP handshake, which needs no CPU time of the remote process, or 0
   * if the other end opened the connection.
   */
  default long getConnectNanos() {
    return 0;
  }

  /**
   * Closes the connection after an attempt to flush it. No frame is delivered after this call;
   * {@link ConnectionHandler#onClosed} follows in a later task.
   */
  void close();
}
