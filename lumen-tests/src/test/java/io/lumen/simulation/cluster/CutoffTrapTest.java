package io.lumen.simulation.cluster;

import static io.lumen.simulation.cluster.CutoffScript.KEY;
import static io.lumen.simulation.cluster.CutoffScript.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lumen.allocation.RingChanges;
import io.lumen.client.RecordList;
import io.lumen.membership.NodeInfo;
import io.lumen.node.Node;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffRequest.Kind;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.status.ClusterHealth;
import io.lumen.status.StopCheck;
import io.lumen.storage.StorageConfig;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each execution keeps a cut-off exact, or fails it explicitly, only because of one rule. */
class CutoffTrapTest {
  static Stream<Arguments> listTraps() {
    return Stream.of(
        createTrap(Mutation.CUTOFF_LOSES_REPLACED_VERSION, CutoffTrapTest::swapMeter),
        createTrap(Mutation.CUTOFF_IGNORES_SUPERSEDED_WRITE, CutoffTrapTest::writeBackfill),
        createTrap(Mutation.CUTOFF_TAKES_CONFLICT, CutoffTrapTest::writeConflict),
        createTrap(Mutation.CUTOFF_FORGETS_CONFLICT, CutoffTrapTest::overwriteWinningValue),
        createTrap(Mutation.CUTOFF_IGNORES_LATER_VALUE, CutoffTrapTest::timeOutLosingValue),
        createTrap(Mutation.CUTOFF_IGNORES_MAJORITY, CutoffTrapTest::saveLaterValue),
        createTrap(Mutation.GENERATIONS_ARE_EQUAL, CutoffTrapTest::correctGarbageSequence),
        createTrap(Mutation.CUTOFF_TRUSTS_LIVE_RECORDS, CutoffTrapTest::replaceBothHolders),
        createTrap(Mutation.CUTOFF_TRUSTS_LIVE_RECORDS, CutoffTrapTest::learnOfCutoffLate),
        createTrap(Mutation.CUTOFF_PAGE_OMITS_BACKLOG, CutoffTrapTest::displaceDuringClosing),
        createTrap(Mutation.CUTOFF_FROM_ONE_SOURCE, CutoffTrapTest::closeWithoutQuorum),
        createTrap(Mutation.CUTOFF_DELAYS_NO_RING_CHANGE, CutoffTrapTest::moveEveryHome),
        createTrap(Mutation.CUTOFF_VOTE_WITHOUT_CAPACITY, CutoffTrapTest::exhaustMemory),
        createTrap(Mutation.CUTOFF_ATTEMPTS_SHARE_RESULT, CutoffTrapTest::abandonAttempt),
        createTrap(Mutation.CUTOFF_READ_BEFORE_CLOSING, CutoffTrapTest::abandonAttempt),
        createTrap(Mutation.CUTOFF_CLOSES_ON_ONE_HOME, CutoffTrapTest::loseDiskAtClosing),
        createTrap(Mutation.CUTOFF_READ_WITHOUT_RESULT, CutoffTrapTest::readAtLaggingHome),
        createTrap(Mutation.CUTOFF_TRUSTS_LIVE_RECORDS, CutoffTrapTest::rollBackWithoutWitness),
        createTrap(Mutation.CUTOFF_REFRESH_SKIPS_HOME, CutoffTrapTest::stopHolderDuringRefresh),
        createTrap(Mutation.CUTOFF_BEFORE_REFRESH, CutoffTrapTest::delayHolderDuringRefresh),
        createTrap(Mutation.CUTOFF_SURVIVES_RECOVERY, CutoffTrapTest::recoverLostQuorum),
        createTrap(Mutation.CUTOFF_SURVIVES_RECOVERY, CutoffTrapTest::forceEpochWhileClosing),
        createTrap(Mutation.NO_ERASURE, CutoffTrapTest::dropDeletedValue));
  }

  private static Arguments createTrap(Mutation mutation, Consumer<CutoffScript> execution) {
    return Arguments.of(mutation, Named.of("its execution", execution));
  }

  @ParameterizedTest
  @MethodSource("listTraps")
  void passesOnlyWithItsRule(Mutation mutation, Consumer<CutoffScript> execution) {
    execution.accept(new CutoffScript());

    Throwable failure =
        mutation.applyDuring(() -> catchThrowable(() -> execution.accept(new CutoffScript())));

    assertThat(failure)
        .isInstanceOf(AssertionError.class)
        .isNotInstanceOf(Invariant.Violation.class);
  }

  private static void closeAndExpect(CutoffScript script, String expectedValue) {
    script.closeCutoff();
    assertThat(script.read()).isEqualTo(expectedValue);
  }

