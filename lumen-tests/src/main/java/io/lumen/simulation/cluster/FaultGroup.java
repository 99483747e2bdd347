package io.lumen.simulation.cluster;

import io.lumen.ring.Ring;

/** Related faults of the random mix. {@link FaultInjector} lists the groups. */
interface FaultGroup {
  /** Gives {@code mix} the action of each of this group's {@link Fault} kinds. */
  default void registerFaults(FaultMix mix) {}

  /** Called in the task in which the first node adopts a joint ring, if a fault may begin. */
  default void onJointEpoch(Ring ring) {}
}
