package io.lumen.membership;

import java.util.List;
import java.util.random.RandomGenerator;

/** Sampling without replacement, in time that does not depend on the size of the list. */
final class RandomSample {
  private RandomSample() {}

  /** Returns {@code count} elements in random order, or all of them if there are fewer. */
  static <T> List<T> select(List<T> elements, int count, RandomGenerator random) {
    if (elements.isEmpty()) {
      return List.of();
    }
    return random
        .ints(0, elements.size())
        .distinct()
        .limit(Math.min(count, elements.size()))
        .mapToObj(elements::get)
        .toList();
  }
}
