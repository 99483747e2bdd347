package io.lumen.topology;

import io.lumen.ring.MaintenanceWindow;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The changes that operators are waiting for. Commands repeat their requests. */
final class OperatorRequests {
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** One run of {@code lumen remove}. */
  static final class Removal {
    long lastRequestNanos;

    /** Why the removal has failed, or an empty string. */
    String failure = "";
  }

  private record MaintenanceRequest(MaintenanceWindow window, long lastRequestNanos) {}

  private final Map<String, MaintenanceRequest> maintenanceByName = new LinkedHashMap<>();
  private final Map<String, Removal> removalsByName = new LinkedHashMap<>();
  private int epochToAbort;
  private int requestedRecoveryEpoch;
  private boolean isRecoverCommandRunning;
  private long lastRecoveryRequestNanos;

  Removal registerRemoval(String name, long nowNanos) {
    Removal removal = removalsByName.computeIfAbsent(name, unused -> new Removal());
    removal.lastRequestNanos = nowNanos;
    return removal;
  }

  void endRemoval(String name) {
    removalsByName.remove(name);
  }

  /** Returns whether the ring has this window or, if its end is 0, none for that name. */
  static boolean isApplied(MaintenanceWindow requested, Ring ring) {
    MaintenanceWindow stored = ring.findMaintenance(requested.name(), 0);
    return requested.endUnixMillis() == (stored == null ? 0 : stored.endUnixMillis());
  }

  void registerMaintenance(MaintenanceWindow window, long nowNanos) {
    maintenanceByName.put(window.name(), new MaintenanceRequest(window, nowNanos));
  }

  void cancelMaintenanceRequest(String name) {
    maintenanceByName.remove(name);
  }

  List<MaintenanceWindow> getMaintenanceWindows() {
    return maintenanceByName.values().stream().map(MaintenanceRequest::window).toList();
  }

  /** Drops the windows that are applied or over, so that none is proposed again. */
  void onRingChanged(Ring ring, long nowUnixMillis) {
    updateRequestedRecovery(ring);
    maintenanceByName
        .values()
        .removeIf(
            it ->
                isApplied(it.window(), ring)
                    || (it.window().endUnixMillis() != 0
                        && it.window().endUnixMillis() <= nowUnixMillis));
  }

  void expireRequests(long nowNanos) {
    isRecoverCommandRunning &= nowNanos - lastRecoveryRequestNanos <= LIFETIME_NANOS;
    maintenanceByName.values().removeIf(it -> nowNanos - it.lastRequestNanos() > LIFETIME_NANOS);
    removalsByName.values().removeIf(it -> nowNanos - it.lastRequestNanos > LIFETIME_NANOS);
  }

  /**
   * Fails the pending removals of members of {@code rack}, or all if it has none. One that has
   * already failed keeps its cause.
   */
  void failRemovals(Ring ring, String rack, String failure) {
    List<String> pendingNames = getNamesToRemove();
    List<String> rackNames =
        ring.getMembers().stream()
            .filter(it -> it.rack().equals(rack) && pendingNames.contains(it.name()))
            .map(Member::name)
            .toList();
    List<String> failedNames = rackNames.isEmpty() ? pendingNames : rackNames;
    removalsByName.entrySet().stream()
        .filter(entry -> failedNames.contains(entry.getKey()))
        .forEach(entry -> entry.getValue().failure = failure);
  }

  /** Fails a removal that was aborted, so that its command does not begin it again. */
  void onChangeAborted(String name, String cause) {
    Removal removal = removalsByName.get(name);
    if (removal != null) {
      removal.failure = "the removal of %s was aborted, because %s".formatted(name, cause);
    }
  }

  List<String> getNamesToRemove() {
    return removalsByName.entrySet().stream()
        .filter(entry -> entry.getValue().failure.isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  void registerAbort(int jointEpoch) {
    epochToAbort = jointEpoch;
  }

  boolean isAbortRequested(int epoch) {
    return epochToAbort == epoch;
  }

  void registerRecovery(Ring ring, long nowNanos) {
    isRecoverCommandRunning = true;
    lastRecoveryRequestNanos = nowNanos;
    updateRequestedRecovery(ring);
  }

  private void updateRequestedRecovery(Ring ring) {
    if (isRecoverCommandRunning && ring.getKind() == Ring.Kind.RECOVERY) {
      requestedRecoveryEpoch = ring.getEpoch();
    }
  }

  /** Paxos can choose the proposal of a failed command much later, without such a request. */
  boolean isRecoveryRequested(int epoch) {
    return requestedRecoveryEpoch == epoch;
  }

  boolean hasRequests(int epoch) {
    return !removalsByName.isEmpty()
        || !maintenanceByName.isEmpty()
        || isAbortRequested(epoch)
        || isRecoveryRequested(epoch);
  }
}
