package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.simulation.FrameRule;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes crash just as the joint epoch of three joiners is chosen. */
class JoinStartTest extends RawRecordFixture {
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void writesSucceedIfAMemberAndAJoinerCrash(long seed) {
    startCluster(seed, 3, ClusterSettings.DEFAULT);
    List<byte[]> keys =
        IntStream.range(0, 40)
            .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
            .toList();
    saveRecords(createRecords(keys, 1, "value"));
    var holds = new FrameHolds(cluster);
    List<FrameRule> paxosRules =
        holds.hold(cluster.getAddresses(), cluster.getAddresses(), FrameType.PREPARE);
    List<SimulatedNode> joiners = getRing().getRacks().stream().map(cluster::addNode).toList();
    joiners.forEach(this::stallCopies);
    joiners.forEach(SimulatedNode::start);
    runForSeconds(3);
    holds.release(paxosRules);
    waitUntilJoint();
    assertThat(getRing().getMembers()).hasSize(6);

    getNode(0).kill();
    joiners.getLast().kill();

    for (int sequence = 2; sequence < 40; sequence++) {
      assertThat(writeRecords(createRecords(keys, sequence, "value")))
          .allMatch(Outcome::isAcknowledged);
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(50));
    }
  }
}
