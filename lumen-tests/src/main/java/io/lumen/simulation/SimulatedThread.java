package io.lumen.simulation;

import io.lumen.network.Network;
import io.lumen.network.Scheduler;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread of a {@link SimulatedProcess}. While the thread or its process is paused, tasks that
 * become due wait in order. After the process ends, no task runs.
 *
 * <p>Tasks take no time, unless {@link #setCpuShare} limits the thread. A task then advances the
 * thread's clock by its {@link CpuCosts}, and later tasks wait for it. Like a node's event loop, a
 * limited thread alternates between the input of a few sockets and all its other tasks.
 */
public final class SimulatedThread implements Scheduler {
  /** The share with which tasks take no time. */
  public static final double UNLIMITED_CPU = Double.POSITIVE_INFINITY;

  private final Simulation simulation;
  private final SimulatedProcess process;
  private final String name;
  private final int traceId;
  private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();
  private Runnable taskListener = () -> {};
  private LongSupplier scanCounter = () -> 0;
  private long chargedScanCount;
  private @Nullable ParallelInput parallelInput;
  private boolean isPaused;
  private double cpuShare = UNLIMITED_CPU;

  /** The input of a limited thread, of which the present turn reads {@code turnInputCount} more. */
  private final ArrayDeque<Input> inputBacklog = new ArrayDeque<>();

  private int turnInputCount;

  /** The time that the running task has taken so far; 0 between tasks. */
  private long taskNanos;

  private long busyNanos;
  private long handshakeEndNanos;
  private boolean isInTask;

  /** The virtual time at which the last pause or limit ended. */
  private long impairmentEndNanos = Long.MIN_VALUE;

  /** Whether the time of the last task has yet to elapse. */
  private boolean isBusy;

  private record Input(SimulatedConnection connection, Runnable task) {}

  SimulatedThread(Simulation simulation, SimulatedProcess process, String name) {
    this.simulation = simulation;
    this.process = process;
    this.name = name;
    this.traceId = (process.getAddress() + name).hashCode();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public long getNanos() {
    chargeScans();
    return process.getNanos() + taskNanos;
  }

  @Override
  public long getUnixMillis() {
    return simulation.getUnixMillis() + process.getClockOffsetMillis();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    if (process.isAlive()) {
      simulation.schedule(delayNanos > 0 ? taskNanos + delayNanos : 0, () -> dispatch(task));
    }
  }

  /** Sets an observer that runs after every task, and so sees every state between two tasks. */
  public void setTaskListener(Runnable listener) {
    taskListener = listener;
  }

  /** Charges each task for the increase of {@code counter}, a total of scanned records. */
  public void setScanCounter(LongSupplier counter) {
    scanCounter = counter;
  }

  private void chargeScans() {
    long count = scanCounter.getAsLong();
    consumeCpu((count - chargedScanCount) * CpuCosts.SCANNED_RECORD_NANOS);
    chargedScanCount = count;
  }

  /** Makes this thread take a part of its frames through parallel phases. */
  public void enableParallelInput(RandomGenerator random) {
    parallelInput = new ParallelInput(this, random);
  }

  @Nullable ParallelInput getParallelInput() {
    return parallelInput;
  }

  /** Gives the thread this fraction of a core, or {@link #UNLIMITED_CPU}. */
  public void setCpuShare(double share) {
    if (!(share > 0)) {
      throw new IllegalArgumentException("share must be positive, but is " + share);
    }
    if (cpuShare != UNLIMITED_CPU) {
      impairmentEndNanos = simulation.getNanos();
    }
    cpuShare = share;
  }

  /** Returns whether the thread was neither paused nor limited from that virtual time on. */
  public boolean isUnimpairedSince(long sinceNanos) {
    return isRunnable() && cpuShare == UNLIMITED_CPU && impairmentEndNanos < sinceNanos;
  }

  /** Returns the virtual time that all tasks so far have taken. */
  public long getBusyNanos() {
    return busyNanos;
  }

  /** Blocks this thread alone, independently of {@link SimulatedProcess#pause}. */
  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    scheduleWakeUp();
  }

  /** Runs or queues the task. The caller must be an event that is outside any thread. */
  void dispatch(Runnable task) {
    if (isIdle()) {
      runTask(task);
    } else if (process.isAlive()) {
      backlog.add(task);
    }
  }

  /** As {@link #dispatch}, for the input of a connection, which stays in order. */
  void dispatchInput(SimulatedConnection connection, Runnable task) {
    if (isIdle() || (cpuShare == UNLIMITED_CPU && inputBacklog.isEmpty())) {
      dispatch(task);
    } else if (process.isAlive()) {
      inputBacklog.add(new Input(connection, task));
    }
  }

  private boolean isIdle() {
    return backlog.isEmpty() && inputBacklog.isEmpty() && isRunnable();
  }

  /** Returns how much of the input, from the oldest on, is on the sockets of one turn. */
  private int countTurnInput() {
    Set<SimulatedConnection> connections = new HashSet<>();
    int inputCount = 0;
    for (Input input : inputBacklog) {
      if (connections.add(input.connection())
          && connections.size() > Network.NODE_SOCKETS_PER_TURN) {
        break;
      }
      inputCount++;
    }
    return inputCount;
  }

  /** Charges the running task for work that takes {@code coreNanos} on a whole core. */
  void consumeCpu(long coreNanos) {
    if (isInTask) {
      taskNanos += (long) (coreNanos / cpuShare);
    }
  }

  /**
   * Charges a handshake, and returns the time until it ends. A node runs them one at a time on a
   * thread of their own, which takes at most half of a CPU share that both need.
   */
  long queueHandshake() {
    long nowNanos = simulation.getNanos();
    long waitNanos = Math.max(0, handshakeEndNanos - nowNanos);
    schedule(waitNanos, () -> consumeCpu(CpuCosts.HANDSHAKE_NANOS));
    handshakeEndNanos = nowNanos + waitNanos + (long) (2 * CpuCosts.HANDSHAKE_NANOS / cpuShare);
    return handshakeEndNanos - nowNanos;
  }

  long getTaskNanos() {
    return taskNanos;
  }

  void scheduleWakeUp() {
    impairmentEndNanos = simulation.getNanos();
    simulation.schedule(process.drawWakeUpNanos(), this::drainBacklog);
  }

  private void drainBacklog() {
    if (!isRunnable() || (backlog.isEmpty() && inputBacklog.isEmpty())) {
      return;
    }
    if (turnInputCount == 0 && backlog.isEmpty()) {
      turnInputCount = countTurnInput();
    }
    if (turnInputCount > 0) {
      turnInputCount--;
      runTask(inputBacklog.remove().task());
    } else {
      runTask(backlog.remove());
    }
    if (!isBusy) {
      simulation.schedule(0, this::drainBacklog);
    }
  }

  private void finishTask() {
    chargeScans();
    isInTask = false;
    if (taskNanos > 0) {
      isBusy = true;
      busyNanos += taskNanos;
      simulation.schedule(
          taskNanos,
          () -> {
            isBusy = false;
            drainBacklog();
          });
      taskNanos = 0;
    }
  }

  private boolean isRunnable() {
    return !isBusy && !isPaused && !process.isPaused() && process.isAlive();
  }

  private void runTask(Runnable task) {
    simulation.recordTrace(traceId);
    try {
      isInTask = true;
      consumeCpu(CpuCosts.TASK_NANOS);
      task.run();
      finishTask();
      taskListener.run();
    } catch (RuntimeException exception) {
      throw new IllegalStateException(
          "Task failed: %s, address=%s, thread=%s, cause=%s"
              .formatted(simulation, process.getAddress(), name, exception),
          exception);
    }
  }
}
