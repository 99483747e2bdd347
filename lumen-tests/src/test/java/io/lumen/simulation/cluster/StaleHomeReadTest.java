package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.FrameType;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A direct client reads a key whose last write one home has missed. */
class StaleHomeReadTest {
  private final Script script = new Script();
  private final List<SimulatedNode> homes = List.of(script.a, script.b, script.c);

  @ParameterizedTest
  @CsvSource({"0,1", "0,2", "1,0", "1,2", "2,0", "2,1"})
  void succeedsWhenAnUpToDateHomeStopsAnsweringTheClient(int staleIndex, int silentIndex) {
    long sequence = script.writeExcluding(homes.get(silentIndex), homes.get(staleIndex));
    Gateway client = script.cluster.addDirectClient();
    script.cluster.join(script.startWrite(client, script.addMovingMeter()));
    script.holds.hold(
        List.of(client.getAddress()),
        List.of(homes.get(silentIndex).getAddress()),
        FrameType.READ_RECORDS);

    assertThat(script.read(client)).isEqualTo(sequence);
  }
}
