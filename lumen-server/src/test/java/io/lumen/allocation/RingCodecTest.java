package io.lumen.allocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ProtocolException;
import io.lumen.ring.ChangeBackoff;
import io.lumen.ring.MaintenanceWindow;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import io.lumen.ring.RingMetadata;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RingCodecTest {
  @Property(seed = "1", tries = 20)
  void everyKindOfEpochRoundTrips(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Ring stable = RandomRings.createStable(random);
    Ring joint = RandomRings.beginChange(stable, random);

    var run = new ChangeBackoff.Run(random.nextLong(), random.nextLong());
    var backoff =
        new ChangeBackoff(
            run.diskId(), ChangeBackoff.Scope.REJOIN, List.of(run, run), 2, 1800, "slow");
    var window = new MaintenanceWindow("node-0", random.nextLong());

    for (Ring ring :
        List.of(
            stable,
            joint,
            RingChanges.finish(joint),
            RingChanges.markForced(joint, 1),
            RingChanges.addBackoffs(joint, List.of(backoff)),
            RingChanges.setMaintenance(stable, List.of(window), Long.MIN_VALUE))) {
      Ring decoded = RingCodec.decode(new ByteSource(RingCodec.encode(ring)));

      assertThat(decoded).hasToString(ring.toString());
      assertThat(decoded.getClusterId()).isEqualTo(ring.getClusterId());
      assertThat(decoded.getMembers()).isEqualTo(ring.getMembers());
      assertThat(decoded.getMetadata()).isEqualTo(ring.getMetadata());
      assertThat(decoded.getReplicaSets()).isEqualTo(ring.getReplicaSets());
    }
  }

  /** Release 0.1.0 encoded these bytes. */
  @Test
  void decodesFormat1() {
    Ring ring =
        decodeHex(
            "0181a77e6e90b4687c020000000104000000020000006e3002000000723001000000000000000402"
                + "0000006e30020000007230040000000000000001020000006e310200000072310200000000000000"
                + "00020000006e3202000000723203000000000000000000000000ff3f020000000000020003000100"
                + "02000300");

    assertThat(ring).hasToString("Ring[epoch=2, kind=JOINT, memberCount=4]");
    assertThat(ring.getMetadata())
        .isEqualTo(RingMetadata.createInitial(Ring.INITIAL_FEATURE_LEVEL));
    assertThat(ring.getReplicaSet(0).homes()).map(Member::diskId).containsExactly(1L, 2L, 3L, 4L);
  }

  /** Commit 8fcc7be encoded these bytes. */
  @Test
  void decodesFormat2() {
    Ring ring =
        decodeHex(
            "0281a77e6e90b4687c03000000000100010000000400000000000000070000000000000003000000"
                + "78000000070000007374616c6c656403000000020000006e30020000007230010000000000000000"
                + "020000006e31020000007231020000000000000000020000006e3202000000723203000000000000"
                + "000000000000ff3f03000000000001000200");

    assertThat(ring).hasToString("Ring[epoch=3, kind=STABLE, memberCount=3]");
    assertThat(ring.getBackoffs())
        .containsExactly(
            new ChangeBackoff(
                4,
                ChangeBackoff.Scope.AUTOMATIC_CHANGES,
                List.of(new ChangeBackoff.Run(4, 7)),
                3,
                120,
                "stalled"));
    assertThat(ring.getReplicaSet(0).homes()).map(Member::diskId).containsExactly(1L, 2L, 3L);
  }

  private static Ring decodeHex(String hex) {
    return RingCodec.decode(new ByteSource(HexFormat.of().parseHex(hex)));
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] bytes = RingCodec.encode(RandomRings.createStable(new SplittableRandom(1)));

    for (int length = 0; length < bytes.length; length++) {
      var source = new ByteSource(Arrays.copyOf(bytes, length));
      assertThatThrownBy(() -> RingCodec.decode(source)).isInstanceOf(ProtocolException.class);
    }
  }

  @Test
  void rejectsUnknownVersionAndUnknownHome() {
    byte[] bytes = RingCodec.encode(RandomRings.createStable(new SplittableRandom(1)));

    bytes[bytes.length - 1] = 1;
    assertThatThrownBy(() -> RingCodec.decode(new ByteSource(bytes)))
        .hasMessageContaining("Invalid homes");
    bytes[0] = 99;
    assertThatThrownBy(() -> RingCodec.decode(new ByteSource(bytes)))
        .hasMessageContaining("version=99");
  }
}
