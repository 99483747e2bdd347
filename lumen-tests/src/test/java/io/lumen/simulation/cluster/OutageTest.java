package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.outage.BatchedCounts;
import io.lumen.outage.CountRequest;
import io.lumen.outage.PrefixCounts;
import io.lumen.outage.SilenceEvents;
import io.lumen.outage.SilentQuery;
import io.lumen.outage.SilentSet;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.lumen.simulation.FrameRule;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Counts of silent keys, and their events. A key is silent after an hour. */
class OutageTest extends RawRecordFixture {
  private static final SilenceFilter FILTER = new SilenceFilter(3600, null);
  private static final long OLD_SECONDS = 7200;

  private final List<String> events = new ArrayList<>();
  private final List<Long> silentSequences = new ArrayList<>();
  private final SilentSet set = new SilentSet(FILTER, 1 << 20);
  private SilenceEvents position = new SilenceEvents(set, List.of());

  private static byte[] createKey(String name) {
    return (Meters.UNTRACKED_KEY_PREFIX + name).getBytes(UTF_8);
  }

  private static String getName(byte[] key) {
    return new String(key, UTF_8).substring(Meters.UNTRACKED_KEY_PREFIX.length());
  }

  private RecordList createReadings(String namePrefix, int count, long sequence, long ageSeconds) {
    Instant time =
        Instant.ofEpochMilli(cluster.getSimulation().getUnixMillis()).minusSeconds(ageSeconds);
    var records = new RecordList();
    IntStream.range(0, count)
        .forEach(
            index -> records.add(createKey(namePrefix + index), 0, sequence, time, new byte[1]));
    return records;
  }

  private void saveReadings(String namePrefix, int count, long ageSeconds) {
    RecordList records = createReadings(namePrefix, count, 1, ageSeconds);
    for (int first = 0; first < count; first += 500) {
      saveRecords(
          records.copyRecords(IntStream.range(first, Math.min(count, first + 500)).toArray()));
    }
  }

  private CompletableFuture<PrefixCounts> startCount(Gateway gateway, int nameLength) {
    var query = new SilentQuery(FILTER, Meters.UNTRACKED_KEY_PREFIX.length() + nameLength);
    return CompletableFuture.completedFuture(query)
        .thenComposeAsync(
            _ -> CountRequest.countKeys(gateway.router(), query), gateway.thread()::execute);
  }

  private Map<String, Long> countByName(int nameLength) {
    Map<String, Long> counts = new LinkedHashMap<>();
    cluster
        .join(startCount(client, nameLength))
        .getCountsByPrefix()
        .forEach((prefix, count) -> counts.put(getName(prefix), count));
    return counts;
  }

  private AtomicInteger countFrames(FrameType type) {
    var frameCount = new AtomicInteger();
    for (Address source : cluster.getAddresses()) {
      for (Address destination : cluster.getAddresses()) {
        cluster
            .getNetwork()
            .addRule(
                FrameRule.rewriteFrames(
                    source,
                    destination,
                    frame -> frame.type() == type,
                    frame -> {
                      frameCount.incrementAndGet();
                      return frame;
                    }));
      }
    }
    return frameCount;
  }

  private void blockRepair() {
    var holds = new FrameHolds(cluster);
    cluster.getNodes().forEach(node -> holds.drop(node, FrameType.GET_DIGESTS));
  }

  @Test
  void countsEachPrefixOverAllReplicaSetsWithOneNodeDown() {
    startCluster(9);
    saveReadings("b", 700, OLD_SECONDS);
    saveReadings("a", 300, OLD_SECONDS);
    saveReadings("c", 500, 0);
    saveRecords(new RecordList().addDeletion(createKey("a7"), 2));

    for (int index = 0; index < 3; index++) {
      getNode(index).getProcess().pause();
      assertThat(countByName(1)).containsExactly(Map.entry("a", 299L), Map.entry("b", 700L));
      getNode(index).getProcess().resume();
      runForSeconds(5);
    }
  }

