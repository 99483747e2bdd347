package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lumen.client.ChangePage;
import io.lumen.client.LumenException;
import io.lumen.client.RecoveredException;
import io.lumen.feed.ChangeFeed;
import io.lumen.feed.FeedFilter;
import io.lumen.protocol.FrameType;
import io.lumen.ring.PartitionRange;
import io.lumen.simulation.FrameRule;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripted executions of the change feed. Unless a test says so, only requests change a home. */
class ChangeFeedTest extends RecoveryFixture {
  private static final FeedFilter ALL_KEYS = FeedFilter.create(PartitionRange.ALL, null);
  private static final List<byte[]> FIRST_KEY = KEYS.subList(0, 1);

  private String cursor = ChangePage.FIRST_CURSOR;

  private void startWithoutRepair() {
    startCluster(3);
    var holds = new FrameHolds(cluster);
    cluster
        .getNodes()
        .forEach(node -> holds.drop(node, FrameType.GET_DIGESTS, FrameType.FETCH_RECORDS));
  }

  private CompletableFuture<ChangePage> startPage(FeedFilter filter, int count) {
    return CompletableFuture.completedFuture(cursor)
        .thenComposeAsync(
            text -> ChangeFeed.readPage(client.router(), text, filter, count),
            client.thread()::execute);
  }

  /** Returns each record as KEY=VERSION. */
  private List<String> readRound(FeedFilter filter, int count) {
    List<String> changes = new ArrayList<>();
    ChangePage page;
    do {
      page = cluster.join(startPage(filter, count));
      cursor = page.cursor();
      for (int index = 0; index < page.records().size(); index++) {
        changes.add(
            new String(page.records().getKey(index), UTF_8)
                + "="
                + page.records().getVersion(index));
      }
    } while (!page.isRoundEnded());
    return changes;
  }

  private List<String> readRound() {
    return readRound(ALL_KEYS, 1000);
  }

  @ParameterizedTest(name = "nodeCount={0}, pageCount={1}")
  @CsvSource({"3, 1000", "3, 7", "12, 1", "12, 1000"})
  void firstRoundListsEveryKeyAndLaterOnesOnlyTheChanges(int nodeCount, int pageCount) {
    startCluster(nodeCount);
    saveRecords(createRecords(KEYS, 1, "a"));
    assertThat(readRound(ALL_KEYS, pageCount)).hasSameSizeAs(KEYS).doesNotHaveDuplicates();
    assertThat(readRound(ALL_KEYS, pageCount)).isEmpty();

    saveRecords(createRecords(KEYS, 1, "a"));
    saveRecords(createRecords(FIRST_KEY, 2, "b"));
    saveRecords(
        createRecords(FIRST_KEY, 3, "c").addDeletion(KEYS.get(1), 1).addReset(KEYS.get(2), 1000));

    assertThat(readRound(ALL_KEYS, pageCount))
        .containsExactlyInAnyOrder("#0=0:3", "#1=0:1:deleted", "#2=1000:none");
  }

  @Test
  void pausedHomeCausesNoRepeatOfOldChanges() {
    startCluster(3);
    saveRecords(createRecords(KEYS, 1, "a"));
    readRound();

    for (int index = 0; index < 3; index++) {
      getNode(index).getProcess().pause();
      saveRecords(createRecords(FIRST_KEY, 2 + index, "b"));
      assertThat(readRound()).containsOnly("#0=0:" + (2 + index));
      getNode(index).getProcess().resume();
      runForSeconds(5);
      assertThat(readRound()).hasSizeLessThanOrEqualTo(1);
    }
  }

  @Test
  void brieflyDelayedHomeCausesNoRepeatOfOldChanges() {
    startCluster(3);
    saveRecords(createRecords(KEYS, 1, "a"));
    runForSeconds(1);
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules =
        holds.holdInbound(listHomes(KEYS.getFirst()).getLast(), FrameType.LIST_CHANGES);

    CompletableFuture<ChangePage> page = startPage(ALL_KEYS, 1000);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(80));
    holds.release(rules);

