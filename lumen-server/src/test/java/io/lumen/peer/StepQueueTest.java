package io.lumen.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.lumen.gateway.ManualScheduler;
import io.lumen.peer.StepQueue.Urgency;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepQueueTest {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(1);

  private final ManualScheduler scheduler = new ManualScheduler();
  private long recordCount;
  private final StepQueue queue = new StepQueue(scheduler, () -> recordCount, 1);
  private int stepCount;

  @ParameterizedTest
  @CsvSource({
    "0.1, ROUTINE, 0, 0.7",
    "0.5, ROUTINE, 0, 0.3",
    "1, ROUTINE, 0, 0.1",
    "1, ROUTINE, 240000000, 0.5",
    "0.75, CATCH_UP, 0, 0.2",
    "1, CATCH_UP, 0, 0.1",
    "1, UNLIMITED, 0, 1"
  })
  void stepsGetTheTimeThatLiveTrafficLeaves(
      double liveUtilization, Urgency urgency, long storedCount, double expectedShare) {
    recordCount = storedCount;
    queue.recordLoad(liveUtilization, urgency);

    queue.submitStep(this::runRepeatingStep);
    while (scheduler.getNanos() < SECONDS.toNanos(1)) {
      scheduler.advanceTime(MICROSECONDS.toNanos(10));
    }

    double share = (double) (stepCount * STEP_NANOS) / (double) scheduler.getNanos();
    assertThat(share).isCloseTo(expectedShare, within(0.02));
    assertThat(queue.recordLoad(1, urgency)).isCloseTo(1 - share, within(0.001));
  }

  /** A timer fires only after the event loop has handled its input. */
  @Test
  void lateTimersDoNotReduceTheShare() {
    queue.recordLoad(0.6, Urgency.ROUTINE);

    queue.submitStep(this::runRepeatingStep);
    while (scheduler.getNanos() < SECONDS.toNanos(1)) {
      scheduler.advanceTime(3 * STEP_NANOS);
    }

    double share = (double) (stepCount * STEP_NANOS) / (double) scheduler.getNanos();
    assertThat(share).isCloseTo(0.2, within(0.02));
  }

  @Test
  void pauseWithinAStepDelaysTheNextOnlyBriefly() {
    queue.recordLoad(1, Urgency.ROUTINE);
    queue.submitStep(() -> scheduler.advanceTime(SECONDS.toNanos(10)));
    queue.submitStep(() -> stepCount++);
    assertThat(stepCount).isZero();

    scheduler.advanceTime(MILLISECONDS.toNanos(100));

    assertThat(stepCount).isOne();
  }

  private void runRepeatingStep() {
    stepCount++;
    scheduler.advanceTime(STEP_NANOS);
    queue.submitStep(this::runRepeatingStep);
  }
}
