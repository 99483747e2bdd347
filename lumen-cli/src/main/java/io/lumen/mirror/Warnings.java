package io.lumen.mirror;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;

/** Prints at most one warning a second, however many threads meet the cause. */
public final class Warnings {
  private static final long MIN_GAP_NANOS = SECONDS.toNanos(1);

  private final Consumer<String> printer;
  private long nextNanos = System.nanoTime();

  public Warnings(Consumer<String> printer) {
    this.printer = printer;
  }

  synchronized void warn(String message) {
    if (System.nanoTime() - nextNanos >= 0) {
      nextNanos = System.nanoTime() + MIN_GAP_NANOS;
      printer.accept(message);
    }
  }
}
