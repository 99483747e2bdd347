package io.lumen.simulation.cluster;

import static io.lumen.simulation.cluster.CutoffScript.CONFLICT;
import static io.lumen.simulation.cluster.CutoffScript.KEY;
import static io.lumen.simulation.cluster.CutoffScript.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Versions;
import io.lumen.simulation.FrameRule;
import io.lumen.storage.WriteResult;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cut-offs of a key that has two values for one version. Repair is off unless a test starts it. */
class CutoffConflictTest {
  private static final String OTHER_KEY = KEY + "-other";

  private CutoffScript script = new CutoffScript();
  private List<FrameRule> repairRules;

  @BeforeEach
  void writeEarlyReading() {
    script.createCutoff();
    script.write(1, -30, "early");
    script.write(script.client, script.createRecord(OTHER_KEY, 1, -30, "other"));
    repairRules = script.dropRepair();
  }

  private Outcome writeOnlyTo(
      long sequence, long offsetSeconds, String value, SimulatedNode... homes) {
    return script.writeOnlyTo(script.createRecord(KEY, sequence, offsetSeconds, value), homes);
  }

  /**
   * A takes the value "loser", only B rejects it, and then no home has the saved value any more.
   */
  private void overwriteRejectedValue() {
    assertThat(writeOnlyTo(2, 1, "saved", script.b, script.c)).isEqualTo(Outcome.SAVED);
    script.timeOutSplitWrite(script.createRecord(KEY, 2, 0, "loser"), script.a, script.b);
    script.write(3, 2, "after");
    script.holds.release(repairRules);
  }

  private void replaceSecondNode() {
    replaceSecondNode(script.cluster.addNode(script.b.getRack()));
  }

  private void replaceSecondNode(SimulatedNode newNode) {
    newNode.start();
    script.runFor(15_000);
    script.cluster.waitUntilStable();
    script.cluster.getOperator().remove(script.b);
    script.cluster.waitUntilStable();
    assertThat(script.cluster.getRings().getLatest().findMember(script.b.getDiskId())).isNull();
  }

  private void closeAndExpect(String expectedValue) {
    script.closeCutoff();
    assertThat(script.read()).isEqualTo(expectedValue);
  }

  @Test
  void omitsATimedOutValueThatRepairHasReplaced() {
    assertThat(writeOnlyTo(2, 0, "loser", script.a)).isEqualTo(Outcome.TIMEOUT);
    assertThat(writeOnlyTo(2, 1, "saved", script.b, script.c)).isEqualTo(Outcome.SAVED);
    script.holds.release(repairRules);
    script.runFor(600_000);
    script.write(3, 2, "after");

    closeAndExpect("early");
  }

  /** Expected to fail: passes while this known issue exists. The saved value should count. */
  @Test
  void marksASavedValueThatOneHomeRejected() {
    writeOnlyTo(2, 1, "loser", script.c);
    assertThat(writeOnlyTo(2, 0, "saved", script.a, script.b)).isEqualTo(Outcome.SAVED);
    script.timeOutSplitWrite(script.createRecord(KEY, 2, 0, "saved"), script.a, script.c);

    assertClosingIsUndecided();
  }

  @Test
  void omitsARejectedValueAfterACrashOfAllNodes() {
    overwriteRejectedValue();
    script.cluster.getNodes().forEach(SimulatedNode::powerOff);
    script.cluster.getNodes().forEach(SimulatedNode::start);
    script.cluster.waitUntilStable();

    closeAndExpect("early");
  }

  @Test
  void omitsARejectedValueAfterTheRejectingHomeHasLeft() {
    overwriteRejectedValue();
    replaceSecondNode();

    closeAndExpect("early");
  }

  @Test
  void waitsForTheThirdHomeIfOnlyThatCanDecide() {
    overwriteRejectedValue();
    script.c.powerOff();

    script.closeDuring(script.c::start);

    assertThat(script.read()).isEqualTo("early");
  }

