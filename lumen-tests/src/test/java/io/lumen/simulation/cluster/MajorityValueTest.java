package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.routing.ReadResult;
import io.lumen.simulation.FrameRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of two values for one version, the one that two homes hold wins, although it arrived later. */
class MajorityValueTest extends RawRecordFixture {
  private static final long SEQUENCE = 7;

  private final List<byte[]> keys = createKeys("#conflict-");
  private final RecordList saved = createRecords(keys, SEQUENCE, "saved");
  private final RecordList earlier = createRecords(keys, SEQUENCE, "earlier");

  private static List<byte[]> createKeys(String prefix) {
    return IntStream.range(0, 40).mapToObj(index -> (prefix + index).getBytes(UTF_8)).toList();
  }

  @BeforeEach
  void startThreeNodes() {
    startCluster(3);
  }

  @ParameterizedTest(name = "isRead={0}")
  @ValueSource(booleans = {false, true})
  void secondCoordinatorReachesTheThirdHomeFirst(boolean isRead) {
    client = cluster.addDirectClient();
    List<FrameRule> rules = holdCopiesOfClient(getNode(0), getNode(1));
    CompletableFuture<Outcome[]> rejectedWrite = startWrite(earlier);
    runForSeconds(1);
    assertNodeHolds(getNode(2), earlier);
    client = getNode(0).getGateway();
    FrameRule thirdVote = holdCopiesOfClient(getNode(2)).getFirst();

    assertThat(writeRecords(saved)).containsOnly(Outcome.SAVED);
    cluster.getNetwork().removeRule(thirdVote);
    new FrameHolds(cluster).release(rules);

    assertThat(cluster.join(rejectedWrite)).containsOnly(Outcome.CONFLICT);
    if (isRead) {
      client = getNode(2).getGateway();
      assertThat(listValues(readRecords(keys))).isEqualTo(listValues(saved));
    }
    runForSeconds(isRead ? 1 : 40);
    assertHomesHold(saved);
    cluster.getNodes().forEach(SimulatedNode::kill);
    getNode(2).start();
    assertNodeHolds(getNode(2), saved);
  }

  @Test
  void readMakesAThirdHomeWithoutTheVersionDecide() {
    storeConflict(getNode(1));
    client = getNode(2).getGateway();

    List<String> values = listValues(readRecords(keys));

    runForSeconds(40);
    assertThat(values).isEqualTo(listValues(earlier));
    assertHomesHold(earlier);
  }

