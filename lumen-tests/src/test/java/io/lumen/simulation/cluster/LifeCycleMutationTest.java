package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lumen.protocol.FrameType;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A scripted execution must detect the removal of each rule of delete, reset and silent. */
@SuppressWarnings("JUnitMethodInvoked") // The invoked test is what must detect the mutation.
class LifeCycleMutationTest {
  static Stream<Arguments> provideExecutions() {
    ThrowingCallable basics =
        () -> new LifeCycleTest().resetAcceptsAnySequenceAndDeleteOnlyAHigherOne("direct");
    return Stream.of(
        pairWith(Mutation.NO_GENERATION_CHECK, basics),
        pairWith(
            Mutation.NO_GENERATION_CHECK,
            () -> new LifeCycleGuardTest().writeRoleCannotRaiseAGeneration(FrameType.REPLICATE)),
        pairWith(Mutation.MISMATCH_IS_A_VOTE, basics),
        pairWith(Mutation.NO_RESTAMPING, basics),
        pairWith(Mutation.SILENT_WITHOUT_FINAL_FILTER, basics),
        pairWith(
            Mutation.RESTAMP_EVERY_WRITE,
            () ->
                new LifeCycleTest()
                    .delayedDeleteOfTheCurrentReadingDoesNotEnterTheNextGeneration()),
        pairWith(
            Mutation.RESTAMP_EVERY_WRITE,
            () -> new LifeCycleTest().restoreDoesNotUndoALaterResetOfAKeyWithNoReading(0)),
        pairWith(
            Mutation.RESTAMP_EVERY_WRITE,
            () -> new LifeCycleTest().repeatedDeleteRemovesNothingAfterAReset()),
        pairWith(
            Mutation.NO_READ_WRITE_BACK,
            () -> new LifeCycleTest().secondResetOutranksAWriteThatMetTheMarkerOfTheFirst()),
        pairWith(
            Mutation.SILENT_FROM_ONE_LIST,
            () -> new LifeCycleTest().keyWhoseOldReadingIsOnOneHomeOnlyIsNotSilent()),
        pairWith(
            Mutation.SILENT_WITHOUT_TOMBSTONES,
            () -> new LifeCycleTest().keyThatAListingOmitsAsDeletedStaysDeleted()),
        pairWith(
            Mutation.SILENT_BEFORE_FSYNC,
            () -> new LifeCycleTest().listingWaitsUntilItsVersionsAreDurable()),
        pairWith(
            Mutation.ANY_RECEIVE_TIME,
            () ->
                IntStream.rangeClosed(2, 5)
                    .forEach(
                        value ->
                            new LifeCycleTest()
                                .keyWhoseSequenceGotASecondValueStaysSilent((byte) value))),
        pairWith(Mutation.ANY_RECEIVE_TIME, () -> new LifeCycleTest().earliestReceiveTimeCounts()),
        pairWith(
            Mutation.RESET_OF_NEWER_VERSION,
            () -> new ResetSealTest().resetInterruptedAtAnyTimeErasesNoLaterWrite()),
        pairWith(
            Mutation.RESET_OF_NEWER_VERSION,
            () -> new ResetSealTest().lateResetErasesNoLaterWrite()),
        pairWith(
            Mutation.SEAL_BLOCKS_NO_WRITE,
            () -> new ResetSealTest().writeAfterAnAcceptedResetSurvives(false)),
        pairWith(
            Mutation.SEAL_IN_MEMORY_ONLY,
            () -> new ResetSealTest().writeAfterAnAcceptedResetSurvives(true)),
        pairWith(
            Mutation.SEAL_BLOCKS_NO_READ,
            () -> new ResetSealTest().versionThatReachesSealedHomesIsNotRead()),
        pairWith(
            Mutation.CANCEL_WITHOUT_RECORD,
            () -> new ResetSealTest().cancelledResetOfAKeyWithoutAReadingIsNotSaved()),
        pairWith(
            Mutation.SEAL_ROUND_OMITS_HOMES,
            () -> new ResetSealTest().firstResetOfTwoHomesDoesNotWaitForThePausedThird()),
        pairWith(Mutation.SEAL_BLOCKS_NO_COPY, () -> new ResetSealTest().ringChangeWaitsForSeals()),
        pairWith(
            Mutation.RESTAMP_AFTER_PAUSE,
            () -> new LifeCycleTest().writeThatWaitedForAPausedNodeDoesNotUndoAReset()),
        pairWith(
            Mutation.RESTAMP_PENDING_WRITE,
            () -> new LifeCycleTest().writeThatIsRetriedAcrossAResetDoesNotUndoIt("direct")),
        pairWith(
            Mutation.RESTORE_RECORDS_NO_RESET,
            () -> new LifeCycleTest().restoreRecordsTheResetsThatPrecedeALiveReading(true)),
        pairWith(
            Mutation.RESET_WITHOUT_ADMIN_ROLE,
            () -> new LifeCycleGuardTest().writeRoleCannotRaiseAGeneration(FrameType.WRITE)),
        pairWith(
            Mutation.TOMBSTONE_BELOW_FEATURE_LEVEL,
            () -> new LifeCycleGuardTest().deleteIsRefusedUntilTheFeatureLevelHasRisen()));
  }

  private static Arguments pairWith(Mutation mutation, ThrowingCallable execution) {
    return Arguments.of(mutation, execution);
  }

  @ParameterizedTest(name = "{index}: {0}")
  @MethodSource("provideExecutions")
  void scriptDetects(Mutation mutation, ThrowingCallable execution) {
    Throwable failure = mutation.applyDuring(() -> catchThrowable(execution));
    assertThat(failure).isInstanceOf(AssertionError.class);
  }
}
