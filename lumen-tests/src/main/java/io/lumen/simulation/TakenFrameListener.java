package io.lumen.simulation;

import io.lumen.protocol.Frame;

/** A connection's handler that also observes the frames which a parallel phase has taken. */
public interface TakenFrameListener {
  /** Called after the frame's phase, and before its completion. */
  void onTakenFrame(Frame frame);
}
