package io.lumen.simulation;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A seeded event queue on virtual time.
 *
 * <p>Events take no time, and run in the order of their due times. One seed gives one execution,
 * which {@link #getTraceHash} identifies. Not thread-safe, but instances share no state, so seeds
 * can run in parallel.
 */
public final class Simulation {
  private static final long START_UNIX_MILLIS = 1_800_000_000_000L;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long MAX_EVENTS_PER_INSTANT = 20_000_000;

  private record Event(long dueNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> delayedEvents = new PriorityQueue<>();
  private final ArrayDeque<Runnable> immediateTasks = new ArrayDeque<>();
  private long nanos;
  private long skippedMillis;
  private long nextSequence;
  private long eventCount;
  private long eventCountAtInstantStart;
  private long traceHash;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the virtual nanoseconds since the start. No simulated process sees this clock. */
  public long getNanos() {
    return nanos;
  }

  public long getUnixMillis() {
    return START_UNIX_MILLIS + skippedMillis + getNanos() / 1_000_000;
  }

  /** Steps every process's wall clock forward to {@code unixMillis}. No timer expires. */
  public void advanceWallClock(long unixMillis) {
    skippedMillis += Math.max(0, unixMillis - getUnixMillis());
  }

  /** Returns a new generator that is derived from the seed and independent of all others. */
  public RandomGenerator createRandom() {
    return random.split();
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns how many events, timers included, are waiting. */
  public int getQueuedEventCount() {
    return delayedEvents.size() + immediateTasks.size();
  }

  /** Returns a hash of every event's time, every task's thread and every delivered message. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Mixes {@code value} into the trace hash. */
  public void recordTrace(long value) {
    traceHash = Long.rotateLeft((traceHash ^ value) * HASH_MULTIPLIER, 29);
  }

  /** Runs the task outside any process, {@code delayNanos} from now. */
  public void schedule(long delayNanos, Runnable task) {
    if (delayNanos <= 0) {
      immediateTasks.add(task);
    } else {
      delayedEvents.add(new Event(Math.addExact(nanos, delayNanos), nextSequence++, task));
    }
  }

  /** Passes the result to {@code handler} outside the future, which would swallow an exception. */
  @SuppressWarnings("FutureReturnValueIgnored") // The stage only schedules a task.
  public <T> void runOnCompletion(CompletableFuture<T> future, Consumer<T> handler) {
    future.whenComplete((value, failure) -> schedule(0, () -> handler.accept(future.join())));
  }

  /** Runs all events of the next {@code durationNanos}. */
  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /**
   * Runs events until {@code condition}, which is evaluated after each one, is true.
   *
   * @return false if {@code timeoutNanos} elapsed first
   */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = Math.addExact(nanos, timeoutNanos);
    while (!condition.getAsBoolean()) {
      Runnable task = immediateTasks.poll();
      if (task == null) {
        if (delayedEvents.isEmpty() || delayedEvents.element().dueNanos() > deadlineNanos) {
          nanos = deadlineNanos;
          return condition.getAsBoolean();
        }
        Event event = delayedEvents.remove();
        nanos = event.dueNanos();
        eventCountAtInstantStart = eventCount;
        task = event.task();
      }
      if (++eventCount - eventCountAtInstantStart > MAX_EVENTS_PER_INSTANT) {
        throw new IllegalStateException("Livelock, virtual time does not advance: " + this);
      }
      recordTrace(nanos);
      task.run();
    }
    return true;
  }

  @Override
  public String toString() {
    return "seed=%d, nanos=%d, eventCount=%d".formatted(seed, nanos, eventCount);
  }
}