  private static Outcome writeGeneration(
      CutoffScript script, long generation, long offsetSeconds, String value) {
    Instant time = Instant.ofEpochSecond(script.time + offsetSeconds);
    var record = new RecordList().add(toBytes(KEY), generation, 0, time, toBytes(value));
    return script.write(script.client, record).getFirst();
  }

  private static void swapMeter(CutoffScript script) {
    script.createCutoff();
    script.write(7, 0, "old meter");
    writeGeneration(script, script.getNow() * 1000, 1, "new meter");
    closeAndExpect(script, "old meter");
  }

  private static void writeBackfill(CutoffScript script) {
    script.createCutoff();
    script.write(1, -30, "early");
    script.write(3, 1, "after");
    assertThat(script.write(2, 0, "backfill")).isEqualTo(Outcome.SUPERSEDED);
    closeAndExpect(script, "backfill");
  }

  private static void writeConflict(CutoffScript script) {
    script.createCutoff();
    script.write(1, -30, "early");
    script.write(2, 1, "after");
    assertThat(script.write(2, 0, "conflict")).isEqualTo(Outcome.CONFLICT);
    closeAndExpect(script, "early");
  }

  /** B and C save a value after the cut-off's time, and repair is off. */
  private static void saveValueOfTwoHomes(CutoffScript script) {
    script.createCutoff();
    script.write(1, -30, "early");
    script.dropRepair();
    assertThat(script.writeOnlyTo(script.createRecord(KEY, 2, 1, "saved"), script.b, script.c))
        .isEqualTo(Outcome.SAVED);
  }

  private static void overwriteWinningValue(CutoffScript script) {
    saveValueOfTwoHomes(script);
    script.timeOutSplitWrite(script.createRecord(KEY, 2, 0, "loser"), script.a, script.b);
    script.write(3, 2, "after");
    closeAndExpect(script, "early");
  }

  private static void timeOutLosingValue(CutoffScript script) {
    saveValueOfTwoHomes(script);
    assertThat(script.writeOnlyTo(script.createRecord(KEY, 2, 0, "loser"), script.a))
        .isEqualTo(Outcome.TIMEOUT);
    closeAndExpect(script, "early");
  }

  private static void saveLaterValue(CutoffScript script) {
    script.createCutoff();
    List<FrameRule> rules = script.dropRepair();
    script.writeOnlyTo(script.createRecord(KEY, 1, 0, "timed out"), script.a);
    assertThat(script.writeOnlyTo(script.createRecord(KEY, 1, 0, "saved"), script.b, script.c))
        .isEqualTo(Outcome.SAVED);
    script.write(2, 1, "after");
    script.holds.release(rules);
    closeAndExpect(script, "saved");
  }

  private static void correctGarbageSequence(CutoffScript script) {
    script.createCutoff();
    script.write(Long.MAX_VALUE, -1, "garbage");
    script.runPastTime();
    long generation = script.getNow() * 1000;
    writeGeneration(script, generation + 1, 1, "after");
    writeGeneration(script, generation, 0, "right");
    closeAndExpect(script, "right");
  }

  /** Only A and B get the reading, and every home's live record is a later one. */
  private static void displaceReadingOfTwoHomes(CutoffScript script) {
    List<FrameRule> rules = script.dropRepair();
    assertThat(script.writeOnlyTo(script.createRecord(KEY, 1, 0, "before"), script.a, script.b))
        .isEqualTo(Outcome.SAVED);
    script.write(2, 1, "after");
    script.holds.release(rules);
  }

  private static void replaceBothHolders(CutoffScript script) {
    script.createCutoff();
    displaceReadingOfTwoHomes(script);
    script.replaceDisk(script.a);
    script.replaceDisk(script.b);
    closeAndExpect(script, "before");
  }

  /** The homes insert the displaced records for longer than a fetch waits for its retry. */
  private static void displaceDuringClosing(CutoffScript script) {
    for (SimulatedNode node : script.cluster.getNodes()) {
      node.powerOff();
      // With this commit buffer, the deletions are applied as one part.
      node.setStorageConfig(ClusterSettings.FOR_LOAD.storage());
      node.start();
    }
    script.cluster.waitUntilStable();
    script.time = script.getNow() + 20;
    script.createCutoff();
    Map<String, String> expected = script.writeKeys(1000, 1, "x".repeat(8000));
    script.runPastTime();
    List<FrameRule> rules = script.blockFetchesTo(script.a, script.b, script.c);
    var refusal = script.startRequest(Kind.CLOSE);
    script.runFor(1000);
    var deletions = new RecordList();
    expected.keySet().forEach(key -> deletions.addDeletion(toBytes(key), 1));
    script.write(script.client, deletions);
    script.holds.release(rules);
    assertThat(script.cluster.join(refusal)).isEmpty();
    assertThat(script.scan("*")).hasSize(expected.size());
  }

