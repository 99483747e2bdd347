package io.lumen.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Partitions;
import io.lumen.resp.RespFixture.Client;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.ring.RingChanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterCommandsTest {
  private static final Pattern SLOT_RANGE =
      Pattern.compile(":(\\d+)\r\n:(\\d+)\r\n\\*3\r\n\\$9\r\n127.0.0.1\r\n:70(\\d)1\r\n");

  private final RespFixture fixture = new RespFixture();
  private final Client client = fixture.connect();
  private final Ring ring =
      RingChanges.create(
          IntStream.rangeClosed(1, 9)
              .mapToObj(id -> new Member("node-" + id, "rack-" + id % 3, id))
              .toList());

  /** Returns the disk ID of each slot's master, which the fixture encodes in the port. */
  private List<Long> fetchMasters() {
    List<Long> diskIds = new ArrayList<>();
    for (Matcher range = SLOT_RANGE.matcher(client.call("CLUSTER", "SLOTS")); range.find(); ) {
      assertThat(Integer.parseInt(range.group(1))).isEqualTo(diskIds.size());
      int slotCount = Integer.parseInt(range.group(2)) + 1 - diskIds.size();
      diskIds.addAll(Collections.nCopies(slotCount, Long.parseLong(range.group(3))));
    }
    assertThat(diskIds).hasSize(Partitions.COUNT);
    return diskIds;
  }

  @Test
  void advertisesThePreferredCoordinatorUnlessItIsSuspected() {
    fixture.ring = ring;
    fixture.suspectedDiskIds.add(5L);

    List<Long> masters = fetchMasters();

    for (int slot = 0; slot < Partitions.COUNT; slot++) {
      List<Long> homes = ring.getReplicaSet(slot).homes().stream().map(Member::diskId).toList();
      long preferred = homes.get(ring.getPreferredHome(slot));
      assertThat(masters.get(slot)).isIn(preferred == 5 ? homes : List.of(preferred));
    }
    assertThat(masters).doesNotContain(5L);
    assertThat(client.call("CLUSTER", "NODES"))
        .containsOnlyOnce(":7011@7010 myself,master")
        .doesNotContain(":7051@");
  }

  @Test
  void reportsAMissingRing() {
    assertThat(client.call("CLUSTER", "SLOTS")).startsWith("-UNAVAILABLE");
    assertThat(client.call("CLUSTER", "INFO")).contains("cluster_state:fail");
    assertThat(client.call("CLUSTER", "KEYSLOT", "123456789")).isEqualTo(":12739\r\n");
  }
}
