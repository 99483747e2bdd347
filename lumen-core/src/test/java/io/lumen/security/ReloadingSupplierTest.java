package io.lumen.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigInteger;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReloadingSupplierTest {
  private String source = "1";
  private final ReloadingSupplier<String, BigInteger> supplier =
      new ReloadingSupplier<>(() -> source, BigInteger::new);

  @Test
  void parsesOnlyAChangedSource() {
    BigInteger first = supplier.get();
    assertThat(supplier.get()).isSameAs(first);

    source = "2";

    assertThat(supplier.get()).isEqualTo(2);
  }

  @Test
  void keepsTheLastValueWhileTheSourceIsInvalid() {
    source = "";

    assertThat(supplier.get()).isEqualTo(1);
  }

  @Test
  void stalledReadDoesNotBlockAnotherThread() throws Exception {
    var barrier = new Phaser(1);
    var shared =
        new ReloadingSupplier<String, BigInteger>(
            () -> {
              barrier.arriveAndAwaitAdvance();
              return source;
            },
            BigInteger::new);
    barrier.register();

    try {
      Executor executor = task -> new Thread(task).start();
      CompletableFuture.allOf(
              CompletableFuture.supplyAsync(shared, executor),
              CompletableFuture.supplyAsync(shared, executor))
          .get(30, TimeUnit.SECONDS);
    } finally {
      barrier.forceTermination();
    }
  }

  @Test
  void rejectsAnInvalidFirstSource() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ReloadingSupplier<String, BigInteger>(() -> "", BigInteger::new));
  }
}
