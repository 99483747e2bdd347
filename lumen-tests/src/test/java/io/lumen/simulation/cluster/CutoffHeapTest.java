package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.ring.CutoffRequest.Kind;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.storage.MemoryQuotas;
import io.lumen.storage.StorageConfig;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CutoffHeapTest {
  /** The table's limit would hold hundreds of copies of these records, and the heap holds four. */
  @Test
  void refusesTheCutoffThatTheHeapCannotKeep() {
    var script = new CutoffScript();
    restartWithHeapQuotas(script, 3 << 20, 3 << 20);
    script.writeKeys(100, 1, "first");

    // The cut-off that is closing takes two copies.
    for (int sequence = 2; sequence <= 4; sequence++) {
      script.time = script.getNow() + 20;
      script.createCutoff();
      Map<String, String> expected = script.writeKeys(100, 2L * sequence, "before");
      script.runPastTime();
      script.writeKeys(100, 2L * sequence + 1, "after");
      script.closeCutoff();
      assertThat(script.scan("*")).isEqualTo(expected);
    }

    script.time = script.getNow() + 20;
    assertThat(script.request(Kind.CREATE)).contains("lacks the memory", "its heap");
  }

  @Test
  void replacementCopiesClosedCutoffsAboveTheHeapQuota() {
    var script = new CutoffScript();
    Map<String, String> expected = closeTwoCutoffs(script);
    restartWithHeapQuotas(script, 256 << 10, 3 << 20);

    script.replaceDisk(script.c);

    assertThat(script.c.getNode().getCutoffs().measureUsage())
        .hasSize(2)
        .allMatch(usage -> usage.resultFraction() == 1);
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  /** Expected to fail: passes while this known issue exists. */
  @Test
  void replacementStallsOnClosedCutoffsAboveTheHeapLimitOfARingChange() {
    var script = new CutoffScript();
    closeTwoCutoffs(script);
    restartWithHeapQuotas(script, 256 << 10, 256 << 10);
    script.c.powerOff();
    script.cluster.getDurability().loseDisk(script.c, SimulatedDisk::erase);
    script.c.start();

    script.runFor(30_000);

    assertThat(script.c.getNode().getCutoffs().hasCopied()).isFalse();
  }

  /** Returns the values in the second cut-off. */
  private static Map<String, String> closeTwoCutoffs(CutoffScript script) {
    Map<String, String> values = script.writeKeys(100, 1, "first");
    for (int index = 0; index < 2; index++) {
      script.time = script.getNow() + 20;
      script.createCutoff();
      script.closeCutoff();
    }
    script.runFor(3000);
    return values;
  }

  private static void restartWithHeapQuotas(
      CutoffScript script, long spaceHeapBytes, long ringChangeHeapBytes) {
    MemoryQuotas max = MemoryQuotas.MAX;
    var quotas =
        new MemoryQuotas(
            max.spareBytes(), spaceHeapBytes, ringChangeHeapBytes, max.waitingHeapBytes());
    for (SimulatedNode node : script.cluster.getNodes()) {
      node.powerOff();
      node.setStorageConfig(StorageConfig.TINY.withQuotas(quotas));
      node.start();
    }
    script.cluster.waitUntilStable();
  }
}
