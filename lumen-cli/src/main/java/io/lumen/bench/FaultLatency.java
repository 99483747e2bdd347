package io.lumen.bench;

import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The latency of the requests that were due during a fault, for the keys homed on the faulty node,
 * and separately for those whose preferred coordinator it is. Thread-safe.
 */
public final class FaultLatency implements BatchListener {
  private record Window(String nodeName, long startNanos, long endNanos) {}

  private final Ring ring;
  private final long timeoutNanos;
  private final List<Window> windows = new CopyOnWriteArrayList<>();
  private final LoadStatistics homed = new LoadStatistics();
  private final LoadStatistics coordinated = new LoadStatistics();

  /** Attributes keys to nodes by {@code ring}. */
  public FaultLatency(Ring ring, LoadSchedule schedule) {
    this.ring = ring;
    timeoutNanos = schedule.timeoutNanos();
  }

  /** Declares a fault, no later than its start. Times are those of {@link System#nanoTime}. */
  public void addWindow(String nodeName, long startNanos, long endNanos) {
    if (ring.getMembers().stream().noneMatch(member -> member.name().equals(nodeName))) {
      throw new IllegalArgumentException("The ring has no node named '" + nodeName + "'");
    }
    windows.add(new Window(nodeName, startNanos, endNanos));
  }

  /** Declares a fault given as {@code NAME,START,END}, in Unix seconds. */
  public void addWindow(String text) {
    if (!text.matches("[^,]+(,[0-9]+(\\.[0-9]+)?){2}")) {
      throw new IllegalArgumentException(
          "--fault-window must be NAME,START,END in Unix seconds, but is '" + text + "'");
    }
    String[] fields = text.split(",", -1);
    long nowNanos = System.nanoTime();
    double nowSeconds = LoadSchedule.toUnixSeconds(nowNanos);
    addWindow(
        fields[0],
        nowNanos + Workload.toNanos(Double.parseDouble(fields[1]) - nowSeconds),
        nowNanos + Workload.toNanos(Double.parseDouble(fields[2]) - nowSeconds));
  }

  @Override
  public void onCompletion(LoadBatch batch) {
    for (Window window : windows) {
      if (batch.scheduledNanos[0] - window.endNanos() < 0
          && batch.completionNanos - window.startNanos() >= 0) {
        List<Member> homes = ring.getReplicaSet(batch.partition).homes();
        for (int homeIndex = 0; homeIndex < homes.size(); homeIndex++) {
          if (homes.get(homeIndex).name().equals(window.nodeName())) {
            record(batch, window, homeIndex == ring.getPreferredHome(batch.partition));
          }
        }
      }
    }
  }

  private synchronized void record(LoadBatch batch, Window window, boolean isCoordinator) {
    homed.record(batch, window.startNanos(), window.endNanos(), timeoutNanos);
    if (isCoordinator) {
      coordinated.record(batch, window.startNanos(), window.endNanos(), timeoutNanos);
    }
  }

  /** Adds the figures to {@code report}, if there was a fault. */
  public synchronized void describe(Map<String, Object> report) {
    if (!windows.isEmpty()) {
      report.put("fault_count", windows.size());
      report.put("fault_request_count", homed.getSuccessCount() + homed.getErrorCount());
      report.put("fault_error_count", homed.getErrorCount());
      homed.describeLatency("fault_homed_", report);
      coordinated.describeLatency("fault_coordinated_", report);
    }
  }
}
