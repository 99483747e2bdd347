package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.peer.ResetRequest;
import io.lumen.peer.Seal;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.routing.ReadResult;
import io.lumen.routing.Router;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The homes A, B and C end the seals that a reset of release 0.3.0 has left. The key has sequence
 * 100.
 */
class AbandonedSealTest extends RawRecordFixture {
  private static final byte[] VALUE = {1};
  private static final KeyVersion FIRST_VERSION = new KeyVersion(0, 100, false);

  private final SimulatedNode a;
  private final SimulatedNode b;
  private final SimulatedNode c;
  private final FrameHolds holds;
  private byte[] key = createKey(0);

  AbandonedSealTest() {
    startCluster(3);
    a = getNode(0);
    b = getNode(1);
    c = getNode(2);
    holds = new FrameHolds(cluster);
    writeReading(a, 100);
    runForMillis(100);
  }

  @Test
  void resetFrameIsRefused() {
    assertThat(sendToHome(a, FrameType.RESET, Frame.EMPTY_BODY).status()).isEqualTo(Status.REFUSED);
  }

  /** Only A is sealed, so B and C save a later reading, which cancels the reset. */
  @Test
  void abandonedResetErasesNoLaterWrite() {
    sendProposal(key, FIRST_VERSION, Seal.Decision.NONE, List.of(a));
    a.getProcess().pause();
    assertThat(writeReading(b, 105)).isEqualTo(Outcome.SAVED);
    c.kill();
    a.getProcess().resume();
    runForMillis(15_000);

    assertThat(countSeals()).isZero();
    assertThat(readVersion(b)).hasToString("1:105");
  }

  /** The accepted reset may have been chosen, so no write of its generation is saved after it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptedResetErasesNoSavedWrite(boolean hasPowerCut) {
    List<FrameRule> rules = dropFrames(frame -> frame.type() == FrameType.SEAL);
    sendProposal(key, FIRST_VERSION, Seal.Decision.NONE, cluster.getNodes());
    sendProposal(key, FIRST_VERSION, Seal.Decision.RESET, cluster.getNodes());
    if (hasPowerCut) {
      cluster.getNodes().forEach(SimulatedNode::powerOff);
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.waitUntilStable();
    }
    assertThat(writeReading(b, 105)).isEqualTo(Outcome.TIMEOUT);
    holds.release(rules);
    cluster.getNodes().forEach(node -> node.getProcess().resetConnections());
    runForMillis(20_000);

    assertThat(countSeals()).isZero();
    assertThat(readVersion(b)).hasToString("1:none");
    assertThat(writeReading(b, 105)).isEqualTo(Outcome.STALE_GENERATION);
  }

  @Test
  void writeOfAHigherGenerationEndsASeal() {
    sealAllHomes(1);

    assertThat(writeRecords(new RecordList().add(key, 32, 1, VALUE)))
        .containsExactly(Outcome.SAVED);
    runForMillis(100);

    assertThat(countSeals()).isZero();
  }

  /** Only A has sequence 9000. It is partitioned before its moved record reaches another home. */
  @Test
  void cancellationOfAKeyWithoutAReadingMovesTheReading() {
    key = createKey(1);
    cluster.getNodes().forEach(node -> holds.drop(node, FrameType.GET_DIGESTS));
    List<FrameRule> moveRules =
        holds.hold(List.of(a.getAddress()), cluster.getAddresses(), FrameType.WRITE_BACK);
    cluster
        .getNetwork()
        .addRule(
            FrameRule.dropFrames(
                a.getAddress(), c.getAddress(), frame -> frame.type() == FrameType.SEAL));
    storeReading(a, 0, 9000);
    sendProposal(key, KeyVersion.NEVER_WRITTEN, Seal.Decision.NONE, List.of(a));
    cluster.waitUntil("A has cancelled", () -> moveRules.stream().anyMatch(FrameRule::hasMatched));
    isolateNodes(List.of(a));
    runForMillis(10_000);

    assertThat(readVersion(b)).hasToString("1:9000");
  }

