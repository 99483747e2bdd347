package io.lumen.simulation.cluster;

import static io.lumen.simulation.cluster.CutoffScript.KEY;
import static io.lumen.simulation.cluster.CutoffScript.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Partitions;
import io.lumen.ring.Cutoff;
import io.lumen.simulation.SimulatedDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A closed cut-off whose homes take new disk IDs, because their logs are damaged or copied. */
class CutoffDamageTest {
  private static final int KEY_COUNT = 5000;
  private static final byte[] DIGESTS_KEY = toBytes("cutoff-digests");

  private final CutoffScript script = new CutoffScript();
  private Map<String, String> expected;

  @BeforeEach
  void closeCutoff() {
    script.createCutoff();
    expected = script.writeKeys(KEY_COUNT, 1, "before");
    script.closeCutoff();
    script.runFor(2000);
    script.writeKeys(KEY_COUNT, 2, "after");
    script.runFor(2000);
    script.writeKeys(1, 3, "last");
    script.runFor(2000);
  }

  /** Damages each commit that has the record of key {@code keyIndex} with {@code value}. */
  private void damageRecord(SimulatedNode node, int keyIndex, String value) {
    byte[] record = toBytes(KEY + "-" + keyIndex + value);
    script
        .cluster
        .getDurability()
        .loseDisk(node, disk -> assertThat(disk.corruptOccurrences(record)).isPositive());
  }

  /** Restarts C twice, so that the results that it has kept must be durable. */
  private void recoverCluster() {
    script.cluster.getNodes().forEach(SimulatedNode::start);
    script.runFor(20_000);
    script.c.kill();
    script.c.start();
    script.runFor(20_000);
    script.cluster.getOperator().recover();
    script.cluster.waitUntilStable();
    script.runFor(15_000);
  }

  private void eraseOtherHomes() {
    for (SimulatedNode node : List.of(script.a, script.b)) {
      script.cluster.getDurability().loseDisk(node, SimulatedDisk::erase);
    }
  }

  @Test
  void recoveryKeepsTheResultOfAnIntactCopy() {
    eraseOtherHomes();
    script.cluster.getDurability().loseDisk(script.c, it -> it.restoreAsCopy(it.takeSnapshot()));

    recoverCluster();

    script.c.powerOff();
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @Test
  void recoveryKeepsTheResultOfADirectoryWithoutItsIdentityFile() {
    eraseOtherHomes();
    script.cluster.getDurability().loseDisk(script.c, disk -> disk.deleteFile("identity"));

    recoverCluster();

    script.c.powerOff();
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @Test
  void recoveryKeepsTheResultIfOneCommitWithItsDigestsIsDamaged() {
    eraseOtherHomes();
    script.cluster.getDurability().loseDisk(script.c, CutoffDamageTest::damageFirstDigests);

    recoverCluster();

    script.c.powerOff();
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  /** Expected to fail: passes while this known issue exists. */
  @Test
  void recoveryLosesTheResultIfEveryCommitWithItsDigestsIsDamaged() {
    eraseOtherHomes();
    script.cluster.getDurability().loseDisk(script.c, disk -> disk.corruptOccurrences(DIGESTS_KEY));

    recoverCluster();

    assertThat(script.getCutoff().hasResult()).isFalse();
  }

  private static void damageFirstDigests(SimulatedDisk disk) {
    assertThat(disk.corruptOccurrences(DIGESTS_KEY, 1)).isEqualTo(1);
  }

  @Test
  void recoveryKeepsTheResultIfOtherCommitsAreDamaged() {
    script.cluster.getNodes().forEach(node -> damageRecord(node, 7, "after"));

    recoverCluster();

    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @Test
  void recoveryMergesResultsThatAreDamagedInDifferentPartitions() {
    damageRecord(script.a, 7, "before");
    damageRecord(script.b, 8, "before");
    damageRecord(script.c, 9, "before");

    recoverCluster();

    assertThat(script.getCutoff().failure()).isEmpty();
    script.a.powerOff();
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @Test
  void recoveryFailsOnlyTheDamagedPartitionsOfTheLastCopy() {
    eraseOtherHomes();
    damageRecord(script.c, 7, "before");

    recoverCluster();

    Cutoff cutoff = script.getCutoff();
    assertThat(cutoff.failure()).contains("no home has its records");
    assertThat(cutoff.isReadable(Partitions.compute(toBytes(KEY + "-7")))).isFalse();
    assertThat(expected.keySet())
        .filteredOn(key -> key.endsWith("77"))
        .filteredOn(key -> cutoff.isReadable(Partitions.compute(toBytes(key))))
        .isNotEmpty()
        .allSatisfy(key -> assertThat(script.read(key)).isEqualTo("before"));
  }
}
