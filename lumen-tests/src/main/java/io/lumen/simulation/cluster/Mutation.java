package io.lumen.simulation.cluster;

import io.lumen.peer.Safeguard;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A rule that is removed from every node, to show that the simulator detects its absence. */
public enum Mutation {
  NONE(null),
  NO_FSYNC(null),
  NO_READ_WRITE_BACK(Safeguard.READ_WRITE_BACK),
  NO_DURABLE_ONLY_READS(Safeguard.DURABLE_ONLY_READS),
  ONE_COPY_SOURCE(Safeguard.TWO_COPY_SOURCES),
  NO_EPOCH_FENCE(Safeguard.EPOCH_FENCE),
  NO_JOINT_QUORUM(Safeguard.JOINT_QUORUM);

  private final @Nullable Safeguard safeguard;

  Mutation(@Nullable Safeguard safeguard) {
    this.safeguard = safeguard;
  }

  Set<Safeguard> getRemovedSafeguards() {
    return safeguard == null ? Set.of() : Set.of(safeguard);
  }
}
