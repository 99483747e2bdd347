package io.lumen.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResendBudgetTest {
  @Test
  void resendsAreATenthOfTheSuccessesAndOneQueueLeavesAQuarterOfThat() {
    var budget = new ResendBudget(0);
    budget.recordSuccess(100_000_000);

    assertThat(takeAllKilobytes(budget.new Account(0))).isBetween(7_490, 7_530);
    assertThat(IntStream.range(0, 20).map(it -> takeAllKilobytes(budget.new Account(0))).sum())
        .isBetween(2_490, 2_510);
  }

  private static int takeAllKilobytes(ResendBudget.Account account) {
    int count = 0;
    while (account.tryTake(1000, 0)) {
      count++;
    }
    return count;
  }
}