  /** C is the only home that the closing reaches, and lacks the reading. */
  private static void closeWithoutQuorum(CutoffScript script) {
    script.createCutoff();
    displaceReadingOfTwoHomes(script);
    script.runPastTime();
    List<FrameRule> rules = script.blockFetchesTo(script.a, script.b);
    var refusal = script.startRequest(Kind.CLOSE);
    script.runFor(60_000);
    script.holds.release(rules);
    assertThat(script.cluster.join(refusal)).isEmpty();
    assertThat(script.read()).isEqualTo("before");
  }

  /** B has acknowledged both writes under a ring that lacks the cut-off. */
  private static void learnOfCutoffLate(CutoffScript script) {
    List<FrameRule> rules =
        script.holds.drop(
            script.b,
            FrameType.ANNOUNCE_RING,
            FrameType.GET_TOPOLOGY,
            FrameType.PREPARE,
            FrameType.ACCEPT,
            FrameType.CHANGE_CUTOFFS);
    script.createCutoff();
    displaceReadingOfTwoHomes(script);
    assertThat(script.b.getRing().getCutoffs().cutoffs()).isEmpty();
    script.holds.release(rules);
    script.cluster.waitUntilStable();
    script.runPastTime();
    script.a.powerOff();
    var refusal = script.startRequest(Kind.CLOSE);
    script.runFor(30_000);
    script.a.start();
    assertThat(script.cluster.join(refusal)).isEmpty();
    assertThat(script.read()).isEqualTo("before");
  }

