package io.lumen.allocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.network.Address;
import io.lumen.protocol.ProtocolException;
import io.lumen.ring.Ring;
import io.lumen.routing.Directory;
import io.lumen.routing.Topology;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TopologyTest {
  private final Ring ring = RandomRings.createStable(new SplittableRandom(1));
  private final Map<Long, Topology.Endpoint> endpoints =
      Map.of(
          ring.getMembers().get(0).diskId(),
              new Topology.Endpoint(new Address("::1", 65_535), true),
          ring.getMembers().get(2).diskId(),
              new Topology.Endpoint(new Address("host", 7400), false));
  private final Directory directory =
      new Directory() {
        @Override
        public Ring getRing() {
          return ring;
        }

        @Override
        public Address findAddress(long diskId) {
          return endpoints.containsKey(diskId) ? endpoints.get(diskId).address() : null;
        }

        @Override
        public boolean isSuspected(long diskId) {
          return endpoints.get(diskId).isSuspected();
        }

        @Override
        public void requestRefresh(Address source) {}
      };

  @Test
  void carriesNewerRingAndKnownAddresses() {
    Topology topology = Topology.decode(Topology.encode(ring, directory, 0), null);

    assertThat(topology.ring().getReplicaSets()).isEqualTo(ring.getReplicaSets());
    assertThat(topology.endpoints()).isEqualTo(endpoints);
  }

  @Test
  void omitsRingThatReceiverHas() {
    ByteBuffer body = Topology.encode(ring, directory, ring.getEpoch());

    assertThat(Topology.decode(body, ring)).isEqualTo(new Topology(ring, endpoints));
    assertThatThrownBy(() -> Topology.decode(body, null)).isInstanceOf(ProtocolException.class);
  }
}
