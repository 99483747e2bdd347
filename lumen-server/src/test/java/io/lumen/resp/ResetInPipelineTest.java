package io.lumen.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.resp.RespFixture.Client;
import org.junit.jupiter.api.Test;

class ResetInPipelineTest {
  private final RespFixture fixture = new RespFixture();
  private final Client client = fixture.connect();

  @Test
  void savesALowerSequenceAfterAResetByAnotherConnection() {
    client.send("GET other\r\n");
    Runnable delayedRead = fixture.backend.pendingRequests.removeFirst();
    client.send("METER.PUT meter 100 old\r\nGET meter\r\n");
    assertThat(client.receiveAll()).isEmpty();
    assertThat(fixture.backend.readingsByKey.remove("meter").sequence()).isEqualTo(100);
    fixture.backend.generation++;

    client.send("METER.PUT meter 1 new\r\n");
    assertThat(client.receiveAll()).isEmpty();
    delayedRead.run();

    assertThat(client.receiveAll()).isEqualTo("$-1\r\n+SAVED\r\n$3\r\nold\r\n+SAVED\r\n");
    assertThat(client.call("GET", "meter")).isEqualTo("$3\r\nnew\r\n");
  }
}
