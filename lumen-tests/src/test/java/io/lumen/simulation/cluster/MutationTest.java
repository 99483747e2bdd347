package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A scripted execution must detect the removal of each rule that the promises rest on. */
@SuppressWarnings("JUnitMethodInvoked") // The invoked test is what must detect the mutation.
class MutationTest {
  @ParameterizedTest
  @EnumSource
  void mutationNamesAnExistingMethod(Mutation mutation) {
    assertThatCode(mutation::checkMethod).doesNotThrowAnyException();
  }

  @Test
  void scriptDetectsCopyFromOneSource() {
    assertViolation(
        Invariant.P2,
        Mutation.ONE_COPY_SOURCE,
        () -> ExecutionsTest.crashWhileCopying(new Script()));
  }

  @Test
  void scriptDetectsCopyThatSkipsEqualDigests() {
    ThrowingCallable execution =
        new EqualHashTest()::replacedDiskCopiesVersionsThatCancelInTheDigests;

    Throwable failure = Mutation.COPY_BY_DIGESTS.applyDuring(() -> catchThrowable(execution));

    assertThat(failure).hasMessageContaining("sequence on");
  }

  @Test
  void scriptDetectsConflictThatReachesANewHome() {
    ThrowingCallable execution =
        () -> new RepeatedSequenceTest().conflictDuringAJoinNeverReplacesTheSavedValue(1, false);

    Throwable failure =
        Mutation.CONFLICTS_REACH_NEW_HOMES.applyDuring(() -> catchThrowable(execution));

    assertThat(failure).hasMessageContaining("value on");
  }

  @Test
  void scriptDetectsMissingEpochFence() {
    assertViolation(
        Invariant.P1,
        Mutation.NO_EPOCH_FENCE,
        () -> ExecutionsTest.writeUnderOutdatedRing(new Script()));
  }

  @Test
  void scriptDetectsMissingJointQuorum() {
    assertViolation(
        Invariant.P2,
        Mutation.NO_JOINT_QUORUM,
        () -> ExecutionsTest.writeToOldQuorum(new Script()));
  }

  @Test
  void scriptDetectsClientReadWithoutAgreeingQuorum() {
    assertViolation(
        Invariant.P4,
        Mutation.NO_READ_WRITE_BACK,
        () ->
            new ClientExecutionsTest().readWritesBackVersionThatOnlyLeavingAndJoiningHomesReport());
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_RUN_ANNOUNCEMENT", "VOTES_OF_OTHER_RUNS"})
  void scriptDetectsVoteOfRolledBackRun(Mutation mutation) {
    assertViolation(
        Invariant.P1,
        mutation,
        () -> new ClientExecutionsTest().voteOfRolledBackRunDoesNotCountWithLaterVote());
  }

  @Test
  void scriptDetectsCopySourceBeforeCatchUp() {
    assertViolation(
        Invariant.P2,
        Mutation.SOURCE_BEFORE_CATCH_UP,
        () -> new ClientExecutionsTest().restartedHomeIsNoCopySourceBeforeItsCatchUp());
  }

  @Test
  void scriptDetectsVoteBeforeAdoption() {
    ThrowingCallable execution =
        () -> new ClientExecutionsTest().newHomeDoesNotVoteUntilItHasAdoptedTheRepeatedChange();

    assertThat(
            Mutation.VOTE_BEFORE_ADOPTION.<Throwable>applyDuring(() -> catchThrowable(execution)))
        .hasMessageContaining("sequence on D");
  }

  @Test
  void scriptDetectsRefusalAfterStoredCopy() {
    assertViolation(
        Invariant.P6,
        Mutation.REFUSAL_AFTER_STORED_COPY,
        () -> new PartialWriteTest().copyOnHomeThatDoesNotVoteMakesItTimeout());
  }

  @Test
  void scriptDetectsRefusalAfterEarlierAttempt() {
    assertViolation(
        Invariant.P6,
        Mutation.REFUSAL_AFTER_EARLIER_ATTEMPT,
        () -> new PartialWriteTest().copyOfEarlierAttemptMakesItTimeout());
  }

  @Test
  void scriptDetectsRefusalAfterRingChange() {
    assertViolation(
        Invariant.P6,
        Mutation.REFUSAL_AFTER_RING_CHANGE,
        () -> new PartialWriteTest().copyUnderEarlierRingMakesItTimeout());
  }

  @Test
  void scriptDetectsUnorderedPathChange() {
    ThrowingCallable execution =
        new PathChangeOrderTest()::writesKeepTheirOrderWhenTheClientReturnsToTheDirectPath;

    Throwable failure = Mutation.UNORDERED_WRITES.applyDuring(() -> catchThrowable(execution));

    assertThat(failure).hasMessageContaining("SUPERSEDED");
  }

  /** Healthy links keep the order by themselves; the seeds cover swaps under faults. */
  @ParameterizedTest
  @EnumSource(names = {"PAUSES", "CONNECTION_RESETS"})
  void scriptDetectsUnorderedWrites(WriteOrderTest.Trigger trigger) {
    ThrowingCallable execution =
        () -> new WriteOrderTest().outcomesEqualSequentialExecution(trigger);

    Throwable failure = Mutation.UNORDERED_WRITES.applyDuring(() -> catchThrowable(execution));

    assertThat(failure).hasMessageContaining("[outcome ");
  }

  @Test
  void scriptDetectsFrameThatIsAnsweredOnlyAsAWhole() {
    ThrowingCallable execution =
        new RecordIndependenceTest()::overwriteThroughANonHomeIsSavedBesideANewKeyThatHasNoQuorum;

    Throwable failure = Mutation.NO_PARTIAL_REPLIES.applyDuring(() -> catchThrowable(execution));

    assertThat(failure).hasMessageContaining("TIMEOUT");
  }

  @Test
  void scriptDetectsJoinBeforeWriteBack() {
    ThrowingCallable execution =
        () ->
            new MissedRecoveryTest()
                .directoryRejoinsOnlyAfterItHasWrittenBack(MissedRecoveryTest.Kind.EVICTED);

    Throwable failure =
        Mutation.JOIN_BEFORE_WRITE_BACK.applyDuring(() -> catchThrowable(execution));

    assertThat(failure).hasMessageContaining("Member[");
  }

  @Test
  void scriptDetectsQuorumOfAnyHalfOfAcceptors() {
    assertViolation(
        Invariant.SINGLE_RING,
        Mutation.ANY_HALF_OF_ACCEPTORS,
        () -> new DegradedChangeTest().atMostOneHalfOfPartitionChoosesAnEpoch(0b0011));
  }

  private static void assertViolation(
      Invariant expected, Mutation mutation, ThrowingCallable execution) {
    Throwable failure = mutation.applyDuring(() -> catchThrowable(execution));

    assertThat(failure)
        .isInstanceOfSatisfying(
            Invariant.Violation.class,
            violation -> assertThat(violation.getInvariant()).isEqualTo(expected));
  }
}
