package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.NetworkConditions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The overlapping writes of a key in one router get the outcomes of sequential execution. */
class WriteOrderTest extends RawRecordFixture {
  private static final int KEY_COUNT = 8;
  private static final byte[] KEY = createKey(0);
  private static final byte[] VALUE = {0};

  enum Trigger {
    METER_SWAPS,
    PAUSES,
    CONNECTION_RESETS
  }

  private record Version(long generation, long sequence, byte value) {}

  private final Map<Integer, Version> versionsByKeyIndex = new HashMap<>();

  private static byte[] createKey(int keyIndex) {
    return (Meters.UNTRACKED_KEY_PREFIX + keyIndex).getBytes(UTF_8);
  }

  private CompletableFuture<Outcome[]> startWrite(Gateway gateway, RecordList records) {
    var started = new CompletableFuture<CompletableFuture<Outcome[]>>();
    gateway.thread().execute(() -> started.complete(gateway.router().write(records)));
    return started.thenCompose(future -> future);
  }

  private Outcome applyToModel(int keyIndex, Version version) {
    Version stored = versionsByKeyIndex.get(keyIndex);
    if (stored != null && stored.generation() > version.generation()) {
      return Outcome.STALE_GENERATION;
    } else if (stored == null
        || stored.generation() < version.generation()
        || stored.sequence() < version.sequence()) {
      versionsByKeyIndex.put(keyIndex, version);
      return Outcome.SAVED;
    } else if (stored.sequence() > version.sequence()) {
      return Outcome.SUPERSEDED;
    }
    return stored.equals(version) ? Outcome.SAVED : Outcome.CONFLICT;
  }

  @ParameterizedTest
  @EnumSource
  void outcomesEqualSequentialExecution(Trigger trigger) {
    startCluster(6);
    client = getNode(0).getGateway();
    compareWithSequentialExecution(trigger);
  }

  @ParameterizedTest
  @EnumSource
  void concurrentRequestsOfAJavaClientAreOrdered(Trigger trigger) {
    startCluster(6);
    compareWithSequentialExecution(trigger);
  }

  private void compareWithSequentialExecution(Trigger trigger) {

    cluster
        .getNetwork()
        .setConditions(
            NetworkConditions.HEALTHY
                .withDelay(50_000, 3_000_000)
                .withResets(trigger == Trigger.CONNECTION_RESETS ? 0.002 : 0));
    var random = new Random(1);
    Map<String, Integer> lastValues = new HashMap<>();
    List<Outcome> expected = new ArrayList<>();
    List<CompletableFuture<Outcome[]>> writes = new ArrayList<>();

    for (int step = 0; step < 2000; step++) {
      if (trigger == Trigger.PAUSES && step % 200 == 50) {
        getNode(1 + step / 200 % 5).getProcess().pause();
      } else if (trigger == Trigger.PAUSES && step % 200 == 150) {
        getNode(1 + step / 200 % 5).getProcess().resume();
      }
      var records = new RecordList();
      for (int count = random.nextInt(12); count >= 0; count--) {
        int keyIndex = random.nextInt(KEY_COUNT);
        long sequence = step + random.nextLong(4);
        long generation = 0;
        if (trigger == Trigger.METER_SWAPS) {
          // Around each swap, the readings of both meters alternate.
          generation = 28 + sequence / 250;
          sequence %= 250;
        }
        // A home that missed the saved value keeps a conflicting one, so no value follows its
        // conflict.
        int value =
            lastValues.merge(
                keyIndex + ":" + generation + ":" + sequence, random.nextInt(2), Integer::sum);
        var version = new Version(generation, sequence, (byte) value);
        records.add(createKey(keyIndex), generation, sequence, new byte[] {version.value()});
        expected.add(applyToModel(keyIndex, version));
      }
      writes.add(startWrite(client, records));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(1));
    }

