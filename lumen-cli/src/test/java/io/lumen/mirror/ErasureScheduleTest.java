package io.lumen.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.LumenException;
import io.lumen.protocol.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class ErasureScheduleTest {
  private final List<Integer> requestMinutes = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private int minute;
  private int failureCount;

  @Test
  void idleMirrorRequestsOneErasureForItsEarlierRuns() {
    runSchedule(_ -> 0);

    assertThat(requestMinutes).containsExactly(0);
  }

  @Test
  void lastRecordIsFollowedByOneRequest() {
    runSchedule(elapsedMinutes -> Math.min(elapsedMinutes, 61));

    assertThat(requestMinutes).containsExactly(0, 60, 120);
  }

  @Test
  void failedRequestIsRetriedWithoutFurtherRecords() {
    failureCount = 2;

    runSchedule(_ -> 0);

    assertThat(requestMinutes).containsExactly(0, 1, 2);
    assertThat(warnings).contains("Retrying the erasure request to the target: TIMEOUT");
  }

  private void runSchedule(IntToLongFunction recordCountByMinute) {
    var schedule =
        new ErasureSchedule(Duration.ofHours(1), this::recordRequest, new Warnings(warnings::add));
    for (minute = 0; minute < 300; minute++) {
      schedule.requestErasureIfDue(
          Duration.ofMinutes(minute), recordCountByMinute.applyAsLong(minute));
    }
  }

  private void recordRequest() {
    requestMinutes.add(minute);
    if (requestMinutes.size() <= failureCount) {
      throw new LumenException(Outcome.TIMEOUT);
    }
  }
}
