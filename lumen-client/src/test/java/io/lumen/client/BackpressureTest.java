package io.lumen.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BackpressureTest {
  private final Backpressure backpressure = new Backpressure(32 << 20);

  @Test
  void admitsOtherRequestsBesideABatchAboveTheLimit() {
    assertThat(backpressure.admitRequest(Integer.MAX_VALUE, Duration.ZERO)).isTrue();
    assertThat(backpressure.admitRequest(1 << 20, Duration.ZERO)).isTrue();
    assertThat(backpressure.admitRequest(Integer.MAX_VALUE, Duration.ofMillis(1))).isFalse();

    backpressure.finishRequest(1 << 20);

    assertThat(backpressure.admitRequest(Integer.MAX_VALUE, Duration.ZERO)).isTrue();
  }

  @Test
  void interruptedThreadIsAdmittedIfThereIsRoom() {
    Thread.currentThread().interrupt();
    boolean isAdmitted = backpressure.admitRequest(1, Duration.ofSeconds(5));

    assertThat(Thread.interrupted()).isTrue();
    assertThat(isAdmitted).isTrue();
  }

  @Test
  void waitsWithAMaxBlockBeyondTheRangeOfNanoseconds() throws InterruptedException {
    backpressure.setProducerLimit(1);
    assertThat(backpressure.admitRequest(1, Duration.ZERO)).isTrue();
    var isAdmitted = new AtomicBoolean();
    Thread caller =
        Thread.ofPlatform()
            .start(
                () ->
                    isAdmitted.set(
                        backpressure.admitRequest(1, Duration.ofMillis(Long.MAX_VALUE))));
    assertThat(caller.join(Duration.ofMillis(200))).isFalse();

    backpressure.finishRequest(1);

    caller.join();
    assertThat(isAdmitted).isTrue();
  }

  @Test
  void producerLimitDelaysOnlyCallersThatCanBlock() {
    backpressure.setProducerLimit(1000);
    assertThat(backpressure.admitRequest(5000, Duration.ofMillis(1))).isTrue();
    assertThat(backpressure.admitRequest(1, Duration.ofMillis(1))).isFalse();
    assertThat(backpressure.admitRequest(1, Duration.ZERO)).isTrue();

    backpressure.finishRequest(1);
    backpressure.shrinkRequest(5000, 100);

    assertThat(backpressure.admitRequest(1, Duration.ofMillis(1))).isTrue();
  }

  @Test
  void closeWaitsForAdmittedRequestsAndRefusesLaterOnes() throws InterruptedException {
    assertThat(backpressure.admitRequest(1, Duration.ZERO)).isTrue();
    Thread closer = Thread.ofPlatform().start(backpressure::close);
    assertThat(closer.join(Duration.ofMillis(50))).isFalse();

    backpressure.finishRequest(1);

    assertThat(closer.join(Duration.ofMinutes(1))).isTrue();
    assertThatIllegalStateException().isThrownBy(() -> backpressure.admitRequest(1, Duration.ZERO));
  }
}
