package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.peer.Seal;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.ResetTimes;
import io.lumen.routing.ReadResult;
import io.lumen.routing.Router;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import io.lumen.storage.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted executions of interrupted resets on the homes A, B and C. The key has sequence 100. */
class ResetSealTest {
  private static final byte[] VALUE = {1};
  private static final KeyVersion FIRST_VERSION = new KeyVersion(0, 100, false);

  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
  private final SimulatedNode a = cluster.getNodes().get(0);
  private final SimulatedNode b = cluster.getNodes().get(1);
  private final SimulatedNode c = cluster.getNodes().get(2);
  private final FrameHolds holds = new FrameHolds(cluster);
  private byte[] key = createKey(0);

  ResetSealTest() {
    writeReading(a, 100);
    runForMillis(100);
  }

  /** A is cut off a little later in each round, until its reset completes before that. */
  @Test
  void resetInterruptedAtAnyTimeErasesNoLaterWrite() {
    interruptResets(0, round -> 20L * round * round);
    // Late rounds of that series are further apart than one network delay.
    interruptResets(1000, round -> 50L * round);
  }

  private void interruptResets(int keyOffset, IntToLongFunction delayMicrosByRound) {
    int timeoutCount = 0;
    for (int round = 1; ; round++) {
      key = createKey(keyOffset + round);
      writeReading(a, 100);
      runForMillis(100);
      CompletableFuture<Outcome> reset = startReset(a);
      cluster.getSimulation().runFor(MICROSECONDS.toNanos(delayMicrosByRound.applyAsLong(round)));
      if (reset.isDone()) {
        break;
      }
      cluster
          .getNetwork()
          .partition(List.of(a.getAddress()), List.of(b.getAddress(), c.getAddress()));
      timeoutCount += cluster.join(reset) == Outcome.TIMEOUT ? 1 : 0;
      assertThat(writeReading(b, 105)).isEqualTo(Outcome.SAVED);
      cluster.getNetwork().heal();
      runForMillis(15_000);
      cluster.waitUntilStable();

      assertThat(countSeals()).isZero();
      assertThat(cluster.getNodes()).allMatch(node -> readVersion(node).sequence() == 105);
    }
    assertThat(timeoutCount).isPositive();
  }

  @Test
  void simultaneousProposersResolveASealAtTheirFirstAttempt() {
    List<FrameRule> droppedDecisions = sealAllHomes(1);
    a.kill();
    List<FrameRule> prepares =
        List.of(
            FrameRule.holdFrames(b.getAddress(), c.getAddress(), it -> it.type() == FrameType.SEAL),
            FrameRule.holdFrames(
                c.getAddress(), b.getAddress(), it -> it.type() == FrameType.SEAL));
    holds.release(droppedDecisions);
    b.getProcess().resetConnections();
    prepares.forEach(cluster.getNetwork()::addRule);
    cluster.waitUntil(
        "both homes propose", () -> prepares.stream().allMatch(FrameRule::hasMatched));

    holds.release(prepares);
    runForMillis(200);

    assertThat(countSeals()).isZero();
  }

  /** Only C has sequence 101, and its write-back arrives after a reset that never saw it. */
  @Test
  void readReturnsNoVersionThatAResetOvertook() {
    holds.drop(c, FrameType.FETCH_RECORDS);
    storeReading(c, 0, 101);
    runForMillis(20);
    List<FrameRule> writeBacks =
        holds.hold(
            List.of(c.getAddress()), List.of(a.getAddress(), b.getAddress()), FrameType.WRITE_BACK);
    CompletableFuture<ReadResult> read = startRead(c);
    runForMillis(20);
    assertThat(writeBacks).anyMatch(FrameRule::hasMatched);
    for (Address source : List.of(a.getAddress(), b.getAddress())) {
      cluster
          .getNetwork()
          .addRule(FrameRule.dropFrames(source, c.getAddress(), frame -> !frame.type().isReply()));
    }
    CompletableFuture<Outcome> reset =
        startCall(a.getGateway(), router -> router.getLifeCycle().resetKey(key, FIRST_VERSION));
    assertThat(cluster.join(reset)).isEqualTo(Outcome.SAVED);
    holds.release(writeBacks);

    assertThat(cluster.join(read).getVersion(0)).hasToString("1:none");
  }

