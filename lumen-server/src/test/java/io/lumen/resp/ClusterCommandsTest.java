package io.lumen.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.allocation.RingChanges;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Versions;
import io.lumen.resp.RespFixture.Client;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterCommandsTest {
  private static final Pattern SLOT_RANGE =
      Pattern.compile(":(\\d+)\r\n:(\\d+)\r\n\\*3\r\n\\$9\r\n127.0.0.1\r\n:70(\\d)2\r\n");

  private final RespFixture fixture = new RespFixture();
  private final Client client = fixture.connect();

  private static Ring createRing(int nodeCount) {
    return RingChanges.create(
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(id -> new Member("node-" + id, "rack-" + id % 3, id))
            .toList());
  }

  /** The channel is in memory, and the address is from the range reserved for documentation. */
  private Client connectFrom(int hostIndex) {
    Client connected = fixture.connect();
    connected.address = InetAddress.ofLiteral("192.0.2." + hostIndex);
    return connected;
  }

  private static void assertBalanced(Iterable<List<Long>> maps, int expectedNodeCount) {
    Map<Long, Integer> slotCounts = new HashMap<>();
    maps.forEach(masters -> masters.forEach(diskId -> slotCounts.merge(diskId, 1, Integer::sum)));
    assertThat(slotCounts).hasSize(expectedNodeCount);
    assertThat((double) Collections.max(slotCounts.values()))
        .as("%s", slotCounts)
        .isLessThan(1.05 * Collections.min(slotCounts.values()));
  }

  /** Returns the disk ID of each slot's master, which the fixture encodes in the port. */
  private static List<Long> fetchMasters(Client client) {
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
  void namesTheRespPortWhileAMemberMayRunRelease040() {
    fixture.ring = RingChanges.create(createRing(3).getMembers(), 1, Versions.GENERATION_LEVEL);

    assertThat(client.call("CLUSTER", "SLOTS")).contains(":7011\r", ":7021\r", ":7031\r");
  }

  @Test
  void dividesASmallClusterEvenlyAlsoAfterAFailover() {
    fixture.ring = createRing(3);
    assertBalanced(List.of(fetchMasters(client)), 3);

    fixture.downDiskIds.add(2L);

    assertBalanced(List.of(fetchMasters(client)), 2);
    assertThat(client.call("CLUSTER", "NODES"))
        .containsOnlyOnce(":7012@7010 myself,master")
        .doesNotContain(":7022@");
  }

  @Test
  void advertisesTheHomesOfOneRackAndOneOtherNode() {
    Ring ring = createRing(9);
    fixture.ring = ring;

    List<Long> masters = fetchMasters(client);

    for (int slot = 0; slot < Partitions.COUNT; slot++) {
      assertThat(ring.getReplicaSet(slot).findHome(masters.get(slot))).isNotNegative();
    }
    assertThat(Set.copyOf(masters)).hasSize(4);
    assertThat(
            masters.stream()
                .collect(Collectors.groupingBy(id -> id % 3, Collectors.counting()))
                .values())
        .containsExactlyInAnyOrder(1L, Partitions.COUNT - 1L);
    assertThat(fetchMasters(client)).isEqualTo(masters);
  }

  @Test
  void spreadsTheNamedClientsOfOneAddress() {
    fixture.ring = createRing(9);
    List<List<Long>> maps = new ArrayList<>();

    for (int index = 7; index < 13; index++) {
      Client named = connectFrom(1);
      named.call("CLIENT", "SETNAME", "collector-" + index);
      maps.add(fetchMasters(named));
    }

    assertBalanced(maps, 9);
  }

  @Test
  void keepsTheRackOfAClientThatRefreshesOnNewConnections() {
    fixture.ring = createRing(9);

    assertThat(
            IntStream.range(0, 4)
                .mapToObj(_ -> Set.copyOf(fetchMasters(connectFrom(1))))
                .distinct())
        .hasSize(1);
  }

  @Test
  void listsEveryMemberThatIsNotDown() {
    fixture.ring = createRing(9);
    fixture.suspectedDiskIds.addAll(List.of(4L, 5L, 6L));
    fixture.downDiskIds.add(9L);

    assertThat(client.call("CLUSTER", "NODES"))
        .contains(IntStream.rangeClosed(1, 8).mapToObj(":70%d2@"::formatted).toList())
        .doesNotContain(":7092@");
  }

  @Test
  void keepsClientsInTheirRacksThroughARollingRestart() {
    fixture.ring = createRing(9);
    Map<Integer, List<Long>> mapsByHost = new HashMap<>();
    IntStream.range(0, 6).forEach(host -> mapsByHost.put(host, fetchMasters(connectFrom(host))));

    for (long restarted : List.of(1L, 4L, 7L, 2L, 5L, 8L, 3L, 6L, 9L)) {
      fixture.suspectedDiskIds.add(restarted);
      // Like Jedis and redis-py, a client refreshes only when a node of its map fails.
      mapsByHost.replaceAll(
          (host, masters) ->
              masters.contains(restarted) ? fetchMasters(connectFrom(host)) : masters);
      assertThat(mapsByHost.values()).noneMatch(masters -> masters.contains(restarted));
      fixture.suspectedDiskIds.clear();
    }

    List<Long> masters = mapsByHost.values().stream().flatMap(List::stream).toList();
    int evenCount = masters.size() / 9;
    for (long diskId = 1; diskId <= 8; diskId++) {
      assertThat(Collections.frequency(masters, diskId))
          .isBetween(evenCount * 95 / 100, evenCount * 155 / 100);
    }
  }

  @Test
  void givesAnAddressTheSameNodesAtEveryRefresh() {
    fixture.ring = createRing(9);

    List<String> replies =
        IntStream.of(1, 2, 3, 1, 1)
            .mapToObj(host -> connectFrom(host).call("CLUSTER", "NODES"))
            .toList();

    assertThat(replies.subList(0, 3)).doesNotHaveDuplicates();
    assertThat(replies.subList(3, 5)).containsOnly(replies.getFirst());
  }

  @Test
  void advertisesThisNodeForSlotsWithoutAnAvailableHome() {
    fixture.ring = createRing(3);
    fixture.downDiskIds.addAll(List.of(1L, 2L, 3L));

    assertThat(client.call("CLUSTER", "NODES"))
        .endsWith("myself,master - 0 0 1 connected 0-16383\n\r\n");
  }

  @Test
  void reportsAMissingRing() {
    assertThat(client.call("CLUSTER", "SLOTS")).startsWith("-UNAVAILABLE");
    assertThat(client.call("CLUSTER", "INFO")).contains("cluster_state:fail");
    assertThat(client.call("CLUSTER", "KEYSLOT", "123456789")).isEqualTo(":12739\r\n");
  }

  @Test
  void refusesASlotMapOfOneNode() {
    fixture.ring = createRing(3);
    fixture.downDiskIds.addAll(List.of(2L, 3L));

    assertThat(client.call("CLUSTER", "SLOTS")).startsWith("-UNAVAILABLE").contains("CLUSTERDOWN");

    fixture.downDiskIds.remove(2L);
    assertThat(Set.copyOf(fetchMasters(client))).containsOnly(1L, 2L);
  }

  @Test
  void namesSuspectedHomesIfTheMapWouldHaveOneNode() {
    fixture.ring = createRing(3);
    fixture.suspectedDiskIds.addAll(List.of(2L, 3L));

    assertThat(Set.copyOf(fetchMasters(client))).containsOnly(1L, 2L, 3L);
  }
}
