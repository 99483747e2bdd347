package io.lumen.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TransferWindowTest {
  private final BackupException failure = new BackupException("TIMEOUT");

  @Test
  void concurrentFailuresShrinkThePageOnceAndSuccessesRestoreIt() throws InterruptedException {
    var window = new TransferWindow(2, 2000, Duration.ofMinutes(1));
    try (var first = window.openRequest();
        var second = window.openRequest()) {
      assertThat(first.awaitAttempt()).isEqualTo(2000);
      assertThat(second.awaitAttempt()).isEqualTo(2000);
      first.awaitRetry(failure);
      second.awaitRetry(failure);
      assertThat(first.awaitAttempt()).isEqualTo(1000);
      first.awaitRetry(failure);
      assertThat(first.awaitAttempt()).isEqualTo(250);
    }
    int recordCount = 0;
    for (int index = 0; index < 20; index++) {
      try (var request = window.openRequest()) {
        recordCount = request.awaitAttempt();
        request.recordSuccess();
      }
    }
    assertThat(recordCount).isEqualTo(2000);
  }

  @Test
  void timeoutOfOneRequestEndsTheOthersWithoutAnAttempt() throws InterruptedException {
    var window = new TransferWindow(2, 2000, Duration.ZERO);
    try (var first = window.openRequest();
        var second = window.openRequest()) {
      first.awaitAttempt();

      assertThatThrownBy(() -> first.awaitRetry(failure)).isSameAs(failure);
      assertThatThrownBy(second::awaitAttempt).isSameAs(failure);
    }
  }
}