  @Test
  void lateResetErasesNoLaterWrite() {
    Gateway client = cluster.addDirectClient();
    List<FrameRule> rules = holdFrames(List.of(client.getAddress()), FrameType.RESET);
    assertThat(cluster.join(startReset(client))).isEqualTo(Outcome.TIMEOUT);
    assertThat(writeReading(b, 105)).isEqualTo(Outcome.SAVED);
    holds.release(rules);
    runForMillis(10_000);

    assertThat(countSeals()).isZero();
    assertThat(readVersion(b).sequence()).isEqualTo(105);
  }

  /** Every home has accepted the reset, and no marker is written until the write has ended. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeAfterAnAcceptedResetSurvives(boolean hasPowerCut) {
    List<FrameRule> rules = holdFrames(cluster.getAddresses(), FrameType.WRITE_BACK);
    CompletableFuture<Outcome> reset = startReset(cluster.addDirectClient());
    cluster.waitUntil("a marker is sent", () -> rules.stream().anyMatch(FrameRule::hasMatched));
    runForMillis(100);
    // Only the proposer has the marker.
    SimulatedNode proposer =
        cluster.getNodes().stream().filter(node -> countSeals(node) == 0).findAny().orElseThrow();
    List<SimulatedNode> others = cluster.getNodes().stream().filter(it -> it != proposer).toList();
    proposer.kill();
    List<FrameRule> sealRules = dropFrames(frame -> frame.type() == FrameType.SEAL);
    assertThat(cluster.join(reset)).isEqualTo(Outcome.TIMEOUT);
    if (hasPowerCut) {
      others.forEach(SimulatedNode::powerOff);
      others.forEach(SimulatedNode::start);
      cluster.waitUntil("both vote", () -> others.stream().allMatch(SimulatedNode::isVoting));
    }
    Outcome outcome = writeReading(others.getFirst(), 105);
    holds.release(rules);
    holds.release(sealRules);
    proposer.start();
    runForMillis(20_000);

    assertThat(countSeals()).isZero();
    assertThat(readVersion(b).generation()).isEqualTo(1);
    assertThat(readVersion(b).sequence())
        .isEqualTo(outcome == Outcome.SAVED ? 105 : Records.ABSENT);
  }

  /** Each rewrite meets the seals again, until the reset completes. */
  @Test
  void writeThatMeetsASealKeepsItsArrivalTime() {
    Gateway client = cluster.addDirectClient();
    long arrivalNanos = client.thread().getNanos();
    runForMillis(1000);
    List<FrameRule> rules = holdFrames(cluster.getAddresses(), ResetSealTest::isDecision);
    CompletableFuture<Outcome> reset = startReset(a);
    runForMillis(100);
    var outcomes = new Outcome[1];
    RecordList record = new RecordList().add(key, 9001, VALUE);
    CompletableFuture<?> write =
        startCall(client, it -> it.writeAndFindResets(record, outcomes, arrivalNanos, null));
    runForMillis(100);
    holds.release(rules);
    cluster.join(write);

    assertThat(cluster.join(reset)).isEqualTo(Outcome.SAVED);
    assertThat(outcomes).containsExactly(Outcome.TIMEOUT);
    assertThat(readVersion(b)).hasToString("1:none");
  }

  /** Repair brings a write that timed out, which the accepted reset is going to erase. */
  @Test
  void versionThatReachesSealedHomesIsNotRead() {
    sealAllHomes(1);
    assertThat(readVersion(b)).isEqualTo(FIRST_VERSION);
    cluster.getNodes().forEach(node -> storeReading(node, 0, 105));

    assertThat(cluster.join(startRead(b)).failures()).isNotEmpty();
  }

