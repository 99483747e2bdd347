package io.lumen.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerThreadsTest {
  private final WorkerThreads workers = new WorkerThreads(3);

  @Test
  void runsEachTaskOnceBeforeItReturns() {
    for (int taskCount = 0; taskCount < 2000; taskCount++) {
      int[] runCounts = new int[taskCount % 20];

      workers.runTasks(runCounts.length, 4, index -> runCounts[index]++);

      assertThat(Arrays.stream(runCounts)).allMatch(count -> count == 1);
    }
  }

  @Test
  void runsTasksConcurrently() {
    var barrier = new Phaser(4);

    workers.runTasks(4, 4, index -> barrier.arriveAndAwaitAdvance());

    assertThat(barrier.getPhase()).isEqualTo(1);
  }

  @Test
  void callerRunsTheTasksWhileEveryWorkerIsBlocked() {
    var started = new Phaser(4);
    var release = new CompletableFuture<Boolean>();
    WorkerThreads.Job blockedJob =
        workers.startTasks(
            3,
            3,
            index -> {
              started.arrive();
              release.join();
            });
    started.arriveAndAwaitAdvance();
    List<Thread> threads = new ArrayList<>();

    // More jobs than the queue holds.
    for (int count = 0; count < 100; count++) {
      workers.runTasks(4, 4, index -> threads.add(Thread.currentThread()));
    }

    assertThat(threads).hasSize(400).containsOnly(Thread.currentThread());
    release.complete(true);
    blockedJob.join();
  }

  @Test
  void throwsTheFailureOfATaskAfterAllHaveEnded() {
    var failure = new ArithmeticException();
    int[] runCounts = new int[8];

    assertThatThrownBy(
            () ->
                workers.runTasks(
                    runCounts.length,
                    4,
                    index -> {
                      runCounts[index]++;
                      if (index == 1) {
                        throw failure;
                      }
                    }))
        .hasCause(failure);

    assertThat(runCounts).containsOnly(1);
  }
}
