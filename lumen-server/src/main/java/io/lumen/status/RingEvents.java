package io.lumen.status;

import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.MaintenanceWindow;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes in words what an epoch has changed. */
final class RingEvents {
  private static final int MAX_LISTED_CHANGES = 5;

  private RingEvents() {}

  /** {@code oldRing} is the last one that this node saw, or null after its start. */
  static String describeEpoch(@Nullable Ring oldRing, Ring newRing, long nowUnixMillis) {
    List<String> changes = new ArrayList<>();
    for (Member member : newRing.getMembers()) {
      if (member.transition() != Member.Transition.NONE) {
        changes.add(member.name() + " is being " + describeTransition(member));
      }
    }
    if (oldRing != null && newRing.isStable()) {
      addCompletedChanges(oldRing, newRing, changes);
    }
    addMaintenanceChanges(oldRing, newRing, nowUnixMillis, changes);
    if (oldRing != null) {
      addMetadataChanges(oldRing, newRing, changes);
      addCutoffChanges(oldRing.getCutoffs(), newRing.getCutoffs(), changes);
    }
    if (changes.isEmpty()) {
      changes.add("the ring has %d members".formatted(newRing.getMembers().size()));
    }
    int listedCount = Math.min(changes.size(), MAX_LISTED_CHANGES);
    return "Epoch %d: %s%s"
        .formatted(
            newRing.getEpoch(),
            String.join(", ", changes.subList(0, listedCount)),
            listedCount < changes.size()
                ? " and %d more".formatted(changes.size() - listedCount)
                : "");
  }

  private static void addMaintenanceChanges(
      @Nullable Ring oldRing, Ring newRing, long nowUnixMillis, List<String> changes) {
    for (Member member : newRing.getMembers()) {
      MaintenanceWindow window = newRing.findMaintenance(member.name(), nowUnixMillis);
      MaintenanceWindow oldWindow =
          oldRing == null ? null : oldRing.findMaintenance(member.name(), nowUnixMillis);
      if (window != null && !window.equals(oldWindow)) {
        Instant end = Instant.ofEpochMilli(window.endUnixMillis()).truncatedTo(ChronoUnit.SECONDS);
        changes.add("%s is in maintenance until %s".formatted(member.name(), end));
      } else if (window == null && oldWindow != null) {
        changes.add("the maintenance of %s was ended".formatted(member.name()));
      }
    }
  }

  private static void addMetadataChanges(Ring oldRing, Ring newRing, List<String> changes) {
    if (newRing.getFeatureLevel() != oldRing.getFeatureLevel()) {
      changes.add("the feature level is now " + newRing.getFeatureLevel());
    }
    for (Member absent : newRing.getAbsentJoiners()) {
      if (!oldRing.getAbsentJoiners().contains(absent)) {
        changes.add(absent.name() + " became DOWN before it joined");
      }
    }
  }

  private static void addCutoffChanges(CutoffList before, CutoffList after, List<String> changes) {
    if (!Objects.equals(before.schedule(), after.schedule())) {
      changes.add("the daily cut-offs were " + (after.schedule() == null ? "ended" : "scheduled"));
    }
    for (Cutoff cutoff : after.cutoffs()) {
      Cutoff old = before.findCutoff(cutoff.time());
      if (old == null || old.storedState() != cutoff.storedState()) {
        changes.add(
            describeCutoff(cutoff)
                + switch (cutoff.storedState()) {
                  case SCHEDULED, OPEN -> " was listed";
                  case CLOSING -> " is closing";
                  case CLOSED -> " was closed";
                  case FAILED -> " has failed: " + cutoff.failure();
                });
      }
    }
    before.cutoffs().stream()
        .filter(old -> after.findCutoff(old.time()) == null)
        .forEach(old -> changes.add(describeCutoff(old) + " was dropped"));
  }

  private static String describeCutoff(Cutoff cutoff) {
    return "the cut-off at " + Instant.ofEpochSecond(cutoff.time());
  }

  /** {@code oldRing} is the joint epoch, or an earlier one if that was too brief to be seen. */
  private static void addCompletedChanges(Ring oldRing, Ring newRing, List<String> changes) {
    for (Member former : newRing.getFormerMembers()) {
      Member old = oldRing.findMember(former.diskId());
      if (old != null && !old.isJoining()) {
        changes.add(former.name() + " was " + describeTransition(former));
      }
    }
    for (Member member : newRing.getMembers()) {
      Member old = oldRing.findMember(member.diskId());
      if (old == null || old.isJoining()) {
        changes.add(member.name() + " was added");
      }
    }
    if (changes.isEmpty() && !oldRing.isStable()) {
      changes.add("the ring change was aborted");
    }
  }

  private static String describeTransition(Member member) {
    return switch (member.transition()) {
      case NONE, JOINING -> "added";
      case REMOVING -> "removed";
      case EVICTING -> "evicted";
      case LOST, REPLACED -> "replaced after the loss of its disk";
    };
  }
}