  /** About half of the sealed keys move to the new node. */
  @Test
  void ringChangeWaitsForSeals() {
    SimulatedNode joiner = cluster.addNode(a.getRack());
    List<FrameRule> rules = sealAllHomes(30);
    joiner.start();
    cluster.waitUntil("the join has begun", () -> cluster.getRings().getLatest().getEpoch() > 1);
    int jointEpoch = cluster.getRings().getLatest().getEpoch();
    runForMillis(8000);
    assertThat(cluster.getRings().getLatest().getEpoch()).isEqualTo(jointEpoch);

    holds.release(rules);
    runForMillis(30_000);
    cluster.waitUntilStable();
    assertThat(joiner.isVoting()).isTrue();
    assertThat(readVersion(joiner)).isEqualTo(new KeyVersion(1, Records.ABSENT, false));
    assertThat(countSeals()).isZero();
  }

  /** The memory limit blocks the copy's join, while it commits an erasure. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyKeepsASealOnlyForALateMove(boolean isMoved) {
    sealAllHomes(1);
    a.getNode().getStore().close();
    cluster.getDurability().loseDisk(a, disk -> disk.restoreAsCopy(disk.takeSnapshot()));
    a.restartWithMemoryLimit(1);
    RecordStore store = a.getNode().getStore();
    a.getGateway().thread().execute(store::requestErasure);
    runForMillis(40_000);
    assertThat(store.getDurableCommit()).isGreaterThan(store.getRecoveredCommit());

    a.kill();
    a.setStorageConfig(StorageConfig.TINY.withMovedDirectory(isMoved));
    a.start();
    cluster.waitUntil("the disk is verified", a.getNode().getVotingState()::isVerified);

    assertThat(countSeals(a)).isEqualTo(isMoved ? 1 : 0);
  }

  /** After an abort, the homes that were given up can return with an accepted reset. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryRemovesASealOnlyWhenItCompletes(boolean isAborted) {
    sealAllHomes(1);
    List<FrameRule> copyRules = holds.drop(a, FrameType.FETCH_RECORDS);
    for (SimulatedNode node : List.of(b, c)) {
      cluster.getDurability().loseDisk(node, SimulatedDisk::erase);
      node.start();
    }
    runForMillis(10_000);
    cluster.getOperator().recover();
    cluster.waitUntil("the recovery has begun", () -> !cluster.getRings().getLatest().isStable());
    runForMillis(1000);
    if (isAborted) {
      cluster.waitUntil("the recovery is aborted", () -> cluster.getRings().getLatest().isStable());
    } else {
      a.kill();
      a.start();
      holds.release(copyRules);
      cluster.waitUntil(
          "it has completed", () -> cluster.getRings().getLatest().hasRecoveredSince(0));
    }
    runForMillis(1000);

    assertThat(countSeals(a)).isEqualTo(isAborted ? 1 : 0);
  }

  /** The homes differ on the key at index 2, so its read needs a write-back. */
  @ParameterizedTest
  @CsvSource({"node, 1", "node, 2", "node, 3", "direct, 2", "forwarded, 2"})
  void blockedKeyFailsNoReadOfAnotherKey(String path, int blockedHomeCount) {
    Gateway gateway =
        switch (path) {
          case "direct" -> cluster.addDirectClient();
          case "forwarded" -> cluster.addForwardingClient();
          default -> b.getGateway();
        };
    sealAllHomes(1);
    cluster.getNodes().forEach(node -> holds.drop(node, FrameType.GET_DIGESTS));
    List.of(b, a, c).subList(0, blockedHomeCount).forEach(node -> storeReading(node, 0, 105));
    RecordList keys = new RecordList().addKey(key).addKey(createKey(1)).addKey(createKey(2));
    key = createKey(2);
    storeReading(a, 0, 7);
    storeReading(c, 0, 8);

    ReadResult read = cluster.join(startCall(gateway, router -> router.readEach(keys)));

    if (blockedHomeCount == 1) {
      assertThat(read.failures()).isEmpty();
      assertThat(read.getVersion(0)).isEqualTo(FIRST_VERSION);
    } else {
      assertThat(read.failures()).containsOnlyKeys(0);
    }
    assertThat(read.getVersion(2).sequence()).isBetween(7L, 8L);
  }

