package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.FrameType;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A running node outside the ring has the records that were written during its aborted join. */
class AbortedJoinerTest extends RingChangeFixture {
  private SimulatedNode joiner;

  @BeforeEach
  void abortJoin() {
    startCluster(3);
    addMeters(20);
    joiner = cluster.addNode("rack-0");
    startStalledJoin(joiner);
    runForSeconds(2);
    addMeters(20);
    var body = new ByteSink().putInt(getRing().getEpoch()).toBuffer();
    assertThat(runCommand(getNode(1), FrameType.ABORT_CHANGE, body).decodeText()).isEmpty();
    assertThat(findMetersOnDisk()).isNotEmpty();
  }

  @Test
  void erasesItsRecordsWithinTenMinutes() {
    runForSeconds(600);

    assertThat(getRing().findMember(joiner.getDiskId())).isNull();
    assertThat(findMetersOnDisk()).isEmpty();
  }

  /** After 200 s the partitions are dropped, and the erasure is incomplete. */
  @ParameterizedTest
  @ValueSource(ints = {5, 200})
  void erasesItsRecordsAfterRestartOutsideTheRing(int restartSeconds) {
    runForSeconds(restartSeconds);
    assertThat(findMetersOnDisk()).isNotEmpty();

    joiner.restartWithMemoryLimit(1);
    runForSeconds(600);

    assertThat(getRing().findMember(joiner.getDiskId())).isNull();
    assertThat(findMetersOnDisk()).isEmpty();
  }

  @Test
  void keepsItsRecordsWhileTheirHomesHaveNoQuorum() {
    long expectedCount = joiner.getNode().getStore().getRecordCount();
    List.of(getNode(0), getNode(1)).forEach(SimulatedNode::powerOff);

    runForSeconds(600);

    assertThat(joiner.getNode().getStore().getRecordCount()).isPositive().isEqualTo(expectedCount);
  }

  private List<Meter> findMetersOnDisk() {
    return meters.stream().filter(meter -> joiner.getDisk().containsBytes(meter.key)).toList();
  }
}