  @Test
  void countSucceedsWhileOneNodeIsCutOffFromItsPeers() {
    startCluster(3);
    saveReadings("a", 10, OLD_SECONDS);

    for (int index = 0; index < 3; index++) {
      cluster
          .getNetwork()
          .partition(
              List.of(getNode(index).getAddress()),
              List.of(
                  getNode((index + 1) % 3).getAddress(), getNode((index + 2) % 3).getAddress()));
      runForSeconds(5);
      assertThat(countByName(1)).containsExactly(Map.entry("a", 10L));
      cluster.getNetwork().heal();
      runForSeconds(20);
    }
  }

  @Test
  void newViewerGetsTheVersionOfABackfill() {
    startCluster(3);
    saveReadings("a", 1, OLD_SECONDS);
    takeEvents();
    saveRecords(createReadings("a", 1, 2, OLD_SECONDS - 1));
    position = new SilenceEvents(set, List.of());

    assertThat(takeEvents()).containsExactly("silent a0");
    assertThat(silentSequences).containsExactly(1L, 2L);
  }

  @Test
  void refreshOfAnUnchangedSetListsNothing() {
    startCluster(3);
    saveReadings("a", 50, OLD_SECONDS);
    saveRecords(new RecordList().addDeletion(createKey("a7"), 2));
    runForSeconds(1);
    assertThat(takeEvents()).hasSize(49);
    AtomicInteger listingCount = countFrames(FrameType.LIST_SILENT);

    assertThat(takeEvents()).isEmpty();
    assertThat(listingCount).hasValue(0);
  }

  @Test
  void partitionWithMorePrefixesThanAReplyIsListed() {
    startCluster(3);
    saveReadings("{tag}", 9000, OLD_SECONDS);
    saveReadings("other", 100, OLD_SECONDS);

    assertThat(countByName(100)).hasSize(9100).allSatisfy((_, count) -> assertThat(count).isOne());
  }

  @Test
  void keyThatHasReturnedOnAQuorumIsNotCounted() {
    startCluster(3);
    blockRepair();
    saveReadings("a", 20, OLD_SECONDS);
    storeRecords(getNode(0), createReadings("a", 5, 2, 0));
    storeRecords(getNode(1), createReadings("a", 5, 2, 0));
    storeRecords(getNode(0), createReadings("a1", 3, 2, 0));
    storeRecords(getNode(2), createReadings("a1", 3, 2, 0));
    getNode(0).kill();

    assertThat(countByName(1)).containsExactly(Map.entry("a", 12L));
  }

  @Test
  void rangeWithoutAQuorumIsAnErrorAndUnknown() {
    startCluster(6);
    saveReadings("a", 50, OLD_SECONDS);
    assertThat(takeEvents()).hasSize(50);
    listHomes(createKey("a0")).subList(0, 2).forEach(SimulatedNode::kill);

    assertThatThrownBy(() -> countByName(1)).hasRootCauseInstanceOf(LumenException.class);
    assertThat(takeEvents()).isNotEmpty().containsOnly("unknown");
  }

  @Test
  void fiftySimultaneousViewersShareOnePass() {
    startCluster(3);
    saveReadings("a", 10_000, OLD_SECONDS);
    cluster.getNodes().forEach(node -> cluster.join(startCount(node.getGateway(), 1)));
    AtomicInteger requestCount = countFrames(FrameType.SUMMARIZE_SILENT);
    countByName(1);
    int passRequestCount = requestCount.getAndSet(0);

    List<CompletableFuture<PrefixCounts>> counts =
        IntStream.range(0, 50)
            .mapToObj(index -> startCount(getNode(index % 3).getGateway(), 1))
            .toList();

    assertThat(counts).extracting(count -> cluster.join(count).sumCounts()).containsOnly(10_000L);
    assertThat(requestCount.get()).isPositive().isLessThan(3 * passRequestCount / 2);
  }

  @Test
  void countIncludesAWriteThatFollowedTheLastCount() {
    startCluster(3);
    assertThat(countByName(1)).isEmpty();
    saveReadings("a", 1, OLD_SECONDS);

    assertThat(countByName(1)).containsExactly(Map.entry("a", 1L));
  }