  /** Sequence 105 has timed out on B, and C is down, so the sealed quorum includes it. */
  @Test
  void newerVersionCancelsOnlyAResetThatNamesItsVersion() {
    c.kill();
    for (boolean isNamed : List.of(true, false)) {
      KeyVersion current = readVersion(a);
      List<FrameRule> rules = holdFrames(cluster.getAddresses(), FrameType.SEAL);
      CompletableFuture<Outcome> reset =
          startCall(
              a.getGateway(),
              router ->
                  isNamed
                      ? router.getLifeCycle().resetKey(key, current)
                      : router.getLifeCycle().resetKey(key));
      cluster.waitUntil("a seal is sent", () -> rules.stream().anyMatch(FrameRule::hasMatched));
      List.of(a, b)
          .forEach(node -> storeReading(node, current.generation(), current.sequence() + 5));
      holds.release(rules);
      runForMillis(1000);

      assertThat(reset.isCompletedExceptionally()).isEqualTo(isNamed);
      assertThat(readVersion(a))
          .isEqualTo(
              isNamed ? new KeyVersion(1, 105, false) : new KeyVersion(2, Records.ABSENT, false));
    }
  }

  /** An import stores 1:105 with the exact time of the reset that 1:100 had provisionally. */
  @Test
  void resetThatAnImportCancelsIsNotSaved() {
    runForMillis(1000);
    long resetMillis = cluster.getSimulation().getUnixMillis();
    long provisionalId = ResetTimes.encodeId(ResetTimes.computeProvisionalMillis(resetMillis), 1);
    key = createKey(1);
    cluster.getNodes().forEach(node -> storeReading(node, 1, 100, provisionalId));
    runForMillis(1000);
    List<FrameRule> rules = holdFrames(cluster.getAddresses(), FrameType.SEAL);
    var expected = new KeyVersion(1, 100, false);
    CompletableFuture<Outcome> reset =
        startCall(a.getGateway(), router -> router.getLifeCycle().resetKey(key, expected));
    cluster.waitUntil("a seal is sent", () -> rules.stream().anyMatch(FrameRule::hasMatched));
    cluster.getNodes().forEach(node -> storeReading(node, 1, 105, resetMillis));
    holds.release(rules);
    runForMillis(1000);

    assertThat(reset).isCompletedExceptionally();
    assertThat(readVersion(a)).isEqualTo(new KeyVersion(2, 105, false));
  }

  @Test
  void namedResetIsNotSavedByAnImportedReset() {
    assertThat(resetDuringImport(true, 1000)).isEqualTo(Outcome.TIMEOUT);
  }

  /** Expected to fail: a known issue. In the control, the imported reset is a minute old. */
  @Test
  void resetIsSavedByAnImportedResetOfTheLastSeconds() {
    assertThat(resetDuringImport(false, 60_000)).isEqualTo(Outcome.TIMEOUT);
    assertThat(resetDuringImport(false, 1000)).isEqualTo(Outcome.SAVED);
  }