  @Test
  void marksTheKeyIfTheHomeThatCouldDecideIsLost() {
    overwriteRejectedValue();
    script.replaceDisk(script.c);

    assertClosingIsUndecided();
  }

  @Test
  void marksARejectedValueThatASecondHomeGotAfterAHigherVersion() {
    assertThat(writeOnlyTo(2, 1, "saved", script.b, script.c)).isEqualTo(Outcome.SAVED);
    script.timeOutSplitWrite(script.createRecord(KEY, 2, 0, "loser"), script.a, script.b);
    script.write(3, 2, "after");
    assertThat(writeOnlyTo(2, 0, "loser", script.c)).isEqualTo(Outcome.TIMEOUT);

    assertClosingIsUndecided();
  }

  /**
   * C is paused, so the writer gets CONFLICT from a tie, in which only B has rejected the value.
   */
  private void rejectValueInATie() {
    assertThat(writeOnlyTo(2, 1, "saved", script.b, script.c)).isEqualTo(Outcome.SAVED);
    script.c.getProcess().pause();
    assertThat(writeOnlyTo(2, 0, "loser", script.a, script.b)).isEqualTo(Outcome.CONFLICT);
    // A read that still awaits C would resolve the tie.
    script.c.getProcess().resetConnections();
    script.runFor(100);
    script.c.getProcess().resume();
    script.write(3, 2, "after");
  }

  @Test
  void marksAValueThatLostATieAndReachedASecondHomeAfterAHigherVersion() {
    rejectValueInATie();
    assertThat(writeOnlyTo(2, 0, "loser", script.c)).isEqualTo(Outcome.TIMEOUT);

    assertClosingIsUndecided();
  }

  /** Expected to fail: passes while this known issue exists. */
  @Test
  void keepsAValueThatLostATieIfTheOnlyRejectingHomeIsLost() {
    rejectValueInATie();
    script.holds.release(repairRules);
    script.replaceDisk(script.b);

    closeAndExpect("loser");
  }

  /** C gets the writer's frames only after 500 ms, and none once the writer has its outcome. */
  @ParameterizedTest(name = "isDiskLost={0}")
  @ValueSource(booleans = {false, true})
  void omitsAValueThatGotConflictWithoutTheFirstRejectingHome(boolean isDiskLost) {
    assertThat(writeOnlyTo(2, 1, "saved", script.b, script.c)).isEqualTo(Outcome.SAVED);
    Gateway writer = script.cluster.addDirectClient();
    script.runFor(1000);
    List<Address> source = List.of(writer.getAddress());
    List<FrameRule> rules =
        script.holds.hold(source, List.of(script.c.getAddress()), FrameType.REPLICATE);
    script.holds.hold(source, script.cluster.getAddresses(), FrameType.WRITE);
    RecordList loser = script.createRecord(KEY, 2, 0, "loser");
    CompletableFuture<Outcome[]> outcomes = script.submit(writer, it -> it.write(loser));
    script.runFor(500);
    if (!outcomes.isDone()) {
      script.holds.release(rules);
    }
    assertThat(script.cluster.join(outcomes)).containsExactly(Outcome.CONFLICT);
    script.write(3, 2, "after");
    script.holds.release(repairRules);

    if (isDiskLost) {
      script.replaceDisk(script.b);
      script.closeCutoff();
    } else {
      script.b.powerOff();
      script.closeDuring(script.b::start);
    }

    assertThat(script.read()).isEqualTo(isDiskLost ? CONFLICT : "early");
  }

  /** Expected to fail: passes while this known issue exists. */
  @Test
  void keepsARejectedValueIfTheOnlyRejectingHomeIsLost() {
    overwriteRejectedValue();
    script.replaceDisk(script.b);

    closeAndExpect("loser");
  }

