package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lumen.client.RecordList;
import io.lumen.routing.RecordLifeCycle;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class FutureRecordTest {
  @Test
  void errorNamesTheRecord() {
    Instant now = Instant.parse("2026-01-01T00:00:00Z");
    var records =
        new RecordList()
            .add(createKey(0), 1, new byte[1])
            .add(createKey(1), 0, 1, now.plusSeconds(3600), new byte[1]);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> RecordLifeCycle.checkClock(records, now.toEpochMilli()))
        .withMessageContaining("ahead")
        .withMessageStartingWith("records[1]: ");
  }

  private static byte[] createKey(int index) {
    return (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8);
  }
}