  /** An import stores 1:105 between the read of 0:100 and the reset, which erases nothing. */
  private Outcome resetDuringImport(boolean isNamed, int importedResetAgeMillis) {
    key = createKey(importedResetAgeMillis);
    long resetMillis = cluster.getSimulation().getUnixMillis();
    Gateway client = cluster.addDirectClient();
    writeReading(a, 100);
    runForMillis(importedResetAgeMillis);
    List<FrameRule> rules = holdFrames(List.of(client.getAddress()), FrameType.RESET);
    CompletableFuture<Outcome> reset =
        isNamed
            ? startCall(client, router -> router.getLifeCycle().resetKey(key, FIRST_VERSION))
            : startReset(client);
    cluster.waitUntil("a reset is sent", () -> rules.stream().anyMatch(FrameRule::hasMatched));
    cluster.getNodes().forEach(node -> storeReading(node, 1, 105, resetMillis));
    holds.release(rules);
    Outcome outcome = cluster.join(reset);
    assertThat(readVersion(a)).isEqualTo(new KeyVersion(1, 105, false));
    return outcome;
  }

  /** The next home reports 1:105, as it would after a cancellation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetWithALostReplyKeepsTheNextHigherSequence(boolean isNamed) {
    Gateway client = cluster.addDirectClient();
    List<FrameRule> requests = holdFrames(List.of(client.getAddress()), FrameType.RESET);
    CompletableFuture<Outcome> reset =
        isNamed
            ? startCall(client, router -> router.getLifeCycle().resetKey(key, FIRST_VERSION))
            : startReset(client);
    cluster.waitUntil("a reset is sent", () -> requests.stream().anyMatch(FrameRule::hasMatched));
    List<FrameRule> rules = dropReplies(client);
    holds.release(requests);
    runForMillis(100);
    assertThat(readVersion(a)).isEqualTo(new KeyVersion(1, Records.ABSENT, false));
    assertThat(writeReading(a, 105)).isEqualTo(Outcome.SAVED);
    holds.release(rules);

    assertThat(cluster.join(reset)).isEqualTo(Outcome.SAVED);
    assertThat(readVersion(a)).isEqualTo(new KeyVersion(1, 105, false));
  }

  /** Only A has sequence 9000. It is partitioned before its moved record reaches another home. */
  @Test
  void cancelledResetOfAKeyWithoutAReadingIsNotSaved() {
    key = createKey(1);
    cluster.getNodes().forEach(node -> holds.drop(node, FrameType.GET_DIGESTS));
    Gateway client = cluster.addDirectClient();
    List<FrameRule> resetRules = holdFrames(List.of(client.getAddress()), FrameType.RESET);
    List<FrameRule> moveRules = holdFrames(List.of(a.getAddress()), FrameType.WRITE_BACK);
    cluster
        .getNetwork()
        .addRule(
            FrameRule.dropFrames(
                a.getAddress(), c.getAddress(), frame -> frame.type() == FrameType.SEAL));
    CompletableFuture<Outcome> reset =
        startCall(client, router -> router.getLifeCycle().resetKey(key, KeyVersion.NEVER_WRITTEN));
    cluster.waitUntil("A is asked", resetRules.getFirst()::hasMatched);
    storeReading(a, 0, 9000);
    holds.release(resetRules.subList(0, 1));
    cluster.waitUntil("A has cancelled", () -> moveRules.stream().anyMatch(FrameRule::hasMatched));
    cluster
        .getNetwork()
        .partition(
            List.of(a.getAddress()), List.of(b.getAddress(), c.getAddress(), client.getAddress()));
    holds.release(resetRules.subList(1, resetRules.size()));
    runForMillis(5000);

    assertThat(reset).isCompletedExceptionally();
    assertThat(readVersion(b)).isEqualTo(new KeyVersion(1, 9000, false));
  }

  /** B and C have coordinated nothing yet, so neither has a link to itself. */
  @Test
  void firstResetOfTwoHomesDoesNotWaitForThePausedThird() {
    Gateway client = cluster.addDirectClient();
    a.getProcess().pause();

    assertThat(cluster.join(startReset(client))).isEqualTo(Outcome.SAVED);
  }