  /** Expected to fail: passes while this known issue exists. */
  @Test
  void keepsARejectedValueIfTheOnlyRejectingHomeLeavesWithoutAnswering() {
    overwriteRejectedValue();
    SimulatedNode newNode = script.cluster.addNode(script.b.getRack());
    script.blockFetchesTo(script.b);
    replaceSecondNode(newNode);

    closeAndExpect("loser");
  }

  @Test
  void waitsForTheOnlyRejectingHomeWhileItRuns() {
    overwriteRejectedValue();
    List<FrameRule> rules = script.blockFetchesTo(script.b);

    script.closeDuring(() -> script.holds.release(rules));

    assertThat(script.read()).isEqualTo("early");
  }

  /** A and B each wait for the other's page, so only C can compute these keys' result. */
  @Test
  void closesWhileTwoHomesCannotFetchFromEachOther() {
    var lateReadings = new RecordList();
    var nextReadings = new RecordList();
    Instant time = Instant.ofEpochSecond(script.time);
    for (int index = 0; index < 200; index++) {
      lateReadings.add(toBytes(KEY + index), 0, 1, time, toBytes("only on C"));
      nextReadings.add(toBytes(KEY + index), 0, 2, time.plusSeconds(2), toBytes("after"));
    }
    script.writeOnlyTo(lateReadings, script.c);
    assertThat(script.write(script.client, nextReadings)).containsOnly(Outcome.SAVED);
    script.blockFetches(List.of(script.a), script.b);
    script.blockFetches(List.of(script.b), script.a);

    closeAndExpect("early");
    assertThat(script.getCutoff().attempts().stream().map(it -> it.epoch()).distinct())
        .as("epochs of the attempts, at most one for each home")
        .hasSizeLessThanOrEqualTo(3);
  }

  /** The first write covers the others, and the third one then waits for the second. */
  @Test
  void omitsARejectedValueThatItsWriterFollowsWithAHigherVersion() {
    RecordList records = script.createRecord(KEY, 1, -30, "early");
    Instant time = Instant.ofEpochSecond(script.time);
    records.add(toBytes(KEY), 0, 2, time.plusSeconds(1), toBytes("saved"));
    records.add(toBytes(KEY), 0, 2, time, toBytes("loser"));
    records.add(toBytes(KEY), 0, 3, time.plusSeconds(2), toBytes("after"));

    assertThat(script.write(script.client, records))
        .containsExactly(Outcome.SAVED, Outcome.SAVED, Outcome.CONFLICT, Outcome.SAVED);
    closeAndExpect("early");
  }

  /** A repair or a write-back has taken the value from A, and C applies it late. */
  @Test
  void omitsARejectedValueWhoseCopyFollowsAHigherVersion() {
    overwriteRejectedValue();
    RecordList copy = script.createRecord(KEY, 2, 0, "loser");
    Records.stampArrival(copy.getBuffer(), 0, (int) script.getNow());
    var batch = new RecordBatch();
    batch.wrapPrefix(copy.getBuffer(), 0, copy.getByteCount(), 0);
    var results = new WriteResult[1];
    var context = script.c.getContext();
    context.scheduler.execute(() -> context.store.write(batch, false, results));
    script.runFor(100);

    assertThat(results).containsExactly(WriteResult.SUPERSEDED);
    closeAndExpect("early");
  }

  @Test
  void keepsARejectedValueIfItsWriterHoldsNoHigherVersion() {
    assertMutantReads(
        "loser",
        Mutation.CUTOFF_TAKES_OVERTAKEN_CONFLICT,
        this::omitsARejectedValueThatItsWriterFollowsWithAHigherVersion);
  }

  @Test
  void marksARejectedValueIfACopyCountsAsLate() {
    assertMutantReads(
        CONFLICT,
        Mutation.CUTOFF_TAKES_LATE_COPY,
        this::omitsARejectedValueWhoseCopyFollowsAHigherVersion);
  }

  private void assertMutantReads(String expectedValue, Mutation mutation, Runnable execution) {
    mutation.applyDuring(
        () -> assertThatThrownBy(execution::run).isInstanceOf(AssertionError.class));
    assertThat(script.read()).isEqualTo(expectedValue);
  }

