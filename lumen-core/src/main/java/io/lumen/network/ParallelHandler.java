package io.lumen.network;

import io.lumen.protocol.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Passes the frames of one connection to a {@link ParallelStage}. During a phase, one thread at a
 * time calls it, with the frames in their order of arrival.
 */
public interface ParallelHandler {
  /** Returns the stage, which all connections of an event loop share. */
  ParallelStage getStage();

  /**
   * Adds the frame to the thread's group and returns its completion, or returns null to leave it to
   * {@link ConnectionHandler#onFrame}. The event loop runs all completions of a phase before any
   * other protocol code.
   *
   * <p>The bodies of one group are duplicates of one buffer, and valid until it is processed.
   */
  @Nullable Runnable tryAddFrame(Frame frame, int threadIndex);

  /** Returns whether later frames may be added before this one, which was not, is delivered. */
  boolean mayOvertake(Frame frame);
}