  @Test
  void deleteFollowsItsReadingThroughACancelledReset() {
    Gateway client = cluster.addDirectClient();
    List<FrameRule> rules = holdFrames(List.of(client.getAddress()), FrameType.REPLICATE);
    CompletableFuture<Outcome> delete =
        startCall(client, router -> router.getLifeCycle().deleteCurrent(key));
    cluster.waitUntil("a delete is sent", () -> rules.stream().anyMatch(FrameRule::hasMatched));
    cluster.getNodes().forEach(node -> storeReading(node, 1, 100));
    holds.release(rules);

    assertThat(cluster.join(delete)).isEqualTo(Outcome.SAVED);
    assertThat(readVersion(a)).isEqualTo(new KeyVersion(1, 100, true));
  }

  @Test
  void deleteThatWasAppliedBeforeAResetIsNotRefused() {
    Gateway client = cluster.addDirectClient();
    var deletion = new KeyVersion(0, 100, true);
    Function<Router, CompletableFuture<Outcome>> request =
        router -> router.getLifeCycle().deleteInGeneration(key, deletion);
    cluster.join(startCall(client, router -> router.readEach(new RecordList().addKey(key))));
    List<FrameRule> rules = dropReplies(client);
    CompletableFuture<Outcome> delete = startCall(client, request);
    runForMillis(50);
    assertThat(readVersion(a)).isEqualTo(deletion);
    assertThat(cluster.join(startReset(a))).isEqualTo(Outcome.SAVED);
    holds.release(rules);
    cluster.getNodes().forEach(node -> node.getProcess().resetConnections());

    assertThat(cluster.join(delete)).isEqualTo(Outcome.TIMEOUT);
    CompletableFuture<Outcome> retry = startCall(client, request);
    runForMillis(1000);
    assertThat(retry).isCompletedExceptionally();
  }

  private List<FrameRule> dropReplies(Gateway client) {
    List<FrameRule> rules =
        cluster.getAddresses().stream()
            .map(home -> FrameRule.dropFrames(home, client.getAddress(), it -> it.type().isReply()))
            .toList();
    rules.forEach(cluster.getNetwork()::addRule);
    return rules;
  }

  @Test
  void writeSavedAfterTheReadOfARestoreSurvives() {
    Gateway client = cluster.addDirectClient();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(1000));
    long resetMillis = cluster.getSimulation().getUnixMillis();
    RecordList reading = new RecordList().add(key, 7, VALUE);
    Records.setGeneration(reading.getBuffer(), 0, 3);
    Records.setRestoredReceiveTime(reading.getBuffer(), 0, resetMillis / 1000 + 1);
    RecordList row = reading.copyWithResetTimes(index -> resetMillis);
    List<FrameRule> rules = holdFrames(List.of(client.getAddress()), FrameType.RESET);
    CompletableFuture<Outcome[]> restore =
        startCall(client, router -> router.getLifeCycle().restoreVersions(row));
    cluster.waitUntil("a reset is sent", () -> rules.stream().anyMatch(FrameRule::hasMatched));
    assertThat(writeReading(b, 105)).isEqualTo(Outcome.SAVED);
    holds.release(rules);

