package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Partitions;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedThread;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Invariant: a home that lacks records of a cut-off is not healthy, and replaces no other. */
class CutoffStopCheckTest {
  private static final String SAFE = "\"safe\":true";
  private static final String HEALTHY = "\"healthy\":" + Partitions.COUNT;
  private static final String LACKING = "\"lacks_cutoff_records\":true";

  private final CutoffScript script = new CutoffScript();

  @Test
  void homeWhoseRefreshHasStalledReplacesNoOther() {
    script.createCutoff();
    script.writeKeys(100, 1, "before");
    script.runPastTime();
    script.writeKeys(100, 2, "after");
    script.a.kill();

    startAndExpectDeficit(script.a, script.blockFetchesTo(script.c));
  }

  @Test
  void homeThatMissedAClosingReplacesNoOther() {
    script.createCutoff();
    script.writeKeys(100, 1, "before");
    script.a.kill();
    script.closeCutoff();

    startAndExpectDeficit(script.a, script.blockFetchesTo(script.b, script.c));
  }

  private void startAndExpectDeficit(SimulatedNode home, List<FrameRule> rules) {
    home.start();
    script.runUntil(() -> home.isVoting() && home.getNode().isReady());
    script.runFor(5000);

    assertThat(checkStop(script.c)).contains("lacking records of cut-offs").doesNotContain(SAFE);
    assertThat(sendRequest(FrameType.GET_STATUS, "")).contains(LACKING).doesNotContain(HEALTHY);
    assertThat(checkStop(home)).contains(SAFE);

    script.holds.release(rules);
    script.runFor(5000);
    assertThat(checkStop(script.c)).contains(SAFE);
    assertThat(sendRequest(FrameType.GET_STATUS, "")).contains(HEALTHY).doesNotContain(LACKING);
  }

  private String checkStop(SimulatedNode node) {
    return sendRequest(FrameType.CHECK_STOP, node.getName());
  }

  private String sendRequest(FrameType type, String text) {
    SimulatedThread thread = script.client.thread();
    var link =
        new Link(
            thread, thread.getProcess().createEndpoint(thread), LinkOwner.ANONYMOUS, Link.ANY_DISK);
    var answer = new CompletableFuture<String>();
    thread.execute(
        () ->
            link.call(
                script.b.getAddress(),
                type,
                Frame.encodeText(text),
                (_, reply) -> answer.complete(reply.decodeText())));
    return script.cluster.join(answer);
  }
}
