package io.lumen.repair;

import io.lumen.network.Scheduler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Handles the frames of overlapping steps in order, one for each turn of the event loop. A live
 * request then waits behind one step, however many have arrived together.
 */
final class StepQueue {
  /** A timer, unlike a task, lets the event loop read its sockets first. */
  private static final long TURN_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

  private final Scheduler scheduler;
  private final ArrayDeque<Runnable> waitingSteps = new ArrayDeque<>();
  private boolean isTurnUsed;

  StepQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** {@code failureHandler} gets the message if a frame that has waited is malformed. */
  void handleFrame(Frame frame, Consumer<Frame> handler, Consumer<String> failureHandler) {
    if (isTurnUsed) {
      Frame copy = frame.copy();
      waitingSteps.add(
          () -> {
            try {
              handler.accept(copy);
            } catch (ProtocolException e) {
              failureHandler.accept(String.valueOf(e.getMessage()));
            }
          });
    } else {
      runStep(() -> handler.accept(frame));
    }
  }

  private void runStep(Runnable step) {
    isTurnUsed = true;
    try {
      step.run();
    } finally {
      scheduler.schedule(TURN_DELAY_NANOS, this::startTurn);
    }
  }

  private void startTurn() {
    isTurnUsed = false;
    if (!waitingSteps.isEmpty()) {
      runStep(waitingSteps.remove());
    }
  }
}
