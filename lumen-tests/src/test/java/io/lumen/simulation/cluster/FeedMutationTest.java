package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A scripted execution must detect the removal of each rule of the change feed. */
@SuppressWarnings("JUnitMethodInvoked") // The invoked test is what must detect the mutation.
class FeedMutationTest {
  static Stream<Arguments> provideExecutions() {
    return Stream.of(
        pairWith(Mutation.FEED_FROM_ONE_HOME, ChangeFeedTest::roundNeedsTheListsOfAQuorum),
        pairWith(
            Mutation.FEED_EMITS_UNCONFIRMED,
            ChangeFeedTest::versionOfOneHomeIsEmittedOnlyOnceAQuorumHasIt),
        pairWith(
            Mutation.FEED_PASSES_UNREAD_VERSION,
            ChangeFeedTest::versionOfOneHomeIsEmittedOnlyOnceAQuorumHasIt),
        pairWith(Mutation.FEED_BEFORE_FSYNC, ChangeFeedTest::pageWaitsUntilItsVersionsAreDurable),
        pairWith(
            Mutation.FEED_IGNORES_RECOVERY,
            ChangeFeedTest::recoveryIsReportedAndItsPartitionsAreListedAgain));
  }

  private static Arguments pairWith(Mutation mutation, Consumer<ChangeFeedTest> execution) {
    return Arguments.of(mutation, execution);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("provideExecutions")
  void scriptDetects(Mutation mutation, Consumer<ChangeFeedTest> execution) {
    Throwable failure =
        mutation.applyDuring(() -> catchThrowable(() -> execution.accept(new ChangeFeedTest())));

    assertThat(failure).isInstanceOf(AssertionError.class);
  }
}
