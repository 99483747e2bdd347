package io.lumen.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.storage.BackgroundBudget.Priority;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The budget alone, on a model of a group commit. All rates are in bytes per second. */
class BackgroundBudgetTest {
  private static final int RUN_SECONDS = 120;
  private static final long RECORD_COUNT = 400_000;
  private static final long RECORD_BYTES = 238 * RECORD_COUNT;
  private static final double CONVERGENCE_RATE = RECORD_BYTES / 480.0;

  /** Flow control admits the live writes of this many seconds of the disk's time to one commit. */
  private static final double LIVE_WINDOW_SECONDS = 0.1;

  private record Rates(double live, double background) {}

  private long nowNanos;
  private long maxCommitNanos;

  @ParameterizedTest
  @EnumSource
  void idleNodeGivesTheWholeDisk(Priority priority) {
    assertThat(measureRates(100e6, 0, priority).background()).isGreaterThan(85e6);
  }

  @ParameterizedTest
  @CsvSource({
    "11e6, 0.3, SPARE_CAPACITY",
    "11e6, 0.6, SPARE_CAPACITY",
    "11e6, 0.8, SPARE_CAPACITY",
    "125e6, 0.05, CATCH_UP",
    "125e6, 0.6, CATCH_UP"
  })
  void takesMostOfTheSpareCapacityAndNoMore(double diskRate, double load, Priority priority) {
    Rates rates = measureRates(diskRate, load * diskRate, priority);

    assertThat(rates.live()).isGreaterThan(0.995 * load * diskRate);
    assertThat(rates.background()).isGreaterThan(0.4 * (1 - load) * diskRate);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.6})
  void copyOnAFastDiskTakesNothingFromLiveTraffic(double load) {
    assertThat(measureRates(125e6, load * 125e6, Priority.SPARE_CAPACITY).live())
        .isGreaterThan(0.995 * load * 125e6);
  }

  @Test
  void copyBesideLiveTrafficHasNoMaximumRate() {
    assertThat(measureRates(125e6, 6.4e6, Priority.SPARE_CAPACITY).background())
        .isGreaterThan(0.5 * 125e6);
  }

  /** Without a maximum rate, the size of a step and the manual's 40 ms bound a copy's cost. */
  @ParameterizedTest
  @CsvSource({"125e6, 0.05, 12", "11e6, 0.05, 55", "11e6, 0.6, 55"})
  void copyDelaysNoLiveCommitForLong(double diskRate, double load, int maxCommitMillis) {
    measureRates(diskRate, load * diskRate, Priority.SPARE_CAPACITY);

    assertThat(maxCommitNanos).isLessThan(MILLISECONDS.toNanos(maxCommitMillis));
  }

  @ParameterizedTest
  @ValueSource(doubles = {4.5e6, 11e6, 125e6})
  void saturatedDiskLosesAtMostOneTenthAndStillConverges(double diskRate) {
    Rates rates = measureRates(diskRate, 2 * diskRate, Priority.SPARE_CAPACITY);

    assertThat(rates.background()).isBetween(CONVERGENCE_RATE, 0.1 * diskRate);
  }

  @Test
  void minimumPriorityIgnoresSpareCapacity() {
    assertThat(measureRates(125e6, 1e6, Priority.MINIMUM).background())
        .isBetween(CONVERGENCE_RATE, 2 * CONVERGENCE_RATE);
  }

  @Test
  void catchUpGetsAboutOneFifthOfASaturatedDisk() {
    assertThat(measureRates(10e6, 20e6, Priority.CATCH_UP).background()).isBetween(1.5e6, 2.5e6);
  }

  @Test
  void urgentWorkTakesCapacityFromLiveTraffic() {
    assertThat(measureRates(11e6, 22e6, Priority.URGENT).background()).isGreaterThan(3e6);
  }

  private Rates measureRates(double diskRate, double offeredRate, Priority priority) {
    var random = new SplittableRandom(1);
    var liveTraffic = new LiveTraffic(() -> nowNanos);
    var budget =
        new BackgroundBudget(() -> nowNanos, liveTraffic, () -> RECORD_COUNT, () -> RECORD_BYTES);
    double queuedLiveBytes = 0;
    long backgroundBytes = 0;
    long stepNanos = 0;
    while (nowNanos < SECONDS.toNanos(RUN_SECONDS)) {
      long liveBytes = (long) Math.min(queuedLiveBytes, LIVE_WINDOW_SECONDS * diskRate);
      if (liveBytes > 0) {
        liveTraffic.recordRequest(liveBytes);
      }
      long stepBytes = nowNanos >= stepNanos ? budget.getStepBytes() : 0;
      long commitNanos =
          random.nextLong(MILLISECONDS.toNanos(2))
              + (long) ((liveBytes + stepBytes) * 1e9 / diskRate);
      nowNanos += commitNanos;
      maxCommitNanos = Math.max(maxCommitNanos, commitNanos);
      queuedLiveBytes += offeredRate * commitNanos / 1e9 - liveBytes;
      if (stepBytes > 0) {
        backgroundBytes += stepBytes;
        stepNanos = nowNanos + budget.finishStep(priority, stepBytes, nowNanos - stepNanos, 0);
      }
    }
    return new Rates(
        (double) liveTraffic.getWrittenBytes() / RUN_SECONDS,
        (double) backgroundBytes / RUN_SECONDS);
  }
}
