package io.lumen.allocation;

import io.lumen.ring.ChangeBackoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.ForcedEpoch;
import io.lumen.ring.MaintenanceWindow;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.ring.RingMetadata;
import java.util.ArrayList;
import java.util.List;

/** A mutable copy of a ring's metadata, from which the next epoch's is built. */
final class MetadataBuilder {
  /** The most former members, and the most backoffs, in a ring. The oldest are dropped first. */
  private static final int MAX_HISTORY_SIZE = 1000;

  int featureLevel;
  CutoffList cutoffs;
  final List<Member> formerMembers;
  final List<ChangeBackoff> backoffs;
  final List<MaintenanceWindow> maintenanceWindows;
  final List<ForcedEpoch> forcedEpochs;

  MetadataBuilder(Ring ring) {
    RingMetadata metadata = ring.getMetadata();
    featureLevel = metadata.featureLevel();
    cutoffs = metadata.cutoffs();
    formerMembers = new ArrayList<>(metadata.formerMembers());
    backoffs = new ArrayList<>(metadata.backoffs());
    maintenanceWindows = new ArrayList<>(metadata.maintenanceWindows());
    forcedEpochs = new ArrayList<>(metadata.forcedEpochs());
  }

  RingMetadata build() {
    return new RingMetadata(
        featureLevel,
        trimHistory(formerMembers),
        trimHistory(backoffs),
        maintenanceWindows,
        forcedEpochs,
        cutoffs);
  }

  private static <T> List<T> trimHistory(List<T> entries) {
    return entries.subList(Math.max(0, entries.size() - MAX_HISTORY_SIZE), entries.size());
  }
}
