package io.lumen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
  @Test
  void showsTheProgressOfCopiesAndWhyALiveNodeIsNotReady() throws Exception {
    String status =
        """
        {"epoch": 2, "nodes": [
          {"name": "new", "responsive": true, "activity": "copying 400 partitions", "not_ready_reason": "copying",
           "pending_partitions": 100, "planned_partitions": 400, "remaining_seconds": 30},
          {"name": "old", "responsive": true, "activity": "copying", "pending_partitions": 7, "planned_partitions": null},
          {"name": "resumed", "responsive": true, "not_ready_reason": "waiting"},
          {"name": "paused", "responsive": false, "not_ready_reason": "it does not answer"}]}
        """;

    assertThat(StatusCommand.formatStatus(new ObjectMapper().readTree(status)).lines())
        .endsWith(
            "new: copying 400 partitions; 75% done, about 30 s left.",
            "old: copying; 7 partitions remain.", "resumed is not ready: waiting.");
  }
}
