package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.simulation.FrameRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sequence is written again while a home lacks its first value. */
class RepeatedSequenceTest extends RawRecordFixture {
  private static final int KEY_COUNT = 40;
  private static final long SEQUENCE = 7;

  private final List<byte[]> keys =
      IntStream.range(0, KEY_COUNT).mapToObj(index -> ("#" + index).getBytes(UTF_8)).toList();

  /** The second write restores an earlier receive time, as a home with a slow clock would stamp. */
  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "1, false", "3, false"})
  void conflictDuringAJoinNeverReplacesTheSavedValue(int joinerCount, boolean restartsJoiners) {
    startCluster(3);
    saveRecords(createRecords(keys, SEQUENCE, "first"));
    List<FrameRule> rules = beginJoinWithoutCopy(joinerCount);
    RecordList conflicts = createRecords(keys, SEQUENCE, "second");
    for (int index = 0; index < KEY_COUNT; index++) {
      Records.setRestoredReceiveTime(conflicts.getBuffer(), conflicts.getOffset(index), 1);
    }

    assertThat(writeRecords(conflicts)).containsOnly(Outcome.CONFLICT);

    runForSeconds(1);
    for (SimulatedNode joiner : cluster.getNodes().subList(3, cluster.getNodes().size())) {
      assertThat(keys)
          .flatMap(key -> listValues(inspectRecord(joiner, key)))
          .as("value on %s before its copy", joiner)
          .noneMatch(value -> value.startsWith("second"));
    }
    finishJoin(rules, restartsJoiners);
    assertHomesHold(createRecords(keys, SEQUENCE, "first"));
  }

  @Test
  void otherRecordsOfABatchWithConflictsReachTheNewHomes() {
    startCluster(3);
    List<byte[]> storedKeys = keys.subList(0, KEY_COUNT / 2);
    saveRecords(createRecords(storedKeys, SEQUENCE, "first"));
    List<FrameRule> rules = beginJoinWithoutCopy(3);

    List<Outcome> outcomes = writeRecords(createRecords(keys, SEQUENCE, "second"));

    assertThat(outcomes.subList(0, KEY_COUNT / 2)).containsOnly(Outcome.CONFLICT);
    assertThat(outcomes.subList(KEY_COUNT / 2, KEY_COUNT)).containsOnly(Outcome.SAVED);
    runForSeconds(1);
    assertHomesHold(createRecords(keys.subList(KEY_COUNT / 2, KEY_COUNT), SEQUENCE, "second"));
    finishJoin(rules, true);
    assertHomesHold(createRecords(storedKeys, SEQUENCE, "first"));
  }

  @Test
  void duplicateDuringAJoinKeepsTheReceiveTime() {
    startCluster(3);
    saveRecords(createRecords(keys, SEQUENCE, "first"));
    long savedSeconds = getUnixSeconds();
    runForSeconds(5);
    List<FrameRule> rules = beginJoinWithoutCopy(3);

    saveRecords(createRecords(keys, SEQUENCE, "first"));

    finishJoin(rules, true);
    restartAllNodes();
    assertThat(listReceiveTimes()).hasSize(3 * KEY_COUNT).allMatch(time -> time <= savedSeconds);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void replacedDiskTakesTheEarlierReceiveTimeOfItsSources(int lateIndex) {
    startCluster(3);
    client = cluster.addDirectClient();
    readRecords(keys);
    getNode(lateIndex).getProcess().pause();
    saveRecords(createRecords(keys, SEQUENCE, "first"));
    long savedSeconds = getUnixSeconds();
    runForSeconds(2);
    getNode(lateIndex).getProcess().resume();
    saveRecords(createRecords(keys, SEQUENCE, "first"));
    assertThat(listReceiveTimes()).anyMatch(time -> time > savedSeconds);

    eraseAndRestart(getNode(0));
    waitUntilJoint();
    cluster.waitUntilStable();

    assertThat(keys)
        .allMatch(key -> inspectRecord(getNode(0), key).getReceiveTime(0) <= savedSeconds);
  }

  /** One home misses the first value, and so stores the second. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierValueWinsInRepairAndReadsAndAfterARestart(boolean isRead) {
    startCluster(3);
    SimulatedNode outdated = getNode(2);
    List<FrameRule> rules = new FrameHolds(cluster).drop(outdated, FrameType.GET_DIGESTS);
    RecordList expected = createRecords(keys, SEQUENCE, "first");
    storeRecords(getNode(0), expected);
    storeRecords(getNode(1), expected);
    runForSeconds(2);
    // Its vote comes last, because a split quorum can start a read that replaces its value.
    Gateway reader = client;
    client = cluster.addDirectClient();
    runForSeconds(1);
    List<FrameRule> copyRules = new FrameHolds(cluster).holdInbound(outdated, FrameType.REPLICATE);
    copyRules.add(
        cluster
            .getNetwork()
            .addRule(
                FrameRule.holdFrames(
                    client.getAddress(),
                    outdated.getAddress(),
                    it -> it.type() == FrameType.REPLICATE || it.type() == FrameType.WRITE)));
    assertThat(writeRecords(createRecords(keys, SEQUENCE, "second")))
        .containsOnly(Outcome.CONFLICT);
    copyRules.forEach(cluster.getNetwork()::removeRule);
    client = reader;
    runForSeconds(1);
    assertThat(inspectRecord(outdated, keys.getFirst()).getValue(0))
        .asString()
        .startsWith("second");

    if (isRead) {
      getNode(0).kill();
      assertReadsFailWithConflict(keys);
      getNode(0).start();
      cluster.waitUntilStable();
      assertThat(listValues(readRecords(keys))).isEqualTo(listValues(expected));
    }
    new FrameHolds(cluster).release(rules);
    runForSeconds(60);

    assertHomesHold(expected);
    cluster.getNodes().forEach(SimulatedNode::kill);
    outdated.start();
    assertNodeHolds(outdated, expected);
  }

  private List<FrameRule> beginJoinWithoutCopy(int joinerCount) {
    List<FrameRule> rules = new ArrayList<>();
    List<SimulatedNode> joiners =
        IntStream.range(0, joinerCount)
            .mapToObj(index -> cluster.addNode(getNode(index).getRack()))
            .toList();
    for (SimulatedNode joiner : joiners) {
      rules.addAll(new FrameHolds(cluster).drop(joiner, FrameType.FETCH_RECORDS));
      joiner.start();
    }
    waitUntilJoint();
    runForSeconds(1);
    assertThat(getRing().getMembers()).hasSize(3 + joinerCount);
    // A router learns the ring and connects to the new homes at its first write.
    List<byte[]> otherKeys = keys.stream().map(key -> Arrays.copyOf(key, 8)).toList();
    saveRecords(createRecords(otherKeys, SEQUENCE, "other"));
    return rules;
  }

  /** A restart of the joiners, or else a timeout, ends the fetches whose frames were dropped. */
  private void finishJoin(List<FrameRule> rules, boolean restartsJoiners) {
    runForSeconds(1);
    new FrameHolds(cluster).release(rules);
    if (restartsJoiners) {
      for (SimulatedNode joiner : cluster.getNodes().subList(3, cluster.getNodes().size())) {
        joiner.kill();
        joiner.start();
      }
    }
    cluster.waitUntilStable();
    runForSeconds(60);
  }

  private void restartAllNodes() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilStable();
  }

  private List<Long> listReceiveTimes() {
    return keys.stream()
        .flatMap(key -> listHomes(key).stream().map(it -> inspectRecord(it, key).getReceiveTime(0)))
        .toList();
  }

  private long getUnixSeconds() {
    return cluster.getSimulation().getUnixMillis() / 1000;
  }
}
