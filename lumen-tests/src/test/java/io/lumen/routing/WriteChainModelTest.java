package io.lumen.routing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.simulation.cluster.MethodStub;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares a chain's outcomes with sequential ones in executions of {@link WriteChainModel}. */
class WriteChainModelTest {
  private static final int SEED_COUNT = 100_000;

  private static void checkSeeds() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        new WriteChainModel(seed).checkExecution();
      } catch (AssertionError e) {
        throw new AssertionError("seed=%d: %s".formatted(seed, e.getMessage()), e);
      }
    }
  }

  @Test
  void outcomesEqualSequentialExecution() {
    checkSeeds();
  }

  @ParameterizedTest
  @CsvSource({
    "WriteChain$OpenWrites, isAboveUncovered, 0",
    "WriteChain$OpenWrites, isAboveConflicting, 0",
    "WriteChain$OpenWrites, hasOtherGeneration, 0",
    "WriteChain$OpenWrites, hasOtherValue, 0",
    "WriteChain$OpenWrites, mayFinish, 1",
    "WriteChain$Entry, inheritOutcome,",
    "WriteChain$Entry, mayBeOvertaken, 0",
    "WriteChain$Entry, isSupersededByOtherRecord, 0",
    "WriteChain$Entry, hasAttempt, 0",
    "WriteChain$Entry, repeatsSavedValue, 0",
    "WriteChain, needsDurableCover, 0",
    "WriteChain, hasCover, 0"
  })
  void anOutcomeIsWrongWithoutEachRule(
      String className, String methodName, @Nullable Integer result) {
    try (var _ = new MethodStub("io.lumen.routing." + className, methodName, result)) {
      assertThatThrownBy(WriteChainModelTest::checkSeeds).hasMessageContaining("[outcome ");
    }
  }
}
