package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class SeedReplayTest {
  @Test
  void seedReplaysExactly() {
    Set<Long> traceHashes = new HashSet<>();
    for (long seed = 6; seed <= 10; seed++) {
      SeedRun.Result first = SeedRun.run(seed, false);

      assertThat(SeedRun.run(seed, false)).isEqualTo(first);
      assertThat(traceHashes.add(first.traceHash())).isTrue();
    }
  }

  @Test
  void failingSeedReplaysExactly() {
    LongFunction<SeedRun.Result> runMutant =
        seed -> Mutation.NO_DURABLE_ONLY_READS.applyDuring(() -> SeedRun.run(seed, false));
    // Any change of the protocol's traffic changes which seeds expose the mutation.
    long seed = 1;
    SeedRun.Result first = runMutant.apply(seed);
    while (first.failure() == null && seed < 20) {
      first = runMutant.apply(++seed);
    }
    SeedRun.Result second = runMutant.apply(seed);

    assertThat(first.failure()).isInstanceOf(Invariant.Violation.class);
    assertThat(second.failure()).hasMessage(first.failure().getMessage());
    assertThat(second.traceHash()).isEqualTo(first.traceHash()).isNotZero();
  }
}
