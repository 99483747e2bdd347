package io.lumen.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each usage has two partitions. */
class HomeComparisonTest {
  @Test
  void homeOfAnOldReleaseIsComparedByItsTotalRecordCount() {
    List<HomeUsage> others = List.of(createUsage(2, 1), createUsage(2, 2));

    assertThat(HomeComparison.findDeficits(createOldUsage(2), others).isEmpty()).isFalse();
    assertThat(HomeComparison.findDeficits(createOldUsage(3), others).isEmpty()).isTrue();
  }

  /** Expected to fail: passes while the known issue exists. */
  @Test
  void totalsHideAMissingKey() {
    // The home lacks the one key of partition 0, which both others hold.
    HomeUsage own = createUsage(0, 2);
    HomeUsage complete = createUsage(1, 2);
    assertThat(HomeComparison.findDeficits(own, List.of(complete, createUsage(1, 1))).get(0))
        .as("control")
        .isTrue();

    assertThat(HomeComparison.findDeficits(own, List.of(complete, createOldUsage(2))).isEmpty())
        .as("the third home runs 0.2.0, and lacks a key of partition 1")
        .isTrue();
    HomeUsage incomplete = createUsage(1, 1);
    assertThat(HomeComparison.findDeficits(incomplete, List.of(complete, incomplete)).isEmpty())
        .as("two homes lack different keys of partition 1")
        .isTrue();
  }

  private static HomeUsage createUsage(int... recordCounts) {
    var sink = new ByteSink().putBoolean(true);
    Arrays.stream(recordCounts).forEach(count -> sink.putInt(count).putLong(100L * count));
    return new HomeUsage(Arrays.stream(recordCounts).sum(), new ByteSource(sink.toBuffer()));
  }

  private static HomeUsage createOldUsage(long recordCount) {
    return new HomeUsage(recordCount, new ByteSource(new byte[0]));
  }
}
