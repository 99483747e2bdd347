package io.lumen.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class PhiAccrualTest {
  private static final long INTERVAL_NANOS = MembershipConfig.DEFAULT.heartbeatIntervalNanos();
  private static final double SUSPECT_PHI = MembershipConfig.DEFAULT.suspectPhi();

  @Property(tries = 300, seed = "1")
  void isFiniteMonotonicAndBoundedAfterAnySamples(
      @ForAll List<@LongRange(min = 0, max = 2_000_000_000) Long> samples,
      @ForAll long extremeSample,
      @ForAll @LongRange(min = 0, max = Long.MAX_VALUE / 2) long silenceNanos) {
    PhiAccrual accrual = new PhiAccrual(INTERVAL_NANOS);
    samples.forEach(accrual::addInterval);
    accrual.addInterval(extremeSample);

    assertThat(accrual.computePhi(silenceNanos))
        .isFinite()
        .isBetween(0.0, accrual.computePhi(2 * silenceNanos));
    assertThat(accrual.computePhi(8 * INTERVAL_NANOS)).isGreaterThan(SUSPECT_PHI);
  }

  @Example
  void toleratesOneLostHeartbeatButNotTwoOnACleanLink() {
    PhiAccrual accrual = new PhiAccrual(INTERVAL_NANOS);

    assertThat(accrual.computePhi(2 * INTERVAL_NANOS)).isLessThan(SUSPECT_PHI);
    assertThat(accrual.computePhi(3 * INTERVAL_NANOS)).isGreaterThan(SUSPECT_PHI);
  }

  @Example
  void toleratesTwoLostHeartbeatsOnALossyLink() {
    PhiAccrual accrual = new PhiAccrual(INTERVAL_NANOS);
    for (int index = 0; index < 500; index++) {
      accrual.addInterval(index % 9 == 0 ? 2 * INTERVAL_NANOS : INTERVAL_NANOS);
    }

    assertThat(accrual.computePhi(3 * INTERVAL_NANOS)).isLessThan(SUSPECT_PHI);
  }

  @Example
  void ignoresAnOutageAndTheBurstThatFollowsIt() {
    PhiAccrual accrual = new PhiAccrual(INTERVAL_NANOS);
    double expectedPhi = accrual.computePhi(3 * INTERVAL_NANOS);

    accrual.addInterval(20 * INTERVAL_NANOS);
    for (int index = 0; index < 20; index++) {
      accrual.addInterval(1_000);
    }

    assertThat(accrual.computePhi(3 * INTERVAL_NANOS)).isEqualTo(expectedPhi);
  }
}
