package io.lumen.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.allocation.RingChanges;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.MaintenanceWindow;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RingEventsTest {
  private final Ring ring =
      RingChanges.create(
          IntStream.range(0, 3)
              .mapToObj(index -> new Member("node-" + index, "rack-" + index, index + 1))
              .toList(),
          1,
          3);

  @Test
  void namesTheBeginningAndTheEndOfAMaintenance() {
    Ring begun = setMaintenance(ring, "node-1", 600_000);
    Ring other = setMaintenance(begun, "node-2", 60_000);
    Ring ended = setMaintenance(other, "node-1", 0);

    assertThat(RingEvents.describeEpoch(ring, begun, 0))
        .isEqualTo("Epoch 2: node-1 is in maintenance until 1970-01-01T00:10:00Z");
    assertThat(RingEvents.describeEpoch(begun, other, 0))
        .isEqualTo("Epoch 3: node-2 is in maintenance until 1970-01-01T00:01:00Z");
    assertThat(RingEvents.describeEpoch(other, ended, 0))
        .isEqualTo("Epoch 4: the maintenance of node-1 was ended");
  }

  @Test
  void namesTheOtherEpochsThatMoveNoPartition() {
    Ring withJoiner =
        RingChanges.recordAbsentJoiners(ring, List.of(new Member("new", "rack-0", 9)));

    assertThat(RingEvents.describeEpoch(ring, RingChanges.raiseFeatureLevel(ring, 4), 0))
        .isEqualTo("Epoch 2: the feature level is now 4");
    assertThat(RingEvents.describeEpoch(ring, withJoiner, 0))
        .isEqualTo("Epoch 2: new became DOWN before it joined");
  }

  @Test
  void namesTheListingFailureAndDropOfACutoff() {
    Cutoff open = Cutoff.createOpen(60, 120, 2, false);
    Ring listed = setCutoffs(ring, open);
    Ring failed = setCutoffs(listed, open.markFailed("no memory", List.of()));

    assertThat(RingEvents.describeEpoch(ring, listed, 0))
        .isEqualTo("Epoch 2: the cut-off at 1970-01-01T00:01:00Z was listed");
    assertThat(RingEvents.describeEpoch(listed, failed, 0)).endsWith("has failed: no memory");
    assertThat(RingEvents.describeEpoch(failed, setCutoffs(failed), 0)).endsWith("was dropped");
  }

  private static Ring setCutoffs(Ring parent, Cutoff... cutoffs) {
    return RingChanges.setCutoffs(parent, new CutoffList(List.of(cutoffs), null, 0));
  }

  private static Ring setMaintenance(Ring parent, String name, long endUnixMillis) {
    return RingChanges.setMaintenance(
        parent, List.of(new MaintenanceWindow(name, endUnixMillis)), 0);
  }
}
