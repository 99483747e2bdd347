package io.lumen.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.lumen.network.SaturationDetector;
import io.lumen.network.Scheduler;
import io.lumen.protocol.BufferPool;
import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.BitUtil;

/**
 * Runs the steps of all pulls of a node, as puller and as source, between the turns of the event
 * loop. A live request waits for about {@link #MAX_TURN_NANOS}, however many have arrived together.
 *
 * <p>Steps get the share of the loop's time that live traffic leaves below {@link
 * #TARGET_UTILIZATION}, from a token bucket of their measured durations. See
 * journal/decisions/repair-under-load.md.
 */
public final class StepQueue {
  /** What waits for the steps, which decides the share that they get of a saturated loop. */
  public enum Urgency {
    ROUTINE(0.1),
    /** A co-replica does not vote until it has caught up. This fits beside a load of 75%. */
    CATCH_UP(0.2),
    /** A quorum waits for the steps, or no live request waits for this node. */
    UNLIMITED(1);

    private final double minShare;

    Urgency(double minShare) {
      this.minShare = minShare;
    }
  }

  /** Above this, the queueing delay of live requests rises steeply. */
  private static final double TARGET_UTILIZATION = 0.8;

  /** Above this, live traffic may lack CPU time, so a catch-up gets only the routine share. */
  private static final double MAX_CATCH_UP_UTILIZATION = 0.95;

  /** The time to fetch and store a record that was missed. */
  private static final long REPAIR_NANOS_PER_RECORD = 1000;

  /**
   * A node with many records has a higher minimum share, with which it repairs all in this time.
   */
  private static final long FULL_REPAIR_NANOS = MINUTES.toNanos(8);

  /** A timer, unlike a task, lets the event loop read its sockets first. This one never sleeps. */
  private static final long MIN_DELAY_NANOS = 1;

  /** A step's duration includes any pause of the process. */
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /**
   * The unused time that later steps may take, because timers are late and steps come in bursts.
   */
  private static final long MAX_CREDIT_NANOS = MILLISECONDS.toNanos(10);

  /** No step begins after the steps of one turn have taken this long. */
  private static final long MAX_TURN_NANOS = MILLISECONDS.toNanos(1);

  /** A fork and its join take as long as one task, but more tasks would delay live requests. */
  private static final int UNLIMITED_TASKS_PER_THREAD = 4;

  private final Scheduler scheduler;
  private final LongSupplier recordCount;
  private final int threadCount;
  private final ArrayDeque<Runnable> waitingSteps = new ArrayDeque<>();
  private ByteBuffer directBuffer = ByteBuffer.allocateDirect(0);
  private boolean isTurnUsed;
  private double share = 1;
  private boolean hasSpareCpus = true;
  private long sampleStartNanos;
  private long stepNanos;

  /** The time from which the share allows another step. */
  private long nextStepNanos;

  StepQueue(Scheduler scheduler, LongSupplier recordCount, int threadCount) {
    this.threadCount = threadCount;
    this.scheduler = scheduler;
    this.recordCount = recordCount;
    sampleStartNanos = scheduler.getNanos();
    nextStepNanos = sampleStartNanos;
  }

  /**
   * Sets the share of the steps, and returns the part of {@code utilization} that was not theirs.
   *
   * @param utilization the event loop's, since the previous call
   */
  public double recordLoad(double utilization, Urgency urgency) {
    long elapsedNanos = Math.max(1, scheduler.getNanos() - sampleStartNanos);
    double liveUtilization = Math.max(0, utilization - (double) stepNanos / (double) elapsedNanos);
    sampleStartNanos += elapsedNanos;
    stepNanos = 0;
    double urgentShare =
        urgency == Urgency.CATCH_UP
            ? Math.clamp(
                MAX_CATCH_UP_UTILIZATION - liveUtilization,
                Urgency.ROUTINE.minShare,
                urgency.minShare)
            : urgency.minShare;
    double minShare =
        Math.clamp(
            (double) (recordCount.getAsLong() * REPAIR_NANOS_PER_RECORD) / FULL_REPAIR_NANOS,
            urgentShare,
            1);
    share = Math.max(minShare, TARGET_UTILIZATION - liveUtilization);
    return liveUtilization;
  }

