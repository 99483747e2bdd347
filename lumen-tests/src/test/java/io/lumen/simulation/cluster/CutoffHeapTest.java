package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.ring.CutoffRequest.Kind;
import io.lumen.storage.MemoryQuotas;
import io.lumen.storage.StorageConfig;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CutoffHeapTest {
  /** The table's limit would hold hundreds of copies of these records, and the heap holds four. */
  @Test
  void refusesTheCutoffThatTheHeapCannotKeep() {
    var script = new CutoffScript();
    MemoryQuotas max = MemoryQuotas.MAX;
    var quotas = new MemoryQuotas(max.spareBytes(), 3 << 20, max.waitingHeapBytes());
    for (SimulatedNode node : script.cluster.getNodes()) {
      node.powerOff();
      node.setStorageConfig(StorageConfig.TINY.withQuotas(quotas));
      node.start();
    }
    script.cluster.waitUntilStable();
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
}
