package io.lumen.ring;

import java.util.List;

/**
 * What a ring passes on to its next epoch, beside members and homes.
 *
 * @param featureLevel the level up to which stored and wire features may be used; it never falls
 * @param formerMembers the members that have left, each with the transition that took it out; also
 *     the absent joiners, as JOINING
 * @param backoffs at most one for each disk and scope, but a running eviction may add a second
 *     REJOIN
 * @param maintenanceWindows at most one for each name
 * @param forcedEpochs those that the ring descends from, its own included, in ascending order; also
 *     the final epoch of each recovery
 */
public record RingMetadata(
    int featureLevel,
    List<Member> formerMembers,
    List<ChangeBackoff> backoffs,
    List<MaintenanceWindow> maintenanceWindows,
    List<ForcedEpoch> forcedEpochs,
    CutoffList cutoffs) {

  public RingMetadata {
    formerMembers = List.copyOf(formerMembers);
    backoffs = List.copyOf(backoffs);
    maintenanceWindows = List.copyOf(maintenanceWindows);
    forcedEpochs = List.copyOf(forcedEpochs);
  }

  public static RingMetadata createInitial(int featureLevel) {
    return new RingMetadata(
        featureLevel, List.of(), List.of(), List.of(), List.of(), CutoffList.EMPTY);
  }
}
