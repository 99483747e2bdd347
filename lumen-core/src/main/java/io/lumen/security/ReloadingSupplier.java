package io.lumen.security;

import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reads a source on every call, and parses it again if it has changed. Thread-safe.
 *
 * <p>Concurrent calls read concurrently. All clients of a process may share one instance, and if it
 * is short of CPU, a lock would admit one new connection for each scheduling delay.
 *
 * <p>Only the constructor throws. Later, an unreadable or invalid source leaves the last value in
 * use, because a file that is being replaced is briefly missing or incomplete.
 */
public final class ReloadingSupplier<S, T> implements Supplier<T> {
  private final Supplier<S> reader;
  private final Function<S, T> parser;
  private volatile Parsed<S, T> last;

  private record Parsed<S, T>(S source, T value) {}

  public ReloadingSupplier(Supplier<S> reader, Function<S, T> parser) {
    this.reader = reader;
    this.parser = parser;
    S source = reader.get();
    last = new Parsed<>(source, parser.apply(source));
  }

  @Override
  public T get() {
    try {
      S source = reader.get();
      Parsed<S, T> known = last;
      return source.equals(known.source()) ? known.value() : parseSource(source);
    } catch (RuntimeException e) {
      System.getLogger(Credentials.class.getName())
          .log(System.Logger.Level.WARNING, "Using the previous credentials: " + e);
      return last.value();
    }
  }

  private synchronized T parseSource(S source) {
    if (!source.equals(last.source())) {
      last = new Parsed<>(source, parser.apply(source));
    }
    return last.value();
  }
}