  /** See {@link SaturationDetector#recordCpuShare}. */
  public void recordCpuShare(double cpuShare) {
    hasSpareCpus = cpuShare >= SaturationDetector.MIN_CPU_SHARE;
  }

  /** Returns how many requests or replies one step may share among the threads. */
  public int getBatchSize() {
    if (!hasSpareCpus || threadCount == 1) {
      return 1;
    }
    return share < 1 ? threadCount : UNLIMITED_TASKS_PER_THREAD * threadCount;
  }

  /** Runs {@code step}, at once if it is the first of this turn. */
  public void submitStep(Runnable step) {
    if (isTurnUsed) {
      waitingSteps.add(step);
    } else {
      runSteps(step);
    }
  }

  /** The same, before all waiting steps. The caller bounds how many it submits in a row. */
  public void submitFirstStep(Runnable step) {
    if (isTurnUsed) {
      waitingSteps.addFirst(step);
    } else {
      runSteps(step);
    }
  }

  /** {@code failureHandler} gets the message if a frame that has waited is malformed. */
  public void handleFrame(Frame frame, Consumer<Frame> handler, Consumer<String> failureHandler) {
    if (isTurnUsed) {
      ByteBuffer body = retainBody(frame);
      waitingSteps.add(
          () -> {
            try {
              handler.accept(frame.withBody(copyToDirectBuffer(body)));
              BufferPool.recycle(body);
            } catch (ProtocolException e) {
              failureHandler.accept(String.valueOf(e.getMessage()));
            }
          });
    } else {
      runSteps(() -> handler.accept(frame));
    }
  }

  /** Returns a copy from the {@link BufferPool}, which no young collection has to copy again. */
  public static ByteBuffer retainBody(Frame frame) {
    return BufferPool.take(frame.body().remaining()).put(frame.body().slice()).flip();
  }

  /** The table's fast path takes only native memory. The body is valid until the next step. */
  public ByteBuffer copyToDirectBuffer(ByteBuffer body) {
    if (directBuffer.capacity() < body.remaining()) {
      directBuffer =
          ByteBuffer.allocateDirect(BitUtil.findNextPositivePowerOfTwo(body.remaining()));
    }
    directBuffer.put(0, body, body.position(), body.remaining());
    return directBuffer.slice(0, body.remaining()).order(body.order());
  }

  private void runSteps(Runnable firstStep) {
    isTurnUsed = true;
    long turnStartNanos = scheduler.getNanos();
    nextStepNanos = Math.max(nextStepNanos, turnStartNanos - MAX_CREDIT_NANOS);
    try {
      runStep(firstStep);
      while (!waitingSteps.isEmpty()
          && scheduler.getNanos() >= nextStepNanos
          && scheduler.getNanos() - turnStartNanos < MAX_TURN_NANOS) {
        runStep(waitingSteps.remove());
      }
    } finally {
      long delayNanos = Math.max(nextStepNanos - scheduler.getNanos(), MIN_DELAY_NANOS);
      scheduler.schedule(delayNanos, this::startTurn);
    }
  }

  private void runStep(Runnable step) {
    long startNanos = scheduler.getNanos();
    step.run();
    long durationNanos = scheduler.getNanos() - startNanos;
    stepNanos += durationNanos;
    nextStepNanos +=
        Math.min((long) ((double) durationNanos / share), durationNanos + MAX_DELAY_NANOS);
  }

  private void startTurn() {
    isTurnUsed = false;
    if (!waitingSteps.isEmpty()) {
      runSteps(waitingSteps.remove());
    }
  }
}