    List<Outcome> actual = new ArrayList<>();
    writes.forEach(write -> actual.addAll(List.of(cluster.join(write))));
    for (int index = 0; index < expected.size(); index++) {
      assertThat(actual.get(index)).as("outcome %d", index).isEqualTo(expected.get(index));
    }
    versionsByKeyIndex.forEach(
        (keyIndex, version) -> {
          RecordList stored = readRecords(List.of(createKey(keyIndex)));
          assertThat(stored.getSequence(0)).isEqualTo(version.sequence());
        });
  }

  private static RecordList createRisingWrites(int writeCount) {
    var records = new RecordList();
    IntStream.range(0, writeCount).forEach(sequence -> records.add(KEY, sequence, VALUE));
    return records;
  }

  /** The other writer saves its records between the cover and the arrival of sequence 2. */
  @ParameterizedTest(name = "isForwarded={0}")
  @ValueSource(booleans = {false, true})
  void onlyOneValueOfAVersionIsSavedBesideAHigherWrite(boolean isForwarded) {
    startCluster(3);
    client = isForwarded ? cluster.addForwardingClient() : cluster.addDirectClient();
    saveRecords(new RecordList().add(KEY, 0, VALUE));
    // Only one attempt arrives, because sequence 5 of a hedge could overtake it.
    FrameType type = isForwarded ? FrameType.WRITE : FrameType.REPLICATE;
    List<FrameRule> rules = new ArrayList<>();
    for (Address home : cluster.getAddresses()) {
      rules.add(
          FrameRule.holdFrames(
              client.getAddress(), home, it -> startsAtSequence2(it) && it.type() == type));
      cluster.getNetwork().addRule(rules.getLast());
      cluster
          .getNetwork()
          .addRule(
              FrameRule.dropFrames(
                  client.getAddress(), home, it -> startsAtSequence2(it) && it.type() != type));
    }
    CompletableFuture<Outcome[]> outcomes =
        startWrite(new RecordList().add(KEY, 1, VALUE).add(KEY, 2, VALUE).add(KEY, 5, VALUE));
    assertWithinSeconds(1, () -> rules.stream().anyMatch(FrameRule::hasMatched));

    RecordList otherRecords = new RecordList().add(KEY, 2, new byte[] {1}).add(KEY, 3, VALUE);
    assertThat(cluster.join(startWrite(getNode(0).getGateway(), otherRecords)))
        .containsOnly(Outcome.SAVED);
    rules.stream()
        .filter(FrameRule::hasMatched)
        .limit(isForwarded ? 1 : rules.size())
        .forEach(cluster.getNetwork()::removeRule);

    assertThat(cluster.join(outcomes))
        .containsExactly(Outcome.SAVED, Outcome.SUPERSEDED, Outcome.SAVED);
  }

  private static boolean startsAtSequence2(Frame frame) {
    return (frame.type() == FrameType.REPLICATE || frame.type() == FrameType.WRITE)
        && Records.getSequence(frame.body(), frame.body().position()) == 2;
  }

  @Test
  void versionOfAnotherWriterIsStillDetected() {
    startCluster(3);
    cluster.join(startWrite(getNode(0).getGateway(), new RecordList().add(KEY, 1, new byte[] {1})));
    runForSeconds(1);

    assertThat(writeRecords(createRisingWrites(4)))
        .containsExactly(Outcome.SUPERSEDED, Outcome.CONFLICT, Outcome.SAVED, Outcome.SAVED);
  }

  @Test
  void hedgeOfAnAlreadySavedWriteDoesNotHideAHigherSequence() {
    startCluster(3);
    client = cluster.addForwardingClient();
    saveRecords(createRisingWrites(1));
    // Only the reply to the write grants credit; those to probes and reports must not match.
    Predicate<Frame> isWriteReply = it -> it.type() == FrameType.REPLY && it.allowance() != 0;
    List<FrameRule> replyRules =
        cluster.getSeeds().stream()
            .map(node -> FrameRule.holdFrames(node, client.getAddress(), isWriteReply))
            .map(cluster.getNetwork()::addRule)
            .toList();
    var firstWrite = startWrite(client, new RecordList().add(KEY, 1, VALUE));
    cluster
        .getSimulation()
        .runUntil(
            () -> replyRules.stream().anyMatch(FrameRule::hasMatched), MILLISECONDS.toNanos(100));
    List<FrameRule> heldReplies = replyRules.stream().filter(FrameRule::hasMatched).toList();
    replyRules.stream()
        .filter(rule -> !rule.hasMatched())
        .forEach(cluster.getNetwork()::removeRule);
    cluster.join(startWrite(getNode(0).getGateway(), new RecordList().add(KEY, 3, VALUE)));
    List<FrameRule> droppedReads = dropClientFrames(FrameType.READ);
    List<FrameRule> droppedHedges = dropClientFrames(FrameType.WRITE);

    var laterWrites = startWrite(client, new RecordList().add(KEY, 2, VALUE).add(KEY, 4, VALUE));
    cluster.waitUntil(
        "the write is hedged", () -> droppedHedges.stream().anyMatch(FrameRule::hasMatched));
    Stream.of(droppedReads, droppedHedges, heldReplies)
        .flatMap(List::stream)
        .forEach(cluster.getNetwork()::removeRule);

    assertThat(cluster.join(firstWrite)).containsExactly(Outcome.SAVED);
    assertThat(cluster.join(laterWrites)).containsExactly(Outcome.SUPERSEDED, Outcome.SAVED);
  }

  private List<FrameRule> dropClientFrames(FrameType type) {
    return cluster.getSeeds().stream()
        .map(node -> FrameRule.dropFrames(client.getAddress(), node, frame -> frame.type() == type))
        .map(cluster.getNetwork()::addRule)
        .toList();
  }

  /** Seed 10513 found it. Only the paused home can tell whether the larger value was applied. */
  @Test
  void lateWriteIsSavedBehindAValueThatTwoFullHomesRefuse() {
    startCluster(3);
    client = cluster.addDirectClient();
    saveRecords(new RecordList().add(KEY, 1, new byte[100]));
    for (SimulatedNode node : List.of(getNode(1), getNode(2))) {
      node.restartWithMemoryLimit(1);
      assertWithinSeconds(30, node::isVoting);
    }
    runForSeconds(5);
    saveRecords(new RecordList().add(KEY, 2, new byte[100]));
    getNode(0).getProcess().pause();
    var largerWrite = startWrite(new RecordList().add(KEY, 5, new byte[10_000]));

    assertThat(writeRecords(new RecordList().add(KEY, 4, new byte[100])))
        .containsExactly(Outcome.SAVED);
    assertThat(cluster.join(largerWrite)).containsExactly(Outcome.TIMEOUT);
  }

  /** The first write takes seconds to commit, and the later ones must not wait for that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void risingWritesReachTheHomesBeforeTheFirstIsDurable(boolean isForwarded) {
    startCluster(3);
    client = isForwarded ? cluster.addForwardingClient() : cluster.addDirectClient();
    saveRecords(createRisingWrites(1));
    runForSeconds(1);
    cluster.getNodes().forEach(node -> node.setDiskBandwidth(4 << 10));

    var first = startWrite(new RecordList().add(KEY, 1, new byte[2000]));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(20));
    var second = startWrite(new RecordList().add(KEY, 2, VALUE));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(20));

    assertThat(callRouter(() -> client.router().locate(KEY))).allMatch(it -> it.sequence() == 2);
    assertThat(first).isNotDone();
    cluster.getNodes().forEach(SimulatedNode::removeResourceLimits);
    assertThat(cluster.join(first)).containsExactly(Outcome.SAVED);
    assertThat(cluster.join(second)).containsExactly(Outcome.SAVED);
  }

  /** One write for each round trip would take 400 s. */
  @Test
  void writesOfAHotKeyShareTheirRoundTrips() {
    startCluster(3);
    setOneWayDelay(20);

    assertThat(writeRecords(createRisingWrites(10_000))).containsOnly(Outcome.SAVED);
    assertThat(writeRecords(createRisingWrites(9_000))).containsOnly(Outcome.SUPERSEDED);
  }

  private void setOneWayDelay(int delayMillis) {
    long delayNanos = MILLISECONDS.toNanos(delayMillis);
    cluster.getNetwork().setConditions(NetworkConditions.HEALTHY.withDelay(delayNanos, delayNanos));
  }

  /** The burst waits for credit, and one write of a key for each round trip would take 8 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void congestedBurstOfRepeatedKeysIsAcknowledged(boolean isReplay) {
    startCluster(3);
    var records = new RecordList();
    var newest = new RecordList();
    for (int keyIndex = 0; keyIndex < 500; keyIndex++) {
      newest.add(createKey(keyIndex), isReplay ? 100 : 0, VALUE);
      for (int sequence = 1; sequence <= 40; sequence++) {
        records.add(createKey(keyIndex), sequence, VALUE);
      }
    }
    saveRecords(newest);
    setOneWayDelay(100);

    assertThat(Set.copyOf(writeRecords(records)))
        .containsOnly(isReplay ? Outcome.SUPERSEDED : Outcome.SAVED);
  }

  @Test
  void heldWritesEndAtTheirDeadline() {
    startCluster(3);
    saveRecords(createRisingWrites(1));
    cluster.getNodes().forEach(node -> node.getProcess().pause());

    CompletableFuture<Outcome[]> write = startWrite(client, createRisingWrites(10_000));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(5100));

    assertThat(write).isCompleted();
    assertThat(write.join()).noneMatch(Outcome::isAcknowledged);
    assertThat(client.router().isIdle()).isTrue();
  }

  /** A forwarded write then takes so long that it counts as stalled, and is hedged. */
  @ParameterizedTest
  @ValueSource(ints = {150, 300, 400})
  void risingWritesAreSavedOnSlowLinks(int delayMillis) {
    assertThat(writeOverSlowLinks(delayMillis)).containsOnly(Outcome.SAVED);
  }

  /** The handshake, the cover and the write take six round trips, which leaves none for a probe. */
  @Test
  void newForwardingClientSavesRisingWritesOnSlowLinks() {
    startCluster(3);
    client = cluster.addForwardingClient();
    setOneWayDelay(400);

    assertThat(writeRisingSequences(client)).containsOnly(Outcome.SAVED);
  }

  private List<Outcome> writeOverSlowLinks(int delayMillis) {
    startCluster(6);
    Gateway gateway =
        cluster.getNodes().stream()
            .filter(node -> !listHomes(KEY).contains(node))
            .findFirst()
            .orElseThrow()
            .getGateway();
    cluster.join(startWrite(gateway, createRisingWrites(1)));
    setOneWayDelay(delayMillis);
    return writeRisingSequences(gateway);
  }

  private List<Outcome> writeRisingSequences(Gateway gateway) {
    List<CompletableFuture<Outcome[]>> writes = new ArrayList<>();
    for (int sequence = 1; sequence <= 4500; sequence++) {
      writes.add(startWrite(gateway, new RecordList().add(KEY, sequence, VALUE)));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(2));
    }

    return writes.stream().map(write -> cluster.join(write)[0]).toList();
  }
}