    assertThat(cluster.join(restore)).containsExactly(Outcome.TIMEOUT);
    assertThat(readVersion(a).sequence()).isEqualTo(105);
  }

  @Test
  void cancelledRestoreDropsNeitherItsRowNorABacklog() {
    Gateway client = cluster.addDirectClient();

    Outcome outcome =
        restoreConcurrently(client, () -> assertThat(writeReading(b, 50)).isEqualTo(Outcome.SAVED));

    assertThat(outcome).isEqualTo(Outcome.SAVED);
    RecordList backlog = new RecordList().add(key, 101, VALUE);
    backlog.setTimestamp(0, 950_000);
    Outcome[] outcomes = cluster.join(startCall(client, router -> router.write(backlog)));
    assertThat(outcomes).containsExactly(Outcome.SAVED);
  }

  @Test
  void restoreDoesNotUndoAConcurrentReset() {
    Gateway admin = b.getGateway();

    Outcome outcome =
        restoreConcurrently(
            cluster.addDirectClient(),
            () -> cluster.join(startCall(admin, router -> router.getLifeCycle().resetKey(key))));

    assertThat(outcome).isEqualTo(Outcome.SUPERSEDED);
    assertThat(readVersion(a).sequence()).isEqualTo(Records.ABSENT);
  }

  /**
   * Runs {@code action} before the reset of a restore of 1:100, and returns its retry's outcome.
   */
  private Outcome restoreConcurrently(Gateway client, Runnable action) {
    key = createKey(1);
    RecordList reading = new RecordList().add(key, 100, VALUE);
    Records.setGeneration(reading.getBuffer(), 0, 1);
    Records.setRestoredReceiveTime(reading.getBuffer(), 0, 1000);
    RecordList row = reading.copyWithResetTimes(index -> 900_000);
    List<FrameRule> rules = holdFrames(List.of(client.getAddress()), FrameType.RESET);
    CompletableFuture<Outcome[]> restore =
        startCall(client, router -> router.getLifeCycle().restoreVersions(row));
    cluster.waitUntil("a reset is sent", () -> rules.stream().anyMatch(FrameRule::hasMatched));
    action.run();
    holds.release(rules);
    assertThat(cluster.join(restore)).containsExactly(Outcome.TIMEOUT);
    return cluster.join(startCall(client, router -> router.getLifeCycle().restoreVersions(row)))[0];
  }

  @Test
  void concurrentResetsWritesAndReadsOfOneKeyAllSucceed() {
    for (int round = 1; round <= 30; round++) {
      key = createKey(round);
      List<CompletableFuture<Boolean>> results = new ArrayList<>();
      List<CompletableFuture<Outcome>> resets = new ArrayList<>();
      for (int step = 0; step < 60; step++) {
        SimulatedNode node = cluster.getNodes().get(step % 3);
        results.add(
            startWriteWithRetries(node, step, resets, 0).thenApply(Outcome::isAcknowledged));
        results.add(startRead(node).thenApply(read -> read.failures().isEmpty()));
        if (step % 20 == 10) {
          resets.add(startReset(node));
          results.add(resets.getLast().thenApply(Outcome.SAVED::equals));
        }
        cluster.getSimulation().runFor(MICROSECONDS.toNanos(round * 30L));
      }
      runForMillis(500);
      assertThat(results).allMatch(result -> result.getNow(false));
    }
  }

  /** Retries a TIMEOUT only if one of {@code resets} overlapped it, and at most once for each. */
  private CompletableFuture<Outcome> startWriteWithRetries(
      SimulatedNode node, long sequence, List<CompletableFuture<Outcome>> resets, int retryCount) {
    long completedResetCount = resets.stream().filter(CompletableFuture::isDone).count();
    return startWrite(node, sequence)
        .thenCompose(
            outcome ->
                outcome == Outcome.TIMEOUT
                        && resets.size() > Math.max(completedResetCount, retryCount)
                    ? startWriteWithRetries(node, sequence, resets, retryCount + 1)
                    : CompletableFuture.completedFuture(outcome));
  }

  @Test
  void burstOfResetsSucceeds() {
    assertThat(resetKeys(cluster.addDirectClient(), 2000)).containsOnly(Outcome.SAVED);
  }

  private List<Outcome> resetKeys(Gateway gateway, int keyCount) {
    List<CompletableFuture<Outcome>> resets =
        IntStream.range(0, keyCount)
            .mapToObj(
                index -> startCall(gateway, it -> it.getLifeCycle().resetKey(createKey(index))))
            .toList();
    return resets.stream().map(cluster::join).toList();
  }

  /** Leaves a promise on every home, until the returned rules are released. */
  private List<FrameRule> sealAllHomes(int keyCount) {
    List<FrameRule> rules = dropFrames(ResetSealTest::isDecision);
    assertThat(resetKeys(a.getGateway(), keyCount)).containsOnly(Outcome.TIMEOUT);
    assertThat(countSeals()).isEqualTo(3 * keyCount);
    return rules;
  }

  private static boolean isDecision(Frame frame) {
    return frame.type() == FrameType.SEAL
        && Seal.Proposal.decode(new ByteSource(frame.body())).hasDecision();
  }

  private List<FrameRule> holdFrames(List<Address> sources, FrameType type) {
    return holdFrames(sources, frame -> frame.type() == type);
  }

  private List<FrameRule> holdFrames(List<Address> sources, Predicate<Frame> filter) {
    List<FrameRule> rules = new ArrayList<>();
    for (Address source : sources) {
      for (Address destination : cluster.getAddresses()) {
        rules.add(FrameRule.holdFrames(source, destination, filter));
      }
    }
    rules.forEach(cluster.getNetwork()::addRule);
    return rules;
  }

  private List<FrameRule> dropFrames(Predicate<Frame> filter) {
    List<FrameRule> rules = new ArrayList<>();
    for (Address source : cluster.getAddresses()) {
      for (Address destination : cluster.getAddresses()) {
        rules.add(FrameRule.dropFrames(source, destination, filter));
      }
    }
    rules.forEach(cluster.getNetwork()::addRule);
    return rules;
  }

  private static byte[] createKey(int index) {
    return (Meters.UNTRACKED_KEY_PREFIX + "meter-" + index).getBytes(UTF_8);
  }

  private int countSeals() {
    return cluster.getRunningNodes().stream().mapToInt(ResetSealTest::countSeals).sum();
  }

  private static int countSeals(SimulatedNode node) {
    return node.getContext().seals.getCount();
  }

  /** Stores a reading as repair would. */
  private void storeReading(SimulatedNode node, int generation, long sequence) {
    storeReading(node, generation, sequence, 0);
  }

  private void storeReading(SimulatedNode node, int generation, long sequence, long resetId) {
    RecordList reading = new RecordList().add(key, sequence, VALUE);
    Records.setGeneration(reading.getBuffer(), 0, generation);
    RecordList record = reading.copyWithResetTimes(index -> resetId);
    var batch = new RecordBatch();
    batch.wrapPrefix(record.getBuffer(), 0, record.getByteCount(), 0);
    node.getNode().getStore().write(batch, false, new WriteResult[1]);
    node.getGateway().thread().execute(node.getContext().committer::requestCommit);
  }

  private void runForMillis(long millis) {
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(millis));
  }

  private CompletableFuture<Outcome> startReset(SimulatedNode node) {
    return startReset(node.getGateway());
  }

  private CompletableFuture<Outcome> startReset(Gateway gateway) {
    return startCall(gateway, router -> router.getLifeCycle().resetKey(key));
  }

  private Outcome writeReading(SimulatedNode node, long sequence) {
    return cluster.join(startWrite(node, sequence));
  }

  private CompletableFuture<Outcome> startWrite(SimulatedNode node, long sequence) {
    RecordList record = new RecordList().add(key, sequence, VALUE);
    return startCall(node.getGateway(), router -> router.write(record)).thenApply(it -> it[0]);
  }

  private KeyVersion readVersion(SimulatedNode node) {
    return cluster.join(startRead(node)).getVersion(0);
  }

  private CompletableFuture<ReadResult> startRead(SimulatedNode node) {
    RecordList keys = new RecordList().addKey(key);
    return startCall(node.getGateway(), router -> router.readEach(keys));
  }

  private static <T> CompletableFuture<T> startCall(
      Gateway gateway, Function<Router, CompletableFuture<T>> request) {
    return CompletableFuture.completedFuture(gateway.router())
        .thenComposeAsync(request, gateway.thread()::execute);
  }
}
