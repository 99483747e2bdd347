package io.lumen.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HomeBalancerTest {
  private final HomeBalancer balancer = new HomeBalancer(new SplittableRandom(1));
  private final List<HomeBalancer.Preference> preferences =
      Stream.generate(() -> balancer.new Preference()).limit(5).toList();

  HomeBalancerTest() {
    balancer.setRackIndex(0);
  }

  @Test
  void leavesOnlyTheHomeThatIsMuchSlowerThanTheMedian() {
    for (int period = 0; period < 30; period++) {
      for (int sample = 0; sample < 50; sample++) {
        preferences.get(sample % 5).recordLatency(0, sample % 5 == 4 ? 150 : 100 + sample % 5);
      }
      balancer.leaveSlowHomes(preferences);
    }
    assertThat(preferences)
        .extracting(it -> it.getHomeIndex() == 0)
        .containsExactly(true, true, true, true, false);
  }

  @Test
  void movesOnlyToARackWithClearlyFewerSenders() {
    HomeBalancer.Preference preference = preferences.get(0);
    balancer.selectRack(Map.of(preference, new int[] {21, 20, 22}));
    assertThat(preference.getHomeIndex()).isZero();

    balancer.selectRack(Map.of(preference, new int[] {8, 7, 6}));
    assertThat(preference.getHomeIndex()).isEqualTo(2);
  }
}