  @Test
  void twoHomesDoNotWaitForThePausedThird() {
    sendProposal(key, FIRST_VERSION, Seal.Decision.NONE, List.of(b));
    a.getProcess().pause();
    runForMillis(4500);

    assertThat(countSeals(b) + countSeals(c)).isZero();
  }

  /** The first round begins after 2 s, asks only A and B, and would time out after 5 s more. */
  @Test
  void roundWithThePausedHomeEndsOnceTheThirdIsConnected() {
    sendProposal(key, FIRST_VERSION, Seal.Decision.NONE, List.of(b));
    a.getProcess().pause();
    List<FrameRule> handshakes = new ArrayList<>(holds.hold(b, c, FrameType.HELLO));
    handshakes.addAll(holds.hold(c, b, FrameType.HELLO));
    b.getProcess().resetConnections(c.getAddress());
    runForMillis(3500);
    holds.release(handshakes);
    runForMillis(3000);

    assertThat(countSeals(b) + countSeals(c)).isZero();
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
        startCall(a.getGateway(), router -> router.write(new RecordList().addReset(key, 32)))
            .thenApply(it -> it[0]);
    assertThat(cluster.join(reset)).isEqualTo(Outcome.SAVED);
    holds.release(writeBacks);

    assertThat(cluster.join(read).getVersion(0)).hasToString("32:none");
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

  /** Leaves a promise on every home, until the returned rules are released. */
  private List<FrameRule> sealAllHomes(int keyCount) {
    List<FrameRule> rules = dropFrames(AbandonedSealTest::isDecision);
    for (int index = 0; index < keyCount; index++) {
      sendProposal(
          createKey(index),
          index == 0 ? FIRST_VERSION : KeyVersion.NEVER_WRITTEN,
          Seal.Decision.NONE,
          List.of(a, b, c));
    }
    runForMillis(5000);
    assertThat(countSeals()).isEqualTo(3 * keyCount);
    return rules;
  }

  /** Sends one Paxos phase of a reset, as a proposer of release 0.3.0 does. */
  private void sendProposal(
      byte[] sealedKey, KeyVersion expected, Seal.Decision decision, List<SimulatedNode> homes) {
    ByteBuffer marker = new RecordList().addTombstone(sealedKey, 1, Records.ABSENT).getBuffer();
    var proposal = new Seal.Proposal(1, decision, new ResetRequest(expected, marker, false));
    for (SimulatedNode home : homes) {
      Frame reply = sendToHome(home, FrameType.SEAL, proposal.encode(new ByteSink()).toBuffer());
      assertThat(reply.status()).isEqualTo(Status.OK);
    }
  }

  private static boolean isDecision(Frame frame) {
    return frame.type() == FrameType.SEAL
        && Seal.Proposal.decode(new ByteSource(frame.body())).hasDecision();
  }

  private List<FrameRule> dropFrames(Predicate<Frame> filter) {
    List<FrameRule> rules = new ArrayList<>();
    for (Address source : listNodeAddresses()) {
      for (Address destination : listNodeAddresses()) {
        rules.add(FrameRule.dropFrames(source, destination, filter));
      }
    }
    rules.forEach(cluster.getNetwork()::addRule);
    return rules;
  }

  private List<Address> listNodeAddresses() {
    return cluster.getNodes().stream().map(SimulatedNode::getAddress).toList();
  }

  private static byte[] createKey(int index) {
    return (Meters.UNTRACKED_KEY_PREFIX + "meter-" + index).getBytes(UTF_8);
  }

  private int countSeals() {
    return cluster.getRunningNodes().stream().mapToInt(AbandonedSealTest::countSeals).sum();
  }

  private static int countSeals(SimulatedNode node) {
    return node.getContext().seals.listSeals().size();
  }

  /** Stores a reading as repair would. */
  private void storeReading(SimulatedNode node, int generation, long sequence) {
    RecordList record = new RecordList().add(key, generation, sequence, VALUE);
    var batch = new RecordBatch();
    batch.wrapPrefix(record.getBuffer(), 0, record.getByteCount(), 0);
    node.getNode().getStore().write(batch, false, new WriteResult[1]);
    node.getGateway().thread().execute(node.getContext().committer::requestCommit);
  }

  private void runForMillis(long millis) {
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(millis));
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
