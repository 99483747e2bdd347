package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Role;
import io.lumen.protocol.SilenceFilter;
import io.lumen.protocol.ValueLimits;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.LifeCycleException;
import io.lumen.routing.PrecedingResets;
import io.lumen.routing.Router;
import io.lumen.routing.RouterConfig;
import io.lumen.simulation.FrameRule;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Scripted executions of delete, reset and silent on the homes A, B and C. Background repair is
 * blocked, so that only the requests change a home.
 */
class LifeCycleTest {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + "meter").getBytes(UTF_8);
  private static final byte[] VALUE = {1};

  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
  private final SimulatedNode a = cluster.getNodes().get(0);
  private final SimulatedNode b = cluster.getNodes().get(1);
  private final SimulatedNode c = cluster.getNodes().get(2);
  private final FrameHolds holds = new FrameHolds(cluster);
  private Gateway gateway = cluster.addDirectClient();

  LifeCycleTest() {
    cluster.getNodes().forEach(node -> holds.drop(node, FrameType.GET_DIGESTS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "node"})
  void resetAcceptsAnySequenceAndDeleteOnlyAHigherOne(String path) {
    gateway = selectGateway(path);
    assertThat(deleteCurrent()).isEqualTo(Outcome.SAVED);
    assertThat(a.getNode().getStore().getRecordCount()).isZero();
    assertThat(writeReading(Long.MAX_VALUE)).isEqualTo(Outcome.SAVED);
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    assertThat(readSequence()).isEqualTo(Records.ABSENT);
    assertThat(listSilent(0)).isEmpty();

    assertThat(writeReading(5)).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(5)).isEqualTo(Outcome.SAVED);
    assertThat(writeRecord(new RecordList().add(KEY, 5, new byte[0]))).isEqualTo(Outcome.CONFLICT);
    assertThat(writeRecord(new RecordList().addDeletion(KEY, 4))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(listSilent(0)).containsExactly(5L);

    assertThat(deleteCurrent()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(5)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(listSilent(0)).isEmpty();
    assertThat(callRouter(router -> router.scan(0, PartitionRange.ALL, 10)).records().size())
        .isZero();
    assertThat(writeReading(6)).isEqualTo(Outcome.SAVED);
    assertThat(readSequence()).isEqualTo(6);
  }

  @Test
  void resetFailsInTheLastGeneration() {
    for (int generation = 1; generation <= Records.MAX_GENERATION; generation++) {
      assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    }
    assertThat(writeReading(1)).isEqualTo(Outcome.SAVED);

    assertThatThrownBy(this::resetKey).hasCauseInstanceOf(LifeCycleException.class);
    assertThat(readSequence()).isEqualTo(1);
  }

  @Test
  void delayedDeleteOfTheCurrentReadingDoesNotEnterTheNextGeneration() {
    writeReading(9);
    List<FrameRule> rules =
        holds.hold(List.of(gateway.getAddress()), cluster.getAddresses(), FrameType.REPLICATE);
    CompletableFuture<Outcome> delete =
        startCall(router -> router.getLifeCycle().deleteCurrent(KEY));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(20));
    gateway = a.getGateway();
    resetKey();
    writeReading(1);
    holds.release(rules);

    assertThat(cluster.join(delete)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(readSequence()).isEqualTo(1);
  }

  @Test
  void repeatedResetChangesNothingEvenAtTheSequenceThatItNames() {
    writeReading(2);
    var version = new KeyVersion(0, 2, false);
    assertThat(resetVersion(version)).isEqualTo(Outcome.SAVED);
    writeReading(1);
    assertThat(resetVersion(version)).isEqualTo(Outcome.SAVED);
    assertThat(readSequence()).isEqualTo(1);

    writeReading(2);
    assertThatThrownBy(() -> resetVersion(version)).hasCauseInstanceOf(LifeCycleException.class);
    assertThat(readSequence()).isEqualTo(2);
  }

  @Test
  void repeatedDeleteRemovesNothingAfterAReset() {
    for (int generation = 0; generation < 2; generation++) {
      var deletion = new KeyVersion(generation, 9, true);
      assertThat(deleteInGeneration(deletion)).isEqualTo(Outcome.SAVED);
      assertThat(deleteInGeneration(deletion)).isEqualTo(Outcome.SAVED);
      assertThat(readSequence()).isEqualTo(Records.ABSENT);
      resetKey();

      for (long sequence : new long[] {1, 9}) {
        assertThat(writeReading(sequence)).isEqualTo(Outcome.SAVED);
        assertThatThrownBy(() -> deleteInGeneration(deletion))
            .hasMessageContaining("send the sequence as %d:9", generation + 1);
        assertThat(readSequence()).isEqualTo(sequence);
      }
      assertThat(deleteInGeneration(new KeyVersion(generation, 8, true)))
          .isEqualTo(Outcome.SUPERSEDED);
    }
  }

  @Test
  void delayedDeleteOfTheCurrentReadingKeepsANewMetersEqualSequence() {
    writeReading(1);
    List<FrameRule> rules =
        holds.hold(List.of(gateway.getAddress()), cluster.getAddresses(), FrameType.REPLICATE);
    CompletableFuture<Outcome> delete =
        startCall(router -> router.getLifeCycle().deleteCurrent(KEY));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(20));
    gateway = a.getGateway();
    resetKey();
    writeReading(1);
    holds.release(rules);

    assertThat(cluster.join(delete)).isEqualTo(Outcome.TIMEOUT);
    assertThat(readSequence()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "node"})
  void writeThatIsRetriedAcrossAResetDoesNotUndoIt(String path) {
    gateway = selectGateway(path);
    writeReading(9000);
    List<FrameRule> rules = new ArrayList<>();
    for (FrameType type : FrameType.values()) {
      if (type.getRequiredRole() == Role.WRITE) {
        rules.addAll(holds.hold(List.of(gateway.getAddress()), cluster.getAddresses(), type));
      }
    }
    CompletableFuture<Outcome[]> oldWrite =
        startCall(router -> router.write(new RecordList().add(KEY, 9001, VALUE)));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(600));
    gateway = b.getGateway();
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(1)).isEqualTo(Outcome.SAVED);
    holds.release(rules);

    assertThat(cluster.join(oldWrite)).containsExactly(Outcome.TIMEOUT);
    assertThat(readSequence()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 2000})
  void writeThatWaitedInAGatewayDoesNotUndoAReset(int millisBeforeReset) {
    gateway = a.getGateway();
    writeReading(9000);
    long oldArrivalNanos = gateway.thread().getNanos();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(millisBeforeReset));
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(1)).isEqualTo(Outcome.SAVED);
    long newArrivalNanos = gateway.thread().getNanos();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(3000));

    var outcomes = new Outcome[1];
    RecordList oldRecord = new RecordList().add(KEY, 9001, VALUE);
    callRouter(router -> router.writeAndFindResets(oldRecord, outcomes, oldArrivalNanos, null));
    assertThat(outcomes).containsExactly(Outcome.TIMEOUT);
    RecordList newRecord = new RecordList().add(KEY, 2, VALUE);
    callRouter(router -> router.writeAndFindResets(newRecord, outcomes, newArrivalNanos, null));
    assertThat(outcomes).containsExactly(Outcome.SAVED);
  }

  /** The rounds vary the position of both events within a millisecond. */
  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "node"})
  void resetFailsTheWriteJustBeforeItButNotTheWriteJustAfterIt(String path) {
    gateway = selectGateway(path);
    for (int round = 0; round < 20; round++) {
      assertThat(writeAfterReset(new byte[1])).isEqualTo(Outcome.TIMEOUT);
      assertThat(writeReading(1)).isEqualTo(Outcome.SAVED);
    }
    for (int round = 0; round < 10; round++) {
      assertThat(resetKey()).isEqualTo(Outcome.SAVED);
      assertThat(writeReading(1)).isEqualTo(Outcome.SAVED);
    }
    assertThat(writeAfterReset(KEY)).isEqualTo(Outcome.SAVED);
  }

  /** The write arrives before the reset, behind its connection's reset of {@code precedingKey}. */
  private Outcome writeAfterReset(byte[] precedingKey) {
    long arrivalNanos = gateway.thread().getNanos();
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    var resets = new PrecedingResets();
    resets.recordReset(precedingKey, arrivalNanos, gateway.thread().getNanos());
    var outcomes = new Outcome[1];
    RecordList record = new RecordList().add(KEY, 9001, VALUE);
    callRouter(router -> router.writeAndFindResets(record, outcomes, arrivalNanos, resets));
    return outcomes[0];
  }

  /** A copy of the stored value for each record would exceed the limit of a read's result. */
  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "node"})
  void writeOfAResetKeyRetainsNoStoredValues(String path) {
    gateway = selectGateway(path);
    resetKey();
    writeRecord(new RecordList().add(KEY, 2, new byte[60_000]));
    var records = new RecordList();
    for (int index = 0; index < 600; index++) {
      records.add(KEY, 1, VALUE);
    }
    Outcome[] outcomes = callRouter(router -> router.write(records));

    assertThat(outcomes).containsOnly(Outcome.SUPERSEDED);
    for (int length : new int[] {0, 59_998, 59_999, 60_000, 60_001}) {
      assertThat(writeRecord(new RecordList().add(KEY, 2, new byte[length])))
          .isEqualTo(length == 60_000 ? Outcome.SAVED : Outcome.CONFLICT);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "node"})
  void writeOfAResetKeyTransfersNoLargeStoredValue(String path) {
    gateway = selectGateway(path);
    storeOn(createLargeReading(2), a, b, c);
    for (SimulatedNode home : cluster.getNodes()) {
      Stream.concat(cluster.getAddresses().stream(), Stream.of(gateway.getAddress()))
          .map(
              address ->
                  FrameRule.dropFrames(
                      home.getAddress(), address, frame -> frame.getSize() > 60_000))
          .forEach(cluster.getNetwork()::addRule);
    }

    assertThat(writeReading(1)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(writeReading(2)).isEqualTo(Outcome.CONFLICT);
    assertThat(writeReading(3)).isEqualTo(Outcome.SAVED);
  }

  /** Each short value is a prefix of the stored one. */
  @Test
  void overlappingWritesTellADuplicateFromAPrefix() {
    storeOn(createLargeReading(2), a, b, c);
    var records = new RecordList();
    IntStream.of(1, 2, 60_000, 3).forEach(length -> records.add(KEY, 2, new byte[length]));
    records.add(KEY, 3, VALUE);

    Outcome[] outcomes = callRouter(router -> router.write(records));

    assertThat(outcomes)
        .containsExactly(
            Outcome.CONFLICT, Outcome.CONFLICT, Outcome.SAVED, Outcome.CONFLICT, Outcome.SAVED);
  }

  /** Any two homes differ. */
  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "node"})
  void writeOfAResetKeyWritesBackOnlyWholeValues(String path) {
    gateway = selectGateway(path);
    storeOn(createLargeReading(2), a);
    storeOn(createLargeReading(3), b);
    storeOn(createLargeReading(4), c);

    assertThat(writeReading(1)).isEqualTo(Outcome.SUPERSEDED);

    List<ByteBuffer> copies =
        cluster.getNodes().stream()
            .map(
                node ->
                    node.getContext()
                        .seals
                        .copyStoredRecord(new RecordList().addKey(KEY).getBuffer()))
            .toList();
    assertThat(copies).allMatch(copy -> Records.getSequence(copy, 0) > 2);
    assertThat(copies).allMatch(copy -> Records.getValueLength(copy, 0) == 60_000);
  }

  /** A coordinator of release 0.2.0 passes value limits on, and writes back what it receives. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void homeTruncatesValuesOnlyFromFeatureLevelThree(int featureLevel) {
    SimulatedCluster other = SimulatedCluster.startAtFeatureLevel(1, 3, featureLevel);
    Gateway client = other.addDirectClient();
    List<FrameRule> rules =
        other.getAddresses().stream()
            .map(
                home ->
                    FrameRule.rewriteFrames(
                        home,
                        client.getAddress(),
                        frame -> frame.getSize() > 60_000,
                        frame -> frame))
            .toList();
    rules.forEach(other.getNetwork()::addRule);
    RecordList keys = new RecordList().addKey(KEY);
    ValueLimits.setLimit(keys.getBuffer(), 0, 2);

    RecordList result =
        other.join(
            CompletableFuture.completedFuture(new RecordList().add(KEY, 1, new byte[60_000]))
                .thenComposeAsync(client.router()::write, client.thread()::execute)
                .thenCompose(_ -> client.router().read(keys)));

    assertThat(result.getValue(0)).hasSize(2);
    assertThat(rules.stream().anyMatch(FrameRule::hasMatched)).isEqualTo(featureLevel == 2);
  }

  private static RecordList createLargeReading(long sequence) {
    RecordList record = new RecordList().add(KEY, sequence, new byte[60_000]);
    Records.setGeneration(record.getBuffer(), 0, 1);
    return record;
  }

  /** Sequence 7 has timed out on one home, which the read of the delete may skip. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void deleteOfTheCurrentReadingCoversEveryReachableHome(int homeIndex) {
    writeReading(6);
    storeOn(createReading(0, 7, 1000), cluster.getNodes().get(homeIndex));

    assertThat(deleteCurrent()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(7)).isEqualTo(Outcome.SUPERSEDED);
  }

  @Test
  void deleteOfTheCurrentReadingIgnoresEarlierGenerationsAndPausedHomes() {
    storeOn(createReading(0, 9000, 1000), c);
    storeOn(createReading(1, 1, 1000), a, b);
    assertThat(deleteCurrent()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(2)).isEqualTo(Outcome.SAVED);

    c.getProcess().pause();
    assertThat(deleteCurrent()).isEqualTo(Outcome.SAVED);
    assertThat(readSequence()).isEqualTo(Records.ABSENT);
  }

  @Test
  void writeThatWaitedForAPausedNodeDoesNotUndoAReset() {
    writeReading(9000);
    a.getProcess().pause();
    gateway = a.getGateway();
    CompletableFuture<Outcome[]> oldWrite =
        startCall(router -> router.write(new RecordList().add(KEY, 9001, VALUE)));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(3000));
    gateway = b.getGateway();
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(5)).isEqualTo(Outcome.SAVED);
    a.getProcess().resume();

    assertThat(cluster.join(oldWrite)).containsExactly(Outcome.TIMEOUT);
    assertThat(readSequence()).isEqualTo(5);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(3000));
    gateway = a.getGateway();
    assertThat(writeReading(6)).isEqualTo(Outcome.SAVED);
  }

  @Test
  void writeThatWaitedDuringAShortPauseDoesNotUndoAReset() {
    writeReading(9000);
    a.getProcess().pause();
    gateway = a.getGateway();
    CompletableFuture<Outcome[]> oldWrite =
        startCall(router -> router.write(new RecordList().add(KEY, 9001, VALUE)));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(500));
    gateway = b.getGateway();
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(5)).isEqualTo(Outcome.SAVED);
    a.getProcess().resume();

    assertThat(cluster.join(oldWrite)).containsExactly(Outcome.TIMEOUT);
    assertThat(readSequence()).isEqualTo(5);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(3000));
    gateway = a.getGateway();
    assertThat(writeReading(6)).isEqualTo(Outcome.SAVED);
  }

  /** The node first reads the write's socket after a reset that follows the pause. */
  @Test
  void writeThatIsReadJustAfterAShortPauseDoesNotUndoAReset() {
    writeReading(9000);
    a.getProcess().pause();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(1500));
    a.getProcess().resume();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(30));
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    gateway = a.getGateway();
    assertThat(writeReading(9001)).isEqualTo(Outcome.TIMEOUT);

    cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(1)).isEqualTo(Outcome.SAVED);
  }

  @Test
  void shortPauseAfterAResetFailsNoWrite() {
    gateway = a.getGateway();
    writeReading(9000);
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(500));
    assertThat(writeReading(1)).isEqualTo(Outcome.SAVED);
    a.getProcess().pause();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(1400));
    a.getProcess().resume();

    assertThat(writeReading(2)).isEqualTo(Outcome.SAVED);
  }

  @Test
  void writeThatWaitedInAClientDoesNotUndoAReset() {
    writeReading(9000);
    long arrivalNanos = gateway.thread().getNanos();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(2000));
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    long startNanos = gateway.thread().getNanos();

    var outcomes = new Outcome[1];
    RecordList record = new RecordList().add(KEY, 9001, VALUE);
    callRouter(router -> router.write(record, outcomes, arrivalNanos, startNanos, null));

    assertThat(outcomes).containsExactly(Outcome.TIMEOUT);
  }

  /** The write starts 7 s after the first pause, and after a second one. */
  @Test
  void writeInTheBacklogOfAPausedNodeDoesNotUndoAReset() {
    writeReading(9000);
    a.getProcess().pause();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(3000));
    gateway = b.getGateway();
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    assertThat(writeReading(5)).isEqualTo(Outcome.SAVED);
    a.getProcess().resume();
    gateway = a.getGateway();
    long arrivalNanos = gateway.thread().getNanos();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(4000));
    a.getProcess().pause();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(3000));
    a.getProcess().resume();

    var outcomes = new Outcome[1];
    RecordList record = new RecordList().add(KEY, 9001, VALUE);
    callRouter(router -> router.writeAndFindResets(record, outcomes, arrivalNanos, null));

    assertThat(outcomes).containsExactly(Outcome.TIMEOUT);
    assertThat(readSequence()).isEqualTo(5);
  }

  @Test
  void locateEndsAtAShortDeadline() {
    long timeoutNanos = MILLISECONDS.toNanos(400);
    gateway =
        cluster.addClient(new RouterConfig(timeoutNanos, 0, 64 << 20, 8 << 20, 8 << 20, 3, 100));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(1_000));
    a.getProcess().pause();

    var locations = startCall(router -> router.locate(KEY));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(450));

    assertThat(locations).isCompletedWithValueMatching(homes -> homes.size() == 3);
  }

  @Test
  void resetRepeatsARoleRequestThatItsConnectionsLost() {
    writeReading(9);
    List<FrameRule> rules =
        cluster.getNodes().stream()
            .flatMap(node -> holds.drop(node, FrameType.GET_ROLE).stream())
            .toList();
    CompletableFuture<Outcome> reset =
        startCall(router -> router.getLifeCycle().resetKeyAsAdmin(KEY));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));

    holds.release(rules);

    assertThat(cluster.join(reset)).isEqualTo(Outcome.SAVED);
  }

  /** The role arrives just before the deadline, and a quorum only after it. */
  @Test
  void resetEndsAtItsDeadline() {
    writeReading(9);
    cluster.getNodes().forEach(node -> node.getProcess().pause());
    CompletableFuture<Outcome> reset =
        startCall(router -> router.getLifeCycle().resetKeyAsAdmin(KEY));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(4500));
    a.getProcess().resume();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(700));

    assertThat(reset).isCompletedWithValueMatching(outcome -> !outcome.isAcknowledged());
  }

  /** The first reset has timed out on A alone, and the second reads B and C. */
  @Test
  void secondResetOutranksAWriteThatMetTheMarkerOfTheFirst() {
    storeOn(new RecordList().addTombstone(KEY, 1, Records.ABSENT), a);
    c.getProcess().pause();
    assertThat(writeReading(7)).isEqualTo(Outcome.SAVED);
    a.getProcess().pause();
    c.getProcess().resume();
    assertThat(resetKey()).isEqualTo(Outcome.SAVED);
    a.getProcess().resume();
    c.kill();

    assertThat(readSequence()).isEqualTo(Records.ABSENT);
  }

  @Test
  void restoredVersionKeepsItsGenerationAndReceiveTime() {
    for (int receiveTime : new int[] {0, 1000}) {
      assertThat(restoreVersion(createReading(3, receiveTime, receiveTime)))
          .isEqualTo(Outcome.SAVED);
      assertThat(readKey().getGeneration(0)).isEqualTo(3);
      assertThat(readKey().getReceiveTime(0)).isEqualTo(receiveTime);
    }
    restoreVersion(createReading(3, 2000, getUnixSeconds() + 1000));
    assertThat(readKey().getReceiveTime(0)).isLessThanOrEqualTo(getUnixSeconds());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void restoreDoesNotUndoALaterResetOfAKeyWithNoReading(int generation) {
    resetKey();

    assertThat(restoreVersion(createReading(generation, 9, 1000))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(readSequence()).isEqualTo(Records.ABSENT);
  }

  /** As after a recovery that lost the reset, or in another cluster. */
  @Test
  void restoreDoesNotRepeatAResetOverALaterReading() {
    writeReading(500);
    RecordList marker = new RecordList().addTombstone(KEY, 1, Records.ABSENT);
    Records.setRestoredReceiveTime(marker.getBuffer(), 0, 1000);

    assertThat(restoreVersion(createReading(1, 100, 1000))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(restoreVersion(marker)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(readSequence()).isEqualTo(500);

    assertThat(restoreVersion(createReading(1, 600, 1000))).isEqualTo(Outcome.SAVED);
    assertThat(readSequence()).isEqualTo(600);
    assertThat(readKey().getGeneration(0)).isZero();
  }

  /** An export of release 0.2.0 has no reset times, so the import substitutes very early ones. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreRecordsTheResetsThatPrecedeALiveReading(boolean hasResetTimes) {
    writeReading(6);
    long receiveTime = readKey().getReceiveTime(0);
    var rows = new RecordList();
    for (int generation = 0; generation < 3; generation++) {
      rows.copyRecord(
          generation,
          createReading(generation, generation == 2 ? 5 : 9000, 100_000 + 10 * generation),
          0);
    }
    rows.copyRecord(3, createReading(2, 8, 200_000), 0);
    IntToLongFunction resetTimes =
        index ->
            (hasResetTimes && index > 0 ? 99_999_500 : 0) + 10_000L * rows.getGeneration(index);
    RecordList batch = rows.copyWithResetTimes(new int[] {0, 1, 2}, resetTimes);
    // A reset without a time may have been cancelled.
    Outcome higherRowOutcome = hasResetTimes ? Outcome.SUPERSEDED : Outcome.CONFLICT;

    for (int attempt = 0; attempt < 2; attempt++) {
      Outcome[] outcomes = callRouter(router -> router.getLifeCycle().restoreVersions(batch));
      assertThat(outcomes).containsExactly(higherRowOutcome, higherRowOutcome, Outcome.SUPERSEDED);
      assertThat(readSequence()).isEqualTo(6);
      assertThat(readKey().getReceiveTime(0)).isEqualTo(receiveTime);
    }
    assertThat(restoreVersion(rows.copyWithResetTimes(new int[] {3}, resetTimes)))
        .isEqualTo(Outcome.SAVED);
    assertThat(writeReading(9)).isEqualTo(Outcome.SAVED);
  }

  @Test
  void restoreKeepsAResetTimeUnlessItIsInTheFuture() {
    restoreVersion(createReading(1, 5, 1000).copyWithResetTimes(index -> 999_123));
    assertThat(readKey().getResetMillis(0)).isEqualTo(999_123);

    restoreVersion(createReading(2, 5, 2000).copyWithResetTimes(index -> Long.MAX_VALUE));
    assertThat(readKey().getResetMillis(0) / 1000).isBetween(2000L, getUnixSeconds());
  }

  @Test
  void restoreDoesNotUndoALaterResetWithTheSameGeneration() {
    resetKey();
    writeReading(3);

    assertThat(restoreVersion(createReading(1, 9000, 1000))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(readSequence()).isEqualTo(3);
  }

  /** A and B store the marker, and only B is left for the reading. */
  @Test
  void restoreIsNotRefusedAfterItsResetMarkerWasStored() {
    c.kill();
    b.getDisk().setHung(true);
    CompletableFuture<Outcome[]> restore =
        startCall(router -> router.getLifeCycle().restoreVersions(createReading(1, 5, 1000)));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));
    a.kill();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));
    b.getDisk().setHung(false);

    assertThat(cluster.join(restore)).containsExactly(Outcome.TIMEOUT);
    assertThat(restoreVersion(createReading(2, 5, 1000))).isEqualTo(Outcome.UNAVAILABLE);
  }

  @Test
  void keyWhoseOldReadingIsOnOneHomeOnlyIsNotSilent() {
    storeOn(createReading(0, 1, 1000), a);
    storeOn(createReading(0, 2, getUnixSeconds()), b, c);
    c.kill();

    assertThat(listSilent(60)).isEmpty();
  }

  /** The listing has the answer of A, and the read those of B and C. */
  @Test
  void scanOfVersionsOmitsAKeyThatItsReadDoesNotFind() {
    storeOn(createReading(0, 1, 1000), a);
    holds.drop(c, FrameType.LIST_VERSIONS);
    holds.drop(a, FrameType.READ_RECORDS);

    assertThat(
            callRouter(router -> router.scanVersions(0, PartitionRange.ALL, 10)).records().size())
        .isZero();
  }

  @Test
  void earliestReceiveTimeCounts() {
    for (List<SimulatedNode> homes : List.of(List.of(a, b), List.of(b, a))) {
      long sequence = cluster.getNodes().indexOf(homes.getFirst());
      c.kill();
      storeOn(createReading(0, sequence, 1000), homes.getFirst());
      storeOn(createReading(0, sequence, 2000), homes.getLast());

      assertThat(readKey().getReceiveTime(0)).isEqualTo(1000);
      assertThat(listSilent((int) getUnixSeconds() - 1500)).containsExactly(sequence);
    }
  }

  /** C has missed the first value, and has stored the second as new. */
  @ParameterizedTest
  @ValueSource(bytes = {2, 3, 4, 5})
  void keyWhoseSequenceGotASecondValueStaysSilent(byte secondValue) {
    storeOn(createReading(0, 1, 1000), a, b);
    RecordList conflicting = new RecordList().add(KEY, 1, new byte[] {secondValue});
    Records.setRestoredReceiveTime(conflicting.getBuffer(), 0, getUnixSeconds());
    storeOn(conflicting, c);
    b.kill();

    assertThat(listSilent(60)).containsExactly(1L);
  }

  /** The reading is on A and B, and a delete has timed out on A alone. */
  @Test
  void keyThatAListingOmitsAsDeletedStaysDeleted() {
    storeOn(createReading(0, 1, 1000), a, b);
    RecordList tombstone = new RecordList().addDeletion(KEY, 1);
    Records.setRestoredReceiveTime(tombstone.getBuffer(), 0, getUnixSeconds());
    storeOn(tombstone, a);
    b.getProcess().pause();
    assertThat(listSilent(60)).isEmpty();
    a.kill();
    b.getProcess().resume();

    assertThat(listSilent(60)).isEmpty();
  }

  @Test
  void listingWaitsUntilItsVersionsAreDurable() {
    cluster.getNodes().forEach(node -> node.getDisk().setHung(true));
    storeOn(createReading(0, 1, 1000), a, b, c);
    CompletableFuture<Map<String, Long>> listing =
        startCall(router -> new RouterTarget(router).listSilent(0, "*"));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));
    assertThat(listing).isNotDone();

    cluster.getNodes().forEach(node -> node.getDisk().setHung(false));
    assertThat(cluster.join(listing).values()).containsExactly(1L);
  }

  /** One hash tag makes a partition larger than a step of the homes' listing. */
  @ParameterizedTest
  @ValueSource(ints = {70, 10_000})
  void pagesListEachSilentKeyOnce(int pageCount) {
    List<String> expectedKeys = new ArrayList<>();
    for (int start = 0; start < 20_000; start += 1000) {
      var records = new RecordList();
      for (int index = start; index < start + 1000; index++) {
        String key = Meters.UNTRACKED_KEY_PREFIX + (index % 4 == 0 ? "" : "{tag}") + index;
        records.add(key.getBytes(UTF_8), index, VALUE);
        Records.setRestoredReceiveTime(
            records.getBuffer(),
            records.getOffset(index - start),
            index % 3 == 0 ? 1000 : getUnixSeconds());
        if (index % 3 == 0 && index % 10 != 7) {
          expectedKeys.add(key);
        }
      }
      storeOn(records, a, b, c);
    }

    var filter = new SilenceFilter(60, "*[^7]".getBytes(UTF_8));
    List<String> keys = new ArrayList<>();
    long cursor = 0;
    do {
      long from = cursor;
      ScanPage page =
          callRouter(
              router ->
                  router.getLifeCycle().scanSilent(from, PartitionRange.ALL, pageCount, filter));
      assertThat(page.records().size()).isLessThanOrEqualTo(pageCount);
      IntStream.range(0, page.records().size())
          .forEach(index -> keys.add(new String(page.records().getKey(index), UTF_8)));
      cursor = page.cursor();
    } while (cursor != 0);

    assertThat(keys.stream().sorted().toList()).isEqualTo(expectedKeys.stream().sorted().toList());
  }

  private static RecordList createReading(int generation, long sequence, long receiveTime) {
    RecordList record = new RecordList().add(KEY, sequence, VALUE);
    Records.setGeneration(record.getBuffer(), 0, generation);
    Records.setRestoredReceiveTime(record.getBuffer(), 0, receiveTime);
    return record;
  }

  /** Stores the records as repair would. */
  private void storeOn(RecordList records, SimulatedNode... nodes) {
    var batch = new RecordBatch();
    batch.wrapPrefix(records.getBuffer(), 0, records.getByteCount(), 0);
    for (SimulatedNode node : nodes) {
      node.getNode().getStore().write(batch, false, new WriteResult[records.size()]);
      node.getGateway().thread().execute(node.getContext().committer::requestCommit);
    }
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(50));
  }

  private long getUnixSeconds() {
    return cluster.getSimulation().getUnixMillis() / 1000;
  }

  private Outcome writeReading(long sequence) {
    return writeRecord(new RecordList().add(KEY, sequence, VALUE));
  }

  private Outcome writeRecord(RecordList record) {
    return callRouter(router -> router.write(record))[0];
  }

  private Outcome restoreVersion(RecordList version) {
    return callRouter(router -> router.getLifeCycle().restoreVersions(version))[0];
  }

  private Outcome deleteCurrent() {
    return callRouter(router -> router.getLifeCycle().deleteCurrent(KEY));
  }

  private Gateway selectGateway(String path) {
    return switch (path) {
      case "forwarded" -> cluster.addForwardingClient();
      case "node" -> a.getGateway();
      default -> gateway;
    };
  }

  private Outcome deleteInGeneration(KeyVersion deletion) {
    return callRouter(router -> router.getLifeCycle().deleteInGeneration(KEY, deletion));
  }

  private Outcome resetKey() {
    return callRouter(router -> router.getLifeCycle().resetKey(KEY));
  }

  private Outcome resetVersion(KeyVersion expected) {
    return callRouter(router -> router.getLifeCycle().resetKey(KEY, expected));
  }

  private RecordList readKey() {
    return callRouter(router -> router.read(new RecordList().addKey(KEY)));
  }

  private long readSequence() {
    return readKey().getSequence(0);
  }

  private Collection<Long> listSilent(int seconds) {
    return callRouter(router -> new RouterTarget(router).listSilent(seconds, "*")).values();
  }

  private <T> T callRouter(Function<Router, CompletableFuture<T>> request) {
    return cluster.join(startCall(request));
  }

  private <T> CompletableFuture<T> startCall(Function<Router, CompletableFuture<T>> request) {
    return CompletableFuture.completedFuture(gateway.router())
        .thenComposeAsync(request, gateway.thread()::execute);
  }
}
