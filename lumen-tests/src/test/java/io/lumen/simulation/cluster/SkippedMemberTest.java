package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Versions;
import io.lumen.simulation.FrameRule;
import io.lumen.storage.StorageConfig;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A member has sequence 9000 of keys of other homes, in its table or only in its log. After a
 * recovery, those keys are saved with sequence 500, which no later restart, eviction or recovery
 * may replace. From feature level 4 on, that write names a higher generation.
 */
class SkippedMemberTest extends RecoveryFixture {
  private static final long SWAP_GENERATION = 1000;

  private List<byte[]> keys;
  private SimulatedNode member;

  @ParameterizedTest(name = "level={0}, adoptsRecovery={1}, isCopy={2}")
  @CsvSource({
    "3,true,false",
    "3,false,false",
    "3,false,true",
    "4,true,false",
    "4,false,false",
    "4,false,true"
  })
  void secondRecoveryReplacesNoLaterWrite(int level, boolean adoptsRecovery, boolean isCopy) {
    RecordList expected = saveAfterRecoveryWithoutMember(level, adoptsRecovery);

    eraseTwoHomes();
    restoreDirectory(member.getDisk(), member.getDisk().takeSnapshot(), isCopy);
    member.start();
    runRecovery();
    runForSeconds(60);

    assertHomesHold(expected);
  }

  @ParameterizedTest(name = "level={0}")
  @ValueSource(ints = {3, 4})
  void copyThatStartsDuringTheEvictionOfItsOriginReplacesNoLaterWrite(int level) {
    RecordList expected = saveAfterRecoveryWithoutMember(level, false);
    List<FrameRule> rules =
        listHomes(keys.getFirst()).stream().flatMap(home -> stallCopies(home).stream()).toList();
    assertWithinSeconds(400, () -> !getRing().isStable());

    member.getDisk().restoreAsCopy(member.getDisk().takeSnapshot());
    member.start();
    runForSeconds(10);
    assertThat(getRing().isStable()).isFalse();
    if (level < Versions.GENERATION_LEVEL) {
      assertThat(member.getStopReason()).contains("has suspect records");
      member.kill();
      member.startDiscardingSuspectRecords();
    }
    new FrameHolds(cluster).release(rules);

    assertWithinSeconds(60, () -> getRing().findMember(member.getDiskId()) != null);
    cluster.waitUntilStable();
    assertHomesHold(expected);
  }

  /** The member has dropped the keys after a join, and the recovery makes it their home again. */
  @ParameterizedTest(name = "level={0}")
  @ValueSource(ints = {3, 4})
  void restartAfterARecoveryDoesNotUndoADrop(int level) {
    startClusterAtLevel(3, level);
    member = getNode(0);
    // With larger segments, the few writes do not cause cleaning.
    restartNodesWith(new StorageConfig(64 << 20, 4096, false, 64 << 10, 2 << 20, 2 << 20, false));
    saveRecords(createRecords(KEYS, 9000, "earlier"));
    SimulatedNode joiner = cluster.addNode(member.getRack());
    joiner.start();
    assertWithinSeconds(30, () -> member.getContext().store.getRecordCount() < KEYS.size());
    keys = KEYS.stream().filter(key -> listHomes(key).contains(joiner)).toList();
    listHomes(keys.getFirst()).forEach(this::eraseAndRestart);
    joiner.retire();
    runRecovery();
    assertThat(listHomes(keys.getFirst())).contains(member);
    RecordList expected = createRecords(keys, 500, "later");
    saveRecords(expected);

    member.kill();
    member.start();
    runForSeconds(60);

    assertHomesHold(expected);
  }

  /** Returns the saved records, and leaves {@code member} stopped. */
  private RecordList saveAfterRecoveryWithoutMember(int level, boolean adoptsRecovery) {
    startClusterAtLevel(6, level);
    keys = listKeysOfFirstSet();
    member = findNonHome(keys.getFirst());
    storeRecords(member, createRecords(keys, 9000, "skipped"));
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules = holds.drop(member, FrameType.FETCH_RECORDS);
    if (!adoptsRecovery) {
      member.kill();
    }
    eraseTwoHomes();
    runForSeconds(20);
    cluster.getOperator().recover();
    if (adoptsRecovery) {
      waitUntilJoint();
      runForSeconds(3);
      member.kill();
    }
    assertWithinSeconds(60, cluster.getOperator()::isIdle);
    holds.release(rules);
    runForSeconds(3);
    client = listHomes(keys.getFirst()).getLast().getGateway();
    long generation = level < Versions.GENERATION_LEVEL ? 0 : SWAP_GENERATION;
    var records = new RecordList();
    keys.forEach(key -> records.add(key, generation, 500, "later".getBytes(UTF_8)));
    saveRecords(records);
    runForSeconds(1);
    assertHomesHold(records);
    return records;
  }

  private void eraseTwoHomes() {
    listHomes(keys.getFirst()).subList(0, 2).forEach(this::eraseAndRestart);
  }
}