    assertThat(cluster.join(page).isRoundEnded()).isTrue();
    cursor = cluster.join(page).cursor();
    assertThat(readRound()).isEmpty();
  }

  /** Home 0 sends the values of the first partitions. */
  @Test
  void recordHasTheEarliestTimeOfItsHomes() {
    startWithoutRepair();
    List<SimulatedNode> homes = listHomes(KEYS.getFirst());
    storeRecords(homes.get(1), createRecords(FIRST_KEY, 1, "a"));
    storeRecords(homes.get(2), createRecords(FIRST_KEY, 1, "a"));
    long savedSeconds = cluster.getSimulation().getUnixMillis() / 1000;
    runForSeconds(3);
    storeRecords(homes.get(0), createRecords(FIRST_KEY, 1, "a"));

    ChangePage page = cluster.join(startPage(ALL_KEYS, 1000));

    assertThat(page.records().getReceiveTime(0)).isBetween(savedSeconds - 1, savedSeconds);
  }

  @Test
  void filterSelectsKeysAndBindsTheCursor() {
    startCluster(3);
    saveRecords(createRecords(KEYS, 1, "a"));

    assertThat(readRound(FeedFilter.create(PartitionRange.ALL, "#19?".getBytes(UTF_8)), 5))
        .hasSize(10);
    assertThatThrownBy(this::readRound).hasMessageContaining("another pattern");
    cursor = cursor.substring(0, cursor.length() - 8);
    assertThatThrownBy(this::readRound)
        .hasMessageContaining("must be 0, or that of an earlier page");
  }

  @Test
  void roundNeedsTheListsOfAQuorum() {
    startWithoutRepair();
    readRound();
    storeRecords(getNode(1), createRecords(FIRST_KEY, 1, "a"));
    storeRecords(getNode(2), createRecords(FIRST_KEY, 1, "a"));
    getNode(1).kill();
    getNode(2).kill();

    assertThatThrownBy(this::readRound).hasRootCauseInstanceOf(LumenException.class);
  }

  /** Home 0 sends the values of the first partitions, but the read asks the two others. */
  @Test
  void versionOfOneHomeIsEmittedOnlyOnceAQuorumHasIt() {
    startWithoutRepair();
    var holds = new FrameHolds(cluster);
    SimulatedNode first = listHomes(KEYS.getFirst()).getFirst();
    List<SimulatedNode> others = listHomes(KEYS.getFirst()).subList(1, 3);
    storeRecords(first, createRecords(FIRST_KEY, 1, "a"));
    List<FrameRule> rules = holds.drop(first, FrameType.READ_RECORDS);
    assertThat(readRound()).isEmpty();

    holds.release(rules);
    storeRecords(others.getFirst(), createRecords(FIRST_KEY, 1, "a"));
    others.getFirst().kill();

    assertThat(readRound()).containsExactly("#0=0:1");
  }

  @Test
  void pageWaitsUntilItsVersionsAreDurable() {
    startWithoutRepair();
    cluster.getNodes().forEach(node -> node.getDisk().setHung(true));
    cluster.getNodes().forEach(node -> storeRecords(node, createRecords(FIRST_KEY, 1, "a")));

    CompletableFuture<ChangePage> page = startPage(ALL_KEYS, 10);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));

    assertThat(page).isNotDone();
    cluster.getNodes().forEach(node -> node.getDisk().setHung(false));
    assertThat(listValues(cluster.join(page).records())).containsExactly("a" + (int) '0');
  }

  @Test
  void cursorSurvivesARestartOfAllNodesAndANewDisk() {
    startCluster(3);
    saveRecords(createRecords(KEYS, 1, "a"));
    readRound();
    saveRecords(createRecords(FIRST_KEY, 2, "b"));
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilStable();
    runForSeconds(10);
    assertThat(readRound()).containsExactly("#0=0:2");

    eraseAndRestart(getNode(0));
    waitUntilJoint();
    cluster.waitUntilStable();
    runForSeconds(10);

    assertThat(readRound()).as("a new disk lists everything once").hasSameSizeAs(KEYS);
    assertThat(readRound()).isEmpty();
  }

  @Test
  void recoveryIsReportedAndItsPartitionsAreListedAgain() {
    startCluster(3);
    saveRecords(createRecords(KEYS, 1, "a"));
    readRound();
    eraseAndRestart(getNode(0));
    eraseAndRestart(getNode(1));
    runRecovery();

    Throwable failure = catchThrowable(this::readRound);

    assertThat(failure).hasRootCauseInstanceOf(RecoveredException.class);
    var recovered = (RecoveredException) LumenException.unwrap(failure.getCause());
    assertThat(recovered.getPartitions()).extracting(PartitionRange::getSize).isNotEmpty();
    cursor = recovered.getCursor();
    assertThat(readRound()).hasSameSizeAs(KEYS);
  }
}