  /** The meters report while the new homes copy, so records move to the open spaces meanwhile. */
  private static void moveEveryHome(CutoffScript script) {
    script.createCutoff();
    Map<String, String> expected = script.writeKeys(600, 1, "before");
    script.runPastTime();
    script.writeKeys(200, 2, "after");
    List<SimulatedNode> joiners =
        Stream.of(script.a, script.b, script.c)
            .map(it -> script.cluster.addNode(it.getRack()))
            .toList();
    List<FrameRule> rules = script.blockFetchesTo(script.a, script.b, script.c);
    joiners.forEach(SimulatedNode::start);
    script.runFor(15_000);
    script.holds.release(rules);
    for (int sequence = 3; sequence < 10; sequence++) {
      script.writeKeys(60 * sequence, sequence, "after");
    }
    script.cluster.waitUntilStable();
    script.closeCutoff();
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  /** The cut-off fails with its cause, and every live write is saved. */
  private static void exhaustMemory(CutoffScript script) {
    script.createCutoff();
    script.writeKeys(1000, 1, "x".repeat(500));
    for (SimulatedNode node : List.of(script.a, script.b)) {
      node.restartWithMemoryLimit(node.getContext().store.getMemoryBytes() * 3 / 2);
      script.cluster.waitUntilStable();
    }
    script.runPastTime();
    script.writeKeys(1000, 2, "y".repeat(500));
    script.writeKeys(1200, 3, "z".repeat(500));
    for (SimulatedNode node : List.of(script.a, script.b)) {
      node.restartWithMemoryLimit(StorageConfig.TINY.memoryLimitBytes());
      script.cluster.waitUntilStable();
    }
    assertThat(script.request(Kind.CLOSE)).contains("is failed", "node-0 lacked the memory");
  }

  /**
   * A write that has timed out is on C alone, whose attempt includes it. Nobody copies that result,
   * so a later attempt without C becomes final.
   */
  private static void abandonAttempt(CutoffScript script) {
    script.createCutoff();
    List<FrameRule> repairRules = script.dropRepair();
    String key = script.findKeyOfLastThird();
    script.write(script.client, script.createRecord(key, 1, 0, "saved"));
    script.writeOnlyTo(script.createRecord(key, 2, 0, "timed out"), script.c);
    script.write(script.client, script.createRecord(key, 3, 1, "after"));
    script.holds.release(repairRules);
    script.runPastTime();
    List<FrameRule> rules = script.blockFetches(List.of(script.a, script.b), script.c);
    var refusal = script.startRequest(Kind.CLOSE);
    script.runUntil(() -> script.getResultFraction(script.c) == 1);
    assertThatThrownBy(() -> script.read(key)).hasMessageContaining("is closing");
    script.c.powerOff();
    script.holds.release(rules);
    assertThat(script.cluster.join(refusal)).isEmpty();
    assertThat(script.read(key)).isEqualTo("saved");

    script.c.start();
    script.cluster.waitUntilStable();
    script.runUntil(() -> script.getResultFraction(script.c) == 1);
    script.a.powerOff();
    script.b.powerOff();
    assertThat(script.read(key)).isEqualTo("saved");
  }

  /** A gets the whole result first, and is lost as soon as the cut-off could have been closed. */
  private static void loseDiskAtClosing(CutoffScript script) {
    script.createCutoff();
    script.writeKeys(100, 1, "before");
    script.runPastTime();
    List<FrameRule> rules = script.blockFetches(List.of(script.b, script.c), script.a);
    var refusal = script.startRequest(Kind.CLOSE);
    script.runUntil(() -> script.getResultFraction(script.a) == 1);
    script.runFor(2000);
    script.a.powerOff();
    script.holds.release(rules);
    script.cluster.getDurability().loseDisk(script.a, SimulatedDisk::erase);
    script.a.start();
    script.cluster.join(refusal);
    script.runFor(60_000);
    assertThat(script.getCutoff().storedState()).isEqualTo(Cutoff.State.CLOSED);
    assertThat(script.scan("*")).hasSize(100);
  }

  private static void readAtLaggingHome(CutoffScript script) {
    script.createCutoff();
    script.write(1, 0, "before");
    script.c.powerOff();
    script.closeCutoff();
    script.blockFetches(List.of(script.c), script.a, script.b);
    script.c.start();
    script.cluster.waitUntilStable();
    script.runFor(10_000);
    for (int index = 0; index < 20; index++) {
      assertThat(script.read()).isEqualTo("before");
    }
  }

  private static void rollBackWithoutWitness(CutoffScript script) {
    script.createCutoff();
    script.rollBackReadingOfFirstHome();
    script.runPastTime();
    script.b.powerOff();
    closeAndExpect(script, "before");
  }

  /** A has caught up with B's live records, but has not got B's open answers when B stops. */
  private static void stopHolderDuringRefresh(CutoffScript script) {
    script.createCutoff();
    List<FrameRule> rules = script.blockFetchesTo(script.b);
    script.rollBackReadingOfFirstHome();
    script.b.powerOff();
    script.holds.release(rules);
    script.closeDuring(script.b::start);
    assertThat(script.read()).isEqualTo("before");
  }

  /** B runs, but sends no page for a minute. */
  private static void delayHolderDuringRefresh(CutoffScript script) {
    script.createCutoff();
    List<FrameRule> rules = script.blockFetchesTo(script.b);
    script.rollBackReadingOfFirstHome();
    script.closeDuring(() -> script.holds.release(rules));
    assertThat(script.read()).isEqualTo("before");
  }

  private static void recoverLostQuorum(CutoffScript script) {
    script.createCutoff();
    script.c.kill();
    script.write(1, 0, "lost");
    Stream.of(script.a, script.b)
        .forEach(it -> script.cluster.getDurability().loseDisk(it, SimulatedDisk::erase));
    script.cluster.getNodes().forEach(SimulatedNode::start);
    script.runFor(20_000);
    script.cluster.getOperator().recover();
    script.cluster.waitUntilStable();
    assertThat(script.request(Kind.CLOSE)).contains("is failed: 'lumen recover' ran");
  }

  /** The ring that closed the cut-off may be on lost disks only, and clients have read it. */
  private static void forceEpochWhileClosing(CutoffScript script) {
    script.createCutoff();
    script.runPastTime();
    var _ = script.startRequest(Kind.CLOSE);
    script.runUntil(() -> script.getCutoff().storedState() == Cutoff.State.CLOSING);
    Ring closing = script.cluster.getRings().getLatest();
    Ring recovery =
        RingChanges.begin(
            closing, closing.getEpoch() + 100, Ring.Kind.RECOVERY, List.of(), Map.of());
    assertThat(RingChanges.markForced(recovery, closing.getEpoch()).getCutoffs().cutoffs())
        .extracting(Cutoff::storedState)
        .containsExactly(Cutoff.State.FAILED);
  }

  /** A delete leaves the value in the cut-off, whose drop then erases it. */
  private static void dropDeletedValue(CutoffScript script) {
    String secret = "a reading that must be erased";
    script.createCutoff();
    script.write(1, 0, secret);
    script.closeCutoff();
    script.write(script.client, new RecordList().addDeletion(toBytes(KEY), 1));
    script.runFor(420_000);
    assertThat(script.read()).isEqualTo(secret);
    script.request(Kind.DROP);
    script.runFor(420_000);
    assertThat(script.cluster.getNodes())
        .noneMatch(it -> it.getDisk().containsBytes(toBytes(secret)));
  }

  /** A gets B's live records through C, but not B's open answers. */
  @Test
  void closingWaitsForTheStoppedSourceOfAnIndirectPull() {
    var script = new CutoffScript();
    script.createCutoff();
    script.rollBackReadingAndStopFirstHome();
    var network = script.cluster.getNetwork();
    network.partition(List.of(script.a.getAddress()), List.of(script.b.getAddress()));
    script.a.start();
    script.runUntil(script.a::isVoting);
    script.b.kill();
    network.heal();

    script.closeDuring(script.b::start);

    assertThat(script.read()).isEqualTo("before");
  }

  @Test
  void keepsARolledBackReadingWhoseOtherDiskIsLostOnceItsHomeServes() {
    var script = new CutoffScript();
    script.createCutoff();
    script.rollBackReadingOfFirstHome();
    script.replaceDisk(script.b);

    closeAndExpect(script, "before");
  }

  /** Expected to fail: passes while this known issue exists. */
  @Test
  void lacksARolledBackReadingWhoseOtherDiskIsLostDuringTheRefresh() {
    var script = new CutoffScript();
    script.createCutoff();
    List<FrameRule> rules = script.blockFetchesTo(script.b);
    script.rollBackReadingOfFirstHome();
    script.b.powerOff();
    script.holds.release(rules);
    script.replaceDisk(script.b);

    closeAndExpect(script, "");
  }

  @Test
  void restartedNodesVoteDuringTheirRefreshButAreNotReady() {
    var script = new CutoffScript();
    script.createCutoff();
    script.writeKeys(1000, 1, "x".repeat(8000));
    script.runPastTime();
    script.cluster.getNodes().forEach(SimulatedNode::kill);
    script.cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(script.write(1, 0, "saved")).isEqualTo(Outcome.SAVED);
    script.runUntil(
        () ->
            script.a.getNode().getMembership().getView().getNodes().stream()
                    .filter(NodeInfo::voting)
                    .count()
                == 3);
    assertThat(script.cluster.getNodes())
        .allMatch(node -> node.isVoting() && !node.getNode().isReady())
        .map(node -> node.getNode().describeStartup())
        .containsOnly("copying the records of cut-offs");
    assertThat(isStopSafe(script, script.c)).isFalse();

    script.runUntil(
        () -> script.cluster.getNodes().stream().allMatch(it -> it.getNode().isReady()));
    assertThat(isStopSafe(script, script.c)).isTrue();
  }

  private static boolean isStopSafe(CutoffScript script, SimulatedNode stopped) {
    Node source = script.a.getNode();
    var check = new CompletableFuture<StopCheck>();
    Consumer<ClusterHealth> evaluation =
        health ->
            StopCheck.evaluateStop(
                source, health, Set.of(stopped.getName()), null, check::complete);
    script
        .a
        .getContext()
        .scheduler
        .execute(() -> source.getClusterMonitor().surveyHealth(evaluation));
    return script.cluster.join(check).isSafe();
  }

  @Test
  void returningDirectoryKeepsNoRecordsOfACutoff() {
    var script = new CutoffScript();
    script.createCutoff();
    script.writeOnlyTo(script.createRecord(KEY, 1, 0, "timed out"), script.c);
    script.writeOnlyTo(script.createRecord(KEY, 2, 1, "after"), script.c);
    SimulatedDisk.Snapshot snapshot = script.c.getDisk().takeSnapshot();
    script.c.powerOff();
    script.closeCutoff();
    String expected = script.read();

    script.cluster.getDurability().loseDisk(script.c, disk -> disk.restoreAsCopy(snapshot));
    script.c.start();
    assertThat(script.c.getContext().store.getSpaces().getSpaceIds()).isEmpty();
    script.cluster.waitUntilStable();
    script.a.powerOff();
    script.b.powerOff();

    assertThat(script.read()).isEqualTo(expected);
  }

  @Test
  void closedCutoffSurvivesARecoveryOnItsLastHome() {
    var script = new CutoffScript();
    script.createCutoff();
    Map<String, String> expected = script.writeKeys(100, 1, "before");
    script.closeCutoff();
    script.runFor(2000);
    Stream.of(script.a, script.b)
        .forEach(it -> script.cluster.getDurability().loseDisk(it, SimulatedDisk::erase));
    script.cluster.getNodes().forEach(SimulatedNode::start);
    script.runFor(20_000);
    script.cluster.getOperator().recover();
    script.cluster.waitUntilStable();
    script.c.powerOff();

    assertThat(script.scan("*")).isEqualTo(expected);
  }
}