  @Test
  void eventsAlternateAndResumeFromTheConsumersSet() {
    startCluster(3);
    saveReadings("a", 3, OLD_SECONDS);
    saveReadings("b", 1, 3595);
    assertThat(takeEvents()).containsExactlyInAnyOrder("silent a0", "silent a1", "silent a2");
    assertThat(takeEvents()).isEmpty();

    saveRecords(createReadings("a", 2, 2, OLD_SECONDS - 1));
    assertThat(takeEvents()).as("after a backfill").isEmpty();

    saveRecords(createReadings("a", 1, 3, 0).addDeletion(createKey("a1"), 3));
    runForSeconds(6);
    assertThat(takeEvents()).containsExactlyInAnyOrder("returned a0", "removed a1", "silent b0");

    position = new SilenceEvents(set, List.of(createKey("a0"), createKey("a2"), createKey("a0")));
    assertThat(takeEvents()).containsExactlyInAnyOrder("returned a0", "silent b0");
  }

  @Test
  void stepsAreBoundedWithinOnePartition() {
    startCluster(3);
    saveReadings("{tag}", 5000, OLD_SECONDS);
    callRouter(() -> set.refresh(client.router()));

    callRouter(() -> position.runStep(client.router(), new EventRecorder()));

    assertThat(events).hasSize(2000);
    saveRecords(createReadings("{tag}", 500, 2, 0));
    List<String> allEvents = new ArrayList<>(events);
    allEvents.addAll(takeEvents());
    assertThat(allEvents).doesNotHaveDuplicates();
    assertThat(allEvents).filteredOn(it -> it.startsWith("silent")).hasSize(5000);
    assertThat(allEvents).filteredOn(it -> it.startsWith("returned")).hasSize(500);
  }

  @Test
  void viewersOfOneGatewayShareTheResultOfARequestThatBeganAfterThem() {
    startCluster(3);
    var counts = new BatchedCounts(client.router());
    var query = new SilentQuery(FILTER, 0);

    List<CompletableFuture<PrefixCounts>> results =
        callRouter(
            () ->
                CompletableFuture.completedFuture(
                    Stream.generate(() -> counts.countKeys(query)).limit(3).toList()));

    assertThat(cluster.join(results.get(1)))
        .isSameAs(cluster.join(results.get(2)))
        .isNotSameAs(cluster.join(results.get(0)));
  }

  @Test
  void backfillAfterARefreshIsNoReturn() {
    startCluster(3);
    saveReadings("a", 1, OLD_SECONDS);
    assertThat(takeEvents()).containsExactly("silent a0");
    saveRecords(new RecordList().addDeletion(createKey("a0"), 2));
    callRouter(() -> set.refresh(client.router()));
    saveRecords(createReadings("a", 1, 3, OLD_SECONDS));

    assertThat(runRound()).isEmpty();
    assertThat(takeEvents()).isEmpty();
  }

  @Test
  void unchangedVersionIsNoReturn() {
    startCluster(3);
    saveReadings("a", 1, 3610);
    assertThat(takeEvents()).containsExactly("silent a0");

    cluster.getNodes().forEach(node -> node.setClockOffsetMillis(-30_000));
    assertThat(takeEvents()).isEmpty();
    assertThat(takeEvents()).isEmpty();

    saveRecords(createReadings("a", 1, 2, 0));
    assertThat(takeEvents()).containsExactly("returned a0");
  }

  @Test
  void setRefusesMoreKeysThanItsMemory() {
    startCluster(3);
    saveReadings("a", 100, OLD_SECONDS);

    assertThatThrownBy(() -> callRouter(() -> new SilentSet(FILTER, 1000).refresh(client.router())))
        .hasMessageContaining("exceed the 1000 bytes");
  }

  private List<String> takeEvents() {
    callRouter(() -> set.refresh(client.router()));
    return runRound();
  }

  private List<String> runRound() {
    events.clear();
    boolean isEnded = false;
    while (!isEnded) {
      isEnded = callRouter(() -> position.runStep(client.router(), new EventRecorder()));
    }
    return List.copyOf(events);
  }

  private final class EventRecorder implements SilenceEvents.Listener {
    @Override
    public void onSilent(RecordList versions, int index) {
      events.add("silent " + getName(versions.getKey(index)));
      silentSequences.add(versions.getSequence(index));
    }

    @Override
    public void onReturned(RecordList versions, int index) {
      events.add("returned " + getName(versions.getKey(index)));
    }

    @Override
    public void onRemoved(RecordList versions, int index) {
      events.add("removed " + getName(versions.getKey(index)));
    }

    @Override
    public void onUnknown(PartitionRange partitions) {
      events.add("unknown");
    }
  }
}
