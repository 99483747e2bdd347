package io.lumen.transport;

import io.lumen.network.NettyScheduler;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Under steady load, makes an event loop poll its sockets at a fixed interval instead of waking for
 * each message. A wake-up costs more than the few records that it would handle, and everything that
 * one turn sends to a peer leaves in one packet. A lightly loaded loop is not paced, and a
 * saturated one never has time left to sleep.
 */
public final class EventLoopPacer {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final SingleThreadEventLoop eventLoop;
  private final long intervalNanos;
  private final BooleanSupplier isUnderLoad;
  private final Runnable armTask = this::armSleep;
  private final Runnable sleepTask = this::sleepUntilNextTurn;
  private boolean isPacing;
  private long turnStartNanos;

  private EventLoopPacer(EventLoop eventLoop, long intervalNanos, BooleanSupplier isUnderLoad) {
    this.eventLoop = (SingleThreadEventLoop) eventLoop;
    this.intervalNanos = intervalNanos;
    this.isUnderLoad = isUnderLoad;
  }

  /** Paces the loop whenever {@code isUnderLoad}, which is called on the loop, holds. */
  public static void start(EventLoop eventLoop, long intervalNanos, BooleanSupplier isUnderLoad) {
    var pacer = new EventLoopPacer(eventLoop, intervalNanos, isUnderLoad);
    new NettyScheduler(eventLoop).repeat(CHECK_INTERVAL_NANOS, pacer::beginIfUnderLoad);
  }

  private void beginIfUnderLoad() {
    if (!isPacing) {
      turnStartNanos = System.nanoTime();
      armSleep();
    }
  }

  private void armSleep() {
    isPacing = isUnderLoad.getAsBoolean() && !eventLoop.isShuttingDown();
    if (isPacing) {
      eventLoop.executeAfterEventLoopIteration(sleepTask);
    }
  }

  /** Runs after the turn's last task, so its output has been flushed. */
  private void sleepUntilNextTurn() {
    LockSupport.parkNanos(turnStartNanos + intervalNanos - System.nanoTime());
    turnStartNanos = System.nanoTime();
    eventLoop.execute(armTask);
  }
}
