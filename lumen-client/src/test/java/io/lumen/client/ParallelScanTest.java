package io.lumen.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.protocol.Outcome;
import io.lumen.ring.PartitionRange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ParallelScanTest {
  private int requestCount;

  /** Each part has one page, and the request for the second part fails once. */
  private CompletableFuture<ScanPage> fetchPage(long cursor, PartitionRange part) {
    return ++requestCount == 2
        ? CompletableFuture.failedFuture(new LumenException(Outcome.TIMEOUT))
        : CompletableFuture.completedFuture(
            new ScanPage(new RecordList().add(new byte[1], part.first(), new byte[0]), cursor));
  }

  @Test
  void iteratorThatContinuesAfterAFailureMissesNoPage() {
    Iterator<RecordList> pages =
        new ParallelScan(this::fetchPage).streamPages(new PartitionRange(0, 2), 3).iterator();
    List<Long> partitions = new ArrayList<>(List.of(pages.next().getSequence(0)));

    assertThatThrownBy(pages::hasNext).isInstanceOf(LumenException.class);

    while (pages.hasNext()) {
      partitions.add(pages.next().getSequence(0));
    }
    assertThat(partitions).containsExactlyInAnyOrder(0L, 1L, 2L);
  }
}