  @Test
  void omitsALosingValueThatANewHomeHasCopied() {
    assertThat(writeOnlyTo(2, 1, "saved", script.b, script.c)).isEqualTo(Outcome.SAVED);
    script.timeOutSplitWrite(script.createRecord(KEY, 2, 0, "loser"), script.a, script.b);
    replaceSecondNode();

    closeAndExpect("early");
  }

  @Test
  void waitsForASlowThirdHomeBetweenTwoValuesBeforeItsTime() {
    writeTwoValuesBeforeCutoff();
    script.write(3, 1, "after");
    List<FrameRule> rules = script.blockFetchesTo(script.c);

    script.closeDuring(() -> script.holds.release(rules));

    assertThat(script.read()).isEqualTo("saved");
  }

  /** A has "loser", B and C have "saved", and the order of arrival favors "loser". */
  private void writeTwoValuesBeforeCutoff() {
    assertThat(writeOnlyTo(2, 0, "loser", script.a)).isEqualTo(Outcome.TIMEOUT);
    assertThat(writeOnlyTo(2, 0, "saved", script.b, script.c)).isEqualTo(Outcome.SAVED);
  }

  /** The other key of the cut-off is billed. */
  private void assertClosingIsUndecided() {
    closeAndExpect(CONFLICT);
    assertThat(script.read(OTHER_KEY)).isEqualTo("other");
  }

  @Test
  void marksTheKeyIfAContestedVersionHasOverwrittenTheDecidingVote() {
    writeTwoValuesBeforeCutoff();
    assertThat(writeOnlyTo(3, 1, "after", script.a, script.b)).isEqualTo(Outcome.SAVED);
    assertThat(writeOnlyTo(3, 0, "contested", script.b, script.c)).isEqualTo(Outcome.CONFLICT);

    assertClosingIsUndecided();
  }

  @Test
  void waitsForADownThirdHomeBetweenTwoValuesBeforeItsTime() {
    writeTwoValuesBeforeCutoff();
    script.write(3, 1, "after");
    script.c.powerOff();

    script.closeDuring(script.c::start);

    assertThat(script.read()).isEqualTo("saved");
  }

  @Test
  void closingThatNeedsAMarkerWaitsForLevel5() {
    script = new CutoffScript(Versions.GENERATION_LEVEL);
    writeEarlyReading();
    writeOnlyTo(2, 0, "first", script.a);
    writeOnlyTo(2, 0, "second", script.b);
    script.write(3, 1, "after");
    script.holds.release(repairRules);

    script.closeDuring(
        () -> {
          assertThat(script.getCutoff().isUnclosed()).isTrue();
          for (SimulatedNode node : script.cluster.getNodes()) {
            node.kill();
            node.setSupportedFeatureLevel(Versions.LEVEL_5);
            node.start();
          }
        });

    assertThat(script.read()).isEqualTo(CONFLICT);
    assertThat(script.read(OTHER_KEY)).isEqualTo("other");
  }

  /** The conflict stands for all lower versions, but a deletion has no second value. */
  @Test
  void keepsADeletionBelowARejectedValue() {
    script.writeOnlyTo(new RecordList().addDeletion(toBytes(KEY), 0, 2, script.time), script.a);
    assertThat(writeOnlyTo(3, 1, "saved", script.b, script.c)).isEqualTo(Outcome.SAVED);
    writeOnlyTo(3, 0, "loser", script.b);
    script.holds.release(repairRules);
    script.replaceDisk(script.c);

    closeAndExpect("");
  }

  @Test
  void marksATieIfTheThirdHomeIsLost() {
    writeTwoValuesBeforeCutoff();
    script.write(3, 1, "after");
    script.holds.release(repairRules);
    script.replaceDisk(script.c);

    assertClosingIsUndecided();
  }

