package io.lumen.network;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that can, for a while, poll its sockets instead of being woken by each packet. A
 * wake-up costs both the sender and the receiver as much as dozens of records. Timers and tasks
 * wake it as usual, and it reads the sockets before it runs them. See
 * journal/decisions/batching.md.
 */
final class PollingEventLoop extends SingleThreadIoEventLoop {
  /** With fewer, the polls would be about as many wake-ups as they save. */
  private static final double MIN_EVENTS_PER_POLL = 1.5;

  /** Events are counted for at least this many poll intervals. */
  private static final int MIN_POLLS_PER_PERIOD = 2;

  /**
   * Tasks yield to the sockets after this time. With Netty's default of 1 s, a loop that lags
   * behind its callers reads no reply for that long, and so gets no credit or socket buffer to
   * catch up.
   */
  private static final long TASK_QUANTUM_MILLIS = 2;

  private final @Nullable SaturationDetector detector;
  private volatile @Nullable Thread parkedThread;
  private long periodStartNanos = System.nanoTime();
  private long pollingEndNanos = periodStartNanos;
  private long pollIntervalNanos;
  private long periodEventCount;
  private boolean isInputFrequent;

  private PollingEventLoop(
      IoEventLoopGroup group,
      Executor executor,
      IoHandlerFactory ioFactory,
      @Nullable SaturationDetector detector) {
    super(
        group,
        executor,
        ioFactory,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
    this.detector = detector;
  }

  /** Returns the only loop of a new group. It reports its sleep between polls to the detector. */
  static EventLoop create(
      ThreadFactory threadFactory,
      IoHandlerFactory ioFactory,
      @Nullable SaturationDetector detector) {
    return new MultiThreadIoEventLoopGroup(1, threadFactory, ioFactory) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory factory, Object... unused) {
        return new PollingEventLoop(this, executor, factory, detector);
      }
    }.next();
  }

  /** See {@link Scheduler#pollInputFor}. It polls if input was frequent in the last period. */
  void pollInputFor(long durationNanos, long intervalNanos) {
    pollIntervalNanos = intervalNanos;
    long nowNanos = System.nanoTime();
    double pollCount = (double) (nowNanos - periodStartNanos) / (double) intervalNanos;
    if (pollCount >= MIN_POLLS_PER_PERIOD) {
      isInputFrequent = (double) periodEventCount >= MIN_EVENTS_PER_POLL * pollCount;
      periodStartNanos = nowNanos;
      periodEventCount = 0;
    }
    pollingEndNanos = nowNanos + (isInputFrequent ? durationNanos : 0);
  }

  @Override
  protected int runIo() {
    int eventCount = waitForEvents();
    periodEventCount += eventCount;
    return eventCount;
  }

  private int waitForEvents() {
    long remainingNanos = pollingEndNanos - System.nanoTime();
    if (remainingNanos <= 0) {
      return super.runIo();
    }
    int eventCount = ioHandler().run(ForwardingIoHandler.NON_BLOCKING);
    if (eventCount > 0 || hasTasks()) {
      return eventCount;
    }
    parkedThread = Thread.currentThread();
    // Checked again, because the thread that added a task may not have seen parkedThread.
    if (!hasTasks()) {
      if (detector != null) {
        detector.setSleeping(true); // The next poll ends that.
      }
      long timerDelayNanos = delayNanos(ticker().nanoTime());
      LockSupport.parkNanos(Math.min(Math.min(pollIntervalNanos, remainingNanos), timerDelayNanos));
    }
    parkedThread = null;
    return ioHandler().run(ForwardingIoHandler.NON_BLOCKING);
  }

  @Override
  public void execute(Runnable task) {
    super.execute(task);
    LockSupport.unpark(parkedThread);
  }
}
