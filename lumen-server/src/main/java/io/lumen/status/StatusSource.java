package io.lumen.status;

import io.lumen.membership.Membership;
import io.lumen.metrics.NodeStatistics;
import io.lumen.routing.Directory;
import io.lumen.storage.RecordStore;

/** What a node shows of itself to operators. Call it on the node's event loop, and only read. */
public interface StatusSource {
  String getName();

  Directory getDirectory();

  Membership getMembership();

  RecordStore getStore();

  NodeStatistics getStatistics();

  /** Returns whether this node is in the ring and votes on all its partitions. */
  boolean isVoting();

  /** Returns how many of its partitions this node still has to catch up on or copy. */
  int getPendingPartitionCount();

  /** Returns what the node is doing or waiting for, in words; "serving" when there is nothing. */
  String getActivity();
}
