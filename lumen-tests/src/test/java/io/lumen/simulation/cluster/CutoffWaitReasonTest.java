package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Link;
import io.lumen.protocol.FrameType;
import io.lumen.ring.CutoffRequest;
import io.lumen.ring.CutoffRequest.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The wait reason of a cut-off command names the homes that delay it. */
class CutoffWaitReasonTest extends RingChangeFixture {
  private final CutoffScript script = new CutoffScript();

  @BeforeEach
  void useClusterOfScript() {
    cluster = script.cluster;
    client = script.client;
  }

  /** Only A has a value, which B may have rejected. So every attempt needs the page of B. */
  @Test
  void closingNamesTheHomeThatSendsNoPage() {
    script.createCutoff();
    script.dropRepair();
    script.writeOnlyTo(script.createRecord(CutoffScript.KEY, 1, 0, "only on A"), script.a);
    script.runPastTime();
    script.blockFetchesTo(script.b);

    assertThat(pollWaitReasons(script.c, Kind.CLOSE, 30).subList(7, 30))
        .allMatch(it -> it.endsWith("; waiting for an answer from " + script.b.getName()));
  }

  @Test
  void creationNamesTheHomesOfAPartitionWithoutAQuorum() {
    IntStream.range(0, 3).forEach(index -> cluster.addNode("rack-" + index).start());
    cluster.waitUntilStable();
    List<SimulatedNode> homes =
        getRing().getReplicaSet(0).homes().stream().map(cluster::getNode).toList();
    homes.subList(0, 2).forEach(SimulatedNode::kill);
    script.time = script.getNow() + 3600;

    assertThat(pollWaitReasons(homes.getLast(), Kind.CREATE, 7).getLast())
        .contains(homes.get(0).getName(), homes.get(1).getName())
        .doesNotContain(homes.getLast().getName());
  }

  /** Repeats a request once a second, and returns the text of each reply. */
  private List<String> pollWaitReasons(SimulatedNode seed, Kind kind, int requestCount) {
    var request = new CutoffRequest(kind, script.time, 0, null);
    Link link = createClientLink();
    List<String> reasons = new ArrayList<>();
    while (reasons.size() < requestCount) {
      reasons.add(sendRequest(link, seed, FrameType.CHANGE_CUTOFFS, request.encode()).decodeText());
      runForSeconds(1);
    }
    return reasons;
  }
}
