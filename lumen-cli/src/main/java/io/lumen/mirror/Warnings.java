package io.lumen.mirror;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;

/** Prints every event that occurs once, and at most one retry a second. */
public final class Warnings {
  private static final long MIN_GAP_NANOS = SECONDS.toNanos(1);

  private final Consumer<String> printer;
  private long nextNanos = System.nanoTime();

  public Warnings(Consumer<String> printer) {
    this.printer = printer;
  }

  synchronized void printEvent(String message) {
    printer.accept(message);
  }

  /** Only for a failure that recurs while its cause lasts, so that a later message names it. */
  synchronized void printRetry(String message) {
    if (System.nanoTime() - nextNanos >= 0) {
      nextNanos = System.nanoTime() + MIN_GAP_NANOS;
      printer.accept(message);
    }
  }
}
