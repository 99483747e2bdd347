package io.lumen.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ProgressPollerTest {
  private static final int POLL_COUNT = 20;

  private final ProgressPoller poller =
      new ProgressPoller(Duration.ofMillis(2), Duration.ofMillis(1), _ -> {});
  private final AtomicInteger pollCount = new AtomicInteger();

  @Test
  void alternatingStatesTimeOut() {
    assertThatThrownBy(() -> poller.pollUntilDone(() -> getNextState(2)))
        .isInstanceOf(ClusterException.class)
        .hasMessageContaining("no progress");
  }

  @Test
  void newStatesAreProgress() {
    poller.pollUntilDone(() -> getNextState(POLL_COUNT));

    assertThat(pollCount).hasValue(POLL_COUNT);
  }

  private String getNextState(int stateCount) {
    return pollCount.incrementAndGet() == POLL_COUNT ? "" : "state " + pollCount.get() % stateCount;
  }
}
