package io.lumen.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.Outcome;
import io.lumen.ring.PartitionRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class ClusterSourceTest {
  /** The first two pages miss their deadline, as on a slow link. */
  @Test
  void shrinksItsPagesAfterTimeoutsAndEnlargesThemAfterASuccess() throws InterruptedException {
    List<Integer> recordCounts = new ArrayList<>();
    IntFunction<ScanPage> scanner =
        recordCount -> {
          recordCounts.add(recordCount);
          if (recordCounts.size() <= 2) {
            throw new LumenException(Outcome.TIMEOUT);
          }
          return new ScanPage(new RecordList(), 0);
        };

    try (var source =
        new ClusterSource(
            () -> fail("scanPage needs no client"), Selection.ALL, 1, Duration.ofMinutes(1))) {
      source.scanPage(PartitionRange.ALL, scanner);
      source.scanPage(PartitionRange.ALL, scanner);
    }

    assertThat(recordCounts).containsExactly(2000, 500, 125, 141);
  }
}