  @Test
  void marksATieIfTheThirdHomeHadNeitherValue() {
    writeOnlyTo(2, 0, "first", script.a);
    writeOnlyTo(2, 0, "second", script.b);

    assertClosingIsUndecided();
  }

  /** A refresh must not give the losing value a second vote. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksTheKeyIfTheHomeThatCouldDecideAbstains(boolean isRefreshed) {
    exhaustMemoryOfThirdHome();
    writeTwoValuesBeforeCutoff();
    script.write(3, 1, "after");
    if (isRefreshed) {
      script.holds.release(repairRules);
      script.b.powerOff();
      script.b.start();
      script.cluster.waitUntilStable();
      script.runFor(10_000);
    }

    assertClosingIsUndecided();
  }

  private void exhaustMemoryOfThirdHome() {
    script.holds.release(repairRules);
    script.writeKeys(1000, 1, "x".repeat(500));
    script.c.restartWithMemoryLimit(script.c.getContext().store.getMemoryBytes() * 3 / 2);
    script.cluster.waitUntilStable();
    script.runPastTime();
    script.writeKeys(1000, 2, "y".repeat(500));
    script.runUntil(
        () ->
            !script.c.getNode().getCutoffs().measureUsage().getFirst().abstentionCause().isEmpty());
    repairRules = script.dropRepair();
  }

  /** Without the writer's time, the homes' clocks are still before the cut-off's time. */
  private RecordList createReadingBeforeCutoff(boolean hasWriterTime) {
    assertThat(script.getNow()).isLessThan(script.time - 1);
    return hasWriterTime
        ? script.createRecord(KEY, 2, 0, "before")
        : new RecordList().add(toBytes(KEY), 2, toBytes("before"));
  }

  /** Expected to fail: passes while this known issue exists. The value was acknowledged. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksASupersededValueThatOneVoterRejected(boolean hasWriterTime) {
    script.write(2, 1, "after");
    writeOnlyTo(3, 2, "timed out", script.a);
    script.c.powerOff();

    assertThat(script.writeOnlyTo(createReadingBeforeCutoff(hasWriterTime), script.a, script.b))
        .isEqualTo(Outcome.SUPERSEDED);
    script.holds.release(repairRules);
    script.c.start();
    script.cluster.waitUntilStable();
    script.a.powerOff();

    assertClosingIsUndecided();
  }

  /**
   * Expected to fail: passes while this known issue exists. All homes reject the value, and then
   * acknowledge its resend as SUPERSEDED.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksASupersededValueThatOvertookAHigherVersion(boolean hasWriterTime) {
    script.write(2, 1, "after");
    List<FrameRule> rules =
        script.cluster.getAddresses().stream()
            .map(
                home ->
                    FrameRule.rewriteFrames(
                        script.client.getAddress(),
                        home,
                        frame -> isReplicationOfSequence(frame, 3),
                        CutoffScript::clearEpoch))
            .toList();
    rules.forEach(script.cluster.getNetwork()::addRule);
    RecordList higher = script.createRecord(KEY, 3, 2, "higher");
    CompletableFuture<Outcome[]> higherOutcomes =
        script.submit(script.client, it -> it.write(higher));
    script.runFor(50);
    RecordList lower = createReadingBeforeCutoff(hasWriterTime);
    CompletableFuture<Outcome[]> lowerOutcomes =
        script.submit(script.client, it -> it.write(lower));
    script.runFor(500);
    assertThat(higherOutcomes).isNotDone();
    script.holds.release(rules);

    assertThat(script.cluster.join(higherOutcomes)).containsExactly(Outcome.SAVED);
    assertThat(script.cluster.join(lowerOutcomes)).containsExactly(Outcome.SUPERSEDED);
    assertClosingIsUndecided();
  }

  private static boolean isReplicationOfSequence(Frame frame, long sequence) {
    return frame.type() == FrameType.REPLICATE
        && Records.getSequence(frame.body(), frame.body().position()) == sequence;
  }
}
