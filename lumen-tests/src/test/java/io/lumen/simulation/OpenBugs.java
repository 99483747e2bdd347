package io.lumen.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;

/** The verdict of an expected-to-fail test. docs/internals/testing.md describes the convention. */
public final class OpenBugs {
  private static final int MAX_SEED = 10;

  /** One execution on a new cluster. */
  public interface SeededScenario {
    /** Returns whether the bug shows. With {@code isControl}, the trigger is omitted. */
    boolean reproduceBug(long seed, boolean isControl);
  }

  private OpenBugs() {}

  /** Requires a seed that shows the bug with the trigger, and not without it. */
  public static void assertBugShows(SeededScenario scenario) {
    List<Long> failedControlSeeds = new ArrayList<>();
    for (long seed = 1; seed <= MAX_SEED; seed++) {
      if (scenario.reproduceBug(seed, false)) {
        if (!scenario.reproduceBug(seed, true)) {
          return;
        }
        failedControlSeeds.add(seed);
      }
    }
    assertThat(failedControlSeeds).as("seeds that show the bug without its trigger").isEmpty();
    throw new AssertionError(
        """
        The bug no longer shows with seeds 1 to %d. If it is fixed, turn this case into a \
        regression test, and remove its entry from docs/known-issues.md. Otherwise adapt \
        the trigger.\
        """
            .formatted(MAX_SEED));
  }
}
