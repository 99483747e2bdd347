package io.lumen.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.lumen.network.Scheduler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.BitUtil;

/**
 * Runs the steps of all pulls of a node, as puller and as source, in order and one for each turn of
 * the event loop. A live request waits behind one step, however many have arrived together.
 *
 * <p>Steps get the share of the loop's time that live traffic leaves below {@link
 * #TARGET_UTILIZATION}: each is followed by a delay in proportion to its measured duration. See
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

  private final Scheduler scheduler;
  private final LongSupplier recordCount;
  private final ArrayDeque<Runnable> waitingSteps = new ArrayDeque<>();
  private ByteBuffer directBuffer = ByteBuffer.allocateDirect(0);
  private boolean isTurnUsed;
  private double share = 1;
  private long sampleStartNanos;
  private long stepNanos;

  StepQueue(Scheduler scheduler, LongSupplier recordCount) {
    this.scheduler = scheduler;
    this.recordCount = recordCount;
    sampleStartNanos = scheduler.getNanos();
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
    double minShare =
        Math.clamp(
            (double) (recordCount.getAsLong() * REPAIR_NANOS_PER_RECORD) / FULL_REPAIR_NANOS,
            urgency.minShare,
            1);
    share = Math.max(minShare, TARGET_UTILIZATION - liveUtilization);
    return liveUtilization;
  }

  /** Runs {@code step}, at once if it is the first of this turn. */
  public void submitStep(Runnable step) {
    if (isTurnUsed) {
      waitingSteps.add(step);
    } else {
      runStep(step);
    }
  }

  /** {@code failureHandler} gets the message if a frame that has waited is malformed. */
  public void handleFrame(Frame frame, Consumer<Frame> handler, Consumer<String> failureHandler) {
    if (isTurnUsed) {
      Frame copy = frame.copy();
      waitingSteps.add(
          () -> {
            try {
              handler.accept(moveToDirectBuffer(copy));
            } catch (ProtocolException e) {
              failureHandler.accept(String.valueOf(e.getMessage()));
            }
          });
    } else {
      runStep(() -> handler.accept(frame));
    }
  }

  /** The table's fast path takes only native memory. The body is valid until the next step. */
  private Frame moveToDirectBuffer(Frame frame) {
    ByteBuffer body = frame.body();
    if (directBuffer.capacity() < body.remaining()) {
      directBuffer =
          ByteBuffer.allocateDirect(BitUtil.findNextPositivePowerOfTwo(body.remaining()));
    }
    directBuffer.put(0, body, body.position(), body.remaining());
    return frame.withBody(directBuffer.slice(0, body.remaining()).order(body.order()));
  }

  private void runStep(Runnable step) {
    isTurnUsed = true;
    long startNanos = scheduler.getNanos();
    try {
      step.run();
    } finally {
      long durationNanos = scheduler.getNanos() - startNanos;
      stepNanos += durationNanos;
      long delayNanos = (long) ((double) durationNanos * (1 - share) / share);
      scheduler.schedule(Math.clamp(delayNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS), this::startTurn);
    }
  }

  private void startTurn() {
    isTurnUsed = false;
    if (!waitingSteps.isEmpty()) {
      runStep(waitingSteps.remove());
    }
  }
}
