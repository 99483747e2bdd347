package io.lumen.status;

import io.lumen.membership.DataPathReport;
import io.lumen.membership.Membership;
import io.lumen.membership.Problem;
import io.lumen.metrics.NodeStatistics;
import io.lumen.protocol.StopPreparation;
import io.lumen.routing.Directory;
import io.lumen.storage.RecordStore;
import java.util.function.Consumer;

/** What a node shows of itself to operators. Call it on the node's event loop, and only read. */
public interface StatusSource {
  String getName();

  Directory getDirectory();

  Membership getMembership();

  RecordStore getStore();

  ClusterMonitor getClusterMonitor();

  NodeStatistics getStatistics();

  /** Returns whether this node is in the ring and votes on all its partitions. */
  boolean isVoting();

  /** Returns whether this node votes, and has the other homes' answers for the open cut-offs. */
  boolean hasRefreshed();

  /** Returns whether it votes, but lacks a closed cut-off or open answers. It may be ready. */
  boolean lacksCutoffRecords();

  /** Returns whether it has also kept up with its co-replicas since it began to vote. */
  boolean hasStarted();

  /** Returns whether this node knows that the cluster has another ring than its own. */
  boolean isRingOutdated();

  DataPathReport createDataPathReport();

  /** Sends {@code request} to a home, and calls back on the event loop only if that answers it. */
  void prepareStop(long diskId, StopPreparation request, Consumer<StopPreparation.Reply> callback);

  /** Returns whether this node has started, reaches a quorum, and has no problem but warnings. */
  default boolean isReady() {
    return hasStarted()
        && !getClusterMonitor().isIsolated()
        && getMembership().getLocalProblems().getProblems().stream()
            .noneMatch(Problem::preventsReadiness);
  }

  CatchUpProgress getCatchUpProgress();

  /** Returns what the node is doing or waiting for, in words; "serving" when there is nothing. */
  String getActivity();

  /** Returns why {@link #hasStarted} is false, or an empty string if it is true. */
  default String describeStartup() {
    if (!hasRefreshed()) {
      return getActivity();
    }
    return hasStarted() ? "" : "waiting until it keeps up with its co-replicas";
  }
}
