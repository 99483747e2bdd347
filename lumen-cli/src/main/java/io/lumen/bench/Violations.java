package io.lumen.bench;

import java.util.ArrayList;
import java.util.List;

/** Counts wrong answers, and keeps the first few descriptions. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES = 20;

  private final List<String> examples = new ArrayList<>();
  private long count;

  /** Adds one violation. */
  public synchronized void add(String description) {
    if (count++ < MAX_EXAMPLES) {
      examples.add(description);
    }
  }

  void add(String operation, int meter, long sequence, String reason) {
    add(
        "%s %s, sequence %d: %s"
            .formatted(operation, MeterData.formatKey(meter), sequence, reason));
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
