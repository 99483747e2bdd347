package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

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
        pairWith(Mutation.SILENT_WITHOUT_FINAL_FILTER, basics),
        pairWith(
            Mutation.NO_GENERATION_LIMIT,
            () -> new GenerationTest().homeRefusesOnlyAClientsRiseAboveItsClock()),
        pairWith(
            Mutation.UNDECIDED_IS_A_VOTE,
            () -> new GenerationTest().undecidedCodeIsNoVote("direct")),
        pairWith(
            Mutation.WRITE_PASSES_OTHER_GENERATION,
            () ->
                new WriteOrderTest()
                    .outcomesEqualSequentialExecution(WriteOrderTest.Trigger.METER_SWAPS)),
        pairWith(
            Mutation.SILENT_FROM_ONE_LIST,
            () -> new LifeCycleTest().keyWhoseOldReadingIsOnOneHomeOnlyIsNotSilent()),
        pairWith(
            Mutation.COUNT_FROM_ONE_HOME,
            () -> new OutageTest().keyThatHasReturnedOnAQuorumIsNotCounted()),
        pairWith(
            Mutation.COUNT_FROM_AN_EARLIER_PASS,
            () -> new OutageTest().countIncludesAWriteThatFollowedTheLastCount()),
        pairWith(
            Mutation.RETURN_BY_BACKFILL, () -> new OutageTest().backfillAfterARefreshIsNoReturn()),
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
        pairWith(Mutation.ANY_RECEIVE_TIME, () -> new LifeCycleTest().earliestReceiveTimeCounts()));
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
