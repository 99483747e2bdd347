package io.lumen.repair;

import io.lumen.peer.StepQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes the items that are waiting to one step, which shares them among its threads.
 *
 * <p>Invariant: at most one of its steps is queued, so a backlog delays other steps by one batch.
 */
final class StepBatcher<T> {
  private final StepQueue steps;
  private final Consumer<List<T>> handler;
  private final ArrayDeque<T> waitingItems = new ArrayDeque<>();
  private boolean isStepQueued;

  StepBatcher(StepQueue steps, Consumer<List<T>> handler) {
    this.steps = steps;
    this.handler = handler;
  }

  void addItem(T item) {
    waitingItems.add(item);
    submitStep();
  }

  private void submitStep() {
    if (!isStepQueued && !waitingItems.isEmpty()) {
      isStepQueued = true;
      steps.submitStep(this::runBatch);
    }
  }

  private void runBatch() {
    List<T> batch = new ArrayList<>();
    while (!waitingItems.isEmpty() && batch.size() < steps.getBatchSize()) {
      batch.add(waitingItems.remove());
    }
    isStepQueued = false;
    submitStep();
    handler.accept(batch);
  }
}
