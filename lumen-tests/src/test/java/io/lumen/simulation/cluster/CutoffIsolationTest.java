package io.lumen.simulation.cluster;

import static io.lumen.simulation.cluster.CutoffScript.KEY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.routing.ReadResult;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads of a cut-off through a node whose ring is outdated. */
class CutoffIsolationTest {
  private final CutoffScript script = new CutoffScript();

  @Test
  void isolatedNodeDoesNotReportAClosedCutoffAsOpen() {
    script.createCutoff();
    script.write(1, -30, "early");
    script.runPastTime();
    script
        .cluster
        .getNetwork()
        .partition(
            List.of(script.c.getAddress()), List.of(script.a.getAddress(), script.b.getAddress()));
    script.closeCutoff();
    assertThat(script.read()).isEqualTo("early");

    RecordList keys = new RecordList().addKey(KEY.getBytes(UTF_8));
    ReadResult result =
        script.cluster.join(
            script.submit(
                script.c.getGateway(), router -> router.getCutoffs().readEach(script.time, keys)));

    assertThatThrownBy(result::getRecordsOrThrow)
        .isInstanceOfSatisfying(
            LumenException.class, it -> assertThat(it.getOutcome()).isEqualTo(Outcome.UNAVAILABLE));
  }
}