  /** Each write-back meets the other value, so the read must not return its own. */
  @Test
  void writeBackLosesToCopiesInFlight() {
    storeRecords(getNode(2), earlier);
    client = getNode(2).getGateway();
    List<FrameRule> rules = new FrameHolds(cluster).holdInbound(getNode(0), FrameType.WRITE_BACK);
    rules.addAll(new FrameHolds(cluster).holdInbound(getNode(1), FrameType.WRITE_BACK));
    CompletableFuture<ReadResult> read = startRead(keys);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));
    storeRecords(getNode(0), saved);
    storeRecords(getNode(1), saved);

    new FrameHolds(cluster).release(rules);

    assertThat(rules).anyMatch(FrameRule::hasMatched);
    assertThat(listValues(cluster.join(read).getRecordsOrThrow())).isEqualTo(listValues(saved));
  }

  /**
   * The saved value and a higher version reach two homes between a read's votes and its write-back.
   */
  @Test
  void supersededWriteBackReturnsNoLosingValue() {
    storeRecords(getNode(2), earlier);
    client = getNode(2).getGateway();
    List<FrameRule> rules = new FrameHolds(cluster).holdInbound(getNode(0), FrameType.WRITE_BACK);
    rules.addAll(new FrameHolds(cluster).holdInbound(getNode(1), FrameType.WRITE_BACK));
    CompletableFuture<ReadResult> read = startRead(keys);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));
    RecordList higher = createRecords(keys, SEQUENCE + 1, "higher");
    for (RecordList records : List.of(saved, higher)) {
      storeRecords(getNode(0), records);
      storeRecords(getNode(1), records);
    }

    new FrameHolds(cluster).release(rules);

    assertThat(rules).anyMatch(FrameRule::hasMatched);
    assertThat(listValues(cluster.join(read).getRecordsOrThrow())).isEqualTo(listValues(higher));
  }

  /** The first voter has a higher version by then, but has held the value. */
  @Test
  void supersededWriteBackThatOneHomeAcceptsNeedsNoSecondRead() {
    getNode(0).kill();
    storeRecords(getNode(2), saved);
    client = getNode(1).getGateway();
    List<FrameRule> rules = new FrameHolds(cluster).holdInbound(getNode(2), FrameType.WRITE_BACK);
    CompletableFuture<ReadResult> read = startRead(keys);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));
    storeRecords(getNode(2), createRecords(keys, SEQUENCE + 1, "higher"));

    new FrameHolds(cluster).release(rules);

    assertThat(rules).anyMatch(FrameRule::hasMatched);
    assertThat(listValues(cluster.join(read).getRecordsOrThrow())).isEqualTo(listValues(saved));
  }

  /** Only one home has the version, and its write-back arrives after a reset that never saw it. */
  @Test
  void readReturnsNoVersionThatAResetOvertook() {
    storeRecords(getNode(2), earlier);
    client = getNode(2).getGateway();
    List<FrameRule> rules = new FrameHolds(cluster).holdInbound(getNode(0), FrameType.WRITE_BACK);
    rules.addAll(new FrameHolds(cluster).holdInbound(getNode(1), FrameType.WRITE_BACK));
    CompletableFuture<ReadResult> read = startRead(keys.subList(0, 1));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(20));
    RecordList reset = new RecordList().addReset(keys.getFirst(), 32);
    storeRecords(getNode(0), reset);
    storeRecords(getNode(1), reset);

    new FrameHolds(cluster).release(rules);

    assertThat(rules).anyMatch(FrameRule::hasMatched);
    assertThat(cluster.join(read).getVersion(0)).hasToString("32:none");
  }

  @Test
  void earliestOfThreeValuesWins() {
    storeConflict(getNode(1));
    storeRecords(getNode(0), createRecords(keys, SEQUENCE, "third"));

    runForSeconds(40);

    assertHomesHold(earlier);
  }

  /** The paused home keeps sending heartbeats, as with a stalled event loop. */
  @ParameterizedTest
  @ValueSource(strings = {"node", "direct", "forwarded"})
  void silentThirdHomeDelaysOnlyKeysWithAConflict(String path) {
    List<byte[]> equalKeys = createKeys("#equal-");
    List<byte[]> partialKeys = createKeys("#partial-");
    saveRecords(createRecords(equalKeys, SEQUENCE, "other"));
    storeRecords(getNode(1), createRecords(partialKeys, SEQUENCE, "other"));
    storeConflict(getNode(0), getNode(1));
    client =
        switch (path) {
          case "node" -> getNode(2).getGateway();
          case "direct" -> cluster.addDirectClient();
          default -> cluster.addForwardingClient();
        };
    List<FrameRule> rules =
        cluster.getAddresses().stream()
            .map(it -> FrameRule.holdFrames(it, getNode(0).getAddress(), _ -> true))
            .map(cluster.getNetwork()::addRule)
            .toList();
    List<byte[]> otherKeys = Stream.concat(equalKeys.stream(), partialKeys.stream()).toList();

    CompletableFuture<ReadResult> conflictRead = startRead(keys);
    RecordList others = readRecords(otherKeys);

    assertThat(listValues(others)).isEqualTo(listValues(createRecords(otherKeys, 0, "other")));
    assertThat(conflictRead).isNotDone();
    assertThat(cluster.join(conflictRead).failures()).hasSize(keys.size());
    runForSeconds(30);
    assertNodeHolds(getNode(1), saved);
    new FrameHolds(cluster).release(rules);
    runForSeconds(40);
    assertHomesHold(saved);
  }

  @Test
  void readFailsOnlyWhileTheThirdHomeIsPaused() {
    storeConflict(getNode(0), getNode(1));
    client = getNode(2).getGateway();
    getNode(0).getProcess().pause();
    CompletableFuture<ReadResult> read = startRead(keys);
    runForSeconds(3);

    assertThat(read.getNow(null).failures().values())
        .hasSize(keys.size())
        .allMatch(it -> it.getOutcome() == Outcome.CONFLICT);
    getNode(0).getProcess().resume();
    runForSeconds(1);
    assertThat(listValues(readRecords(keys))).isEqualTo(listValues(saved));
  }

  /** In a rolling restart, the next home stops as soon as the previous one votes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void catchUpEndsWithTheSavedValue(int nodeIndex) {
    storeConflict(getNode(0), getNode(1));
    getNode(nodeIndex).kill();
    getNode(nodeIndex).start();

    assertWithinSeconds(5, getNode(nodeIndex)::isVoting);

    assertNodeHolds(getNode(nodeIndex), saved);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void copyOfARingChangeTakesTheSavedValue(int minorityIndex) {
    List<FrameRule> rules = new ArrayList<>();
    cluster
        .getNodes()
        .forEach(it -> rules.addAll(new FrameHolds(cluster).drop(it, FrameType.GET_DIGESTS)));
    storeRecords(getNode(minorityIndex), earlier);
    runForSeconds(2);
    cluster.getNodes().forEach(node -> storeRecords(node, saved));

    List.of(getNode(0), getNode(2)).forEach(node -> cluster.addNode(node.getRack()).start());
    waitUntilJoint();
    cluster.waitUntilStable();
    new FrameHolds(cluster).release(rules);
    runForSeconds(60);

    assertHomesHold(saved);
  }

  /** The joiner copies from one home of each value, and cannot ask the third. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void copyWaitsForASilentHomeThatIsNotDown(int minorityIndex) {
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules = new ArrayList<>();
    cluster.getNodes().forEach(it -> rules.addAll(holds.drop(it, FrameType.GET_DIGESTS)));
    storeRecords(getNode(minorityIndex), earlier);
    runForSeconds(2);
    cluster.getNodes().forEach(node -> storeRecords(node, saved));
    SimulatedNode joiner = cluster.addNode(getNode(0).getRack());
    joiner.start();
    cluster.getNetwork().partition(List.of(joiner.getAddress()), List.of(getNode(1).getAddress()));

    waitUntilJoint();
    runForSeconds(10);
    cluster.getNetwork().heal();
    cluster.waitUntilStable();
    holds.release(rules);
    runForSeconds(60);

    assertThat(cluster.isVotingInLatestRing(joiner)).isTrue();
    assertHomesHold(saved);
  }

  /** As with a full disk, the source of the second value takes no other one. */
  @Test
  void replacementEndsAlthoughASourceKeepsTheLosingValue() {
    var holds = new FrameHolds(cluster);
    cluster.getNodes().forEach(it -> holds.drop(it, FrameType.GET_DIGESTS));
    saveRecords(createRecords(keys, 1, "older"));
    storeRecords(getNode(1), saved);
    runForSeconds(2);
    storeRecords(getNode(2), createRecords(keys, SEQUENCE, "later"));
    for (SimulatedNode sender : cluster.getNodes()) {
      cluster
          .getNetwork()
          .addRule(
              FrameRule.rewriteFrames(
                  sender.getAddress(),
                  getNode(2).getAddress(),
                  it -> it.type() == FrameType.REPLACE_VALUES,
                  MajorityValueTest::convertToWriteBack));
    }

    eraseAndRestart(getNode(0));

    assertWithinSeconds(30, () -> cluster.isVotingInLatestRing(getNode(0)));
    assertThat(keys).allMatch(key -> inspectRecord(getNode(0), key).isConflict(0));
    assertNodeHolds(getNode(1), saved);
  }

  private static Frame convertToWriteBack(Frame frame) {
    return new Frame(
        FrameType.WRITE_BACK,
        frame.status(),
        frame.requestId(),
        frame.epoch(),
        frame.requiredEpoch(),
        frame.durableCommit(),
        frame.body());
  }

  @Test
  void oldHomesKeepTheSavedValueInAJointEpoch() {
    SimulatedNode joiner = cluster.addNode(getNode(0).getRack());
    new FrameHolds(cluster).drop(joiner, FrameType.FETCH_RECORDS);
    joiner.start();
    waitUntilJoint();
    runForSeconds(1);
    List<byte[]> movingKeys = keys.stream().filter(it -> listHomes(it).contains(joiner)).toList();
    RecordList expected = createRecords(movingKeys, SEQUENCE, "saved");
    storeRecords(getNode(2), createRecords(movingKeys, SEQUENCE, "earlier"));
    runForSeconds(2);
    storeRecords(getNode(0), expected);
    storeRecords(getNode(1), expected);
    client = getNode(2).getGateway();

    assertThat(listValues(readRecords(movingKeys))).isNotEmpty().isEqualTo(listValues(expected));

    runForSeconds(1);
    assertThat(getRing().isStable()).isFalse();
    assertHomesHold(expected);
  }

  @ParameterizedTest(name = "isRead={0}")
  @ValueSource(booleans = {false, true})
  void winningValuesExceedOneReply(boolean isRead) {
    var large = new RecordList();
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    Arrays.fill(value, (byte) 'v');
    keys.forEach(key -> large.add(key, SEQUENCE, value));
    storeRecords(getNode(2), earlier);
    runForSeconds(2);
    for (int index = 0; index < large.size(); index++) {
      storeRecords(getNode(0), large.copyRecords(new int[] {index}));
      storeRecords(getNode(1), large.copyRecords(new int[] {index}));
    }

    if (isRead) {
      client = getNode(2).getGateway();
      assertThat(listValues(readRecords(keys))).isEqualTo(listValues(large));
    }
    runForSeconds(isRead ? 1 : 40);

    assertHomesHold(large);
  }

  /** Stores {@link #earlier} on the last node, and then {@link #saved} on {@code homes}. */
  private void storeConflict(SimulatedNode... homes) {
    storeRecords(getNode(2), earlier);
    runForSeconds(2);
    List.of(homes).forEach(home -> storeRecords(home, saved));
  }

  private List<FrameRule> holdCopiesOfClient(SimulatedNode... homes) {
    return new FrameHolds(cluster)
        .hold(
            List.of(client.getAddress()),
            Stream.of(homes).map(SimulatedNode::getAddress).toList(),
            FrameType.REPLICATE);
  }

  private CompletableFuture<ReadResult> startRead(List<byte[]> readKeys) {
    var list = new RecordList();
    readKeys.forEach(list::addKey);
    return CompletableFuture.completedFuture(list)
        .thenComposeAsync(client.router()::readEach, client.thread()::execute);
  }
}
