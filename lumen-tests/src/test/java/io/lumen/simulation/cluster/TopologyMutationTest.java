package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** The tests of the Paxos quorum and the feature level fail without the rule that each covers. */
@SuppressWarnings("JUnitMethodInvoked") // The invoked test is what must detect the mutation.
class TopologyMutationTest {
  @Test
  void twoQuorumsOfOneHalfChooseTwoRings() {
    assertThat(
            runMutated(
                Mutation.ANY_HALF_OF_ACCEPTORS,
                () -> new DegradedChangeTest().atMostOneHalfOfPartitionChoosesAnEpoch(0b1001)))
        .hasMessageStartingWith(Invariant.SINGLE_RING.name());
  }

  @Test
  void lowerClientIsServedWithoutVersionFence() {
    assertThat(
            runMutated(
                Mutation.NO_VERSION_FENCE,
                () ->
                    new FeatureLevelTest()
                        .connectionOfLowerClientIsClosedAtItsFirstRequestAfterRise()))
        .hasMessageContaining("reply after the rise");
  }

  @Test
  void outdatedReplicaVotesWithoutEpochFence() {
    assertThat(
            runMutated(
                Mutation.VOTE_BEFORE_ADOPTION,
                () -> new FeatureLevelTest().replicaDoesNotVoteAboveLevelOfItsRing()))
        .hasMessageContaining("isAcknowledged");
  }

  private static Throwable runMutated(Mutation mutation, ThrowingCallable execution) {
    return mutation.applyDuring(() -> catchThrowable(execution));
  }
}
