package io.lumen.cli;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

class DemoCommandTest {
  private static JsonNode createReport(int timeoutCount) {
    return Output.createObject()
        .put("error_count", timeoutCount)
        .put("timeout_count", timeoutCount);
  }

  @Test
  void acceptsOneErrorInAThousandRequests() {
    assertThatNoException().isThrownBy(() -> DemoCommand.checkErrorRate(createReport(2), 1998));
  }

  @Test
  void failsOnMoreErrorsAndNamesTheirOutcomes() {
    assertThatThrownBy(() -> DemoCommand.checkErrorRate(createReport(2), 1997))
        .isInstanceOf(CommandException.class)
        .hasMessageContainingAll("2 of 1,999 requests failed", "2 TIMEOUT");
  }

  @Test
  void failsWithoutASuccessfulRequest() {
    assertThatThrownBy(() -> DemoCommand.checkErrorRate(createReport(0), 0))
        .isInstanceOf(CommandException.class);
  }
}
