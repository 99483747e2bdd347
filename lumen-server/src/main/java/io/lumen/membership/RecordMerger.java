package io.lumen.membership;

import io.lumen.membership.Message.Origin;
import io.lumen.membership.Message.Update;
import io.lumen.membership.NodeRecord.Status;
import io.lumen.network.Address;
import io.lumen.network.Scheduler;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a received record does to the table: nothing, an update, or a refutation.
 *
 * <p>An accusation that may be stale or wrong is first shown to the accused, and applied only if
 * that does not refute it in time. So the verdicts that one side of a partition reached about the
 * other do not spread when it heals.
 */
final class RecordMerger {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  private final Scheduler scheduler;
  private final NodeTable table;
  private final LocalNode localNode;
  private final Outbox outbox;
  private final RumorSpreader rumors;
  private final FailureDetector detector;
  private final long refutationTimeoutNanos;
  // Two processes with one disk ID would otherwise refute each other as fast as they can.
  private final RateLimiter refutationLimiter;

  RecordMerger(
      MembershipConfig config,
      Scheduler scheduler,
      NodeTable table,
      LocalNode localNode,
      Outbox outbox,
      RumorSpreader rumors,
      FailureDetector detector) {
    this.scheduler = scheduler;
    this.table = table;
    this.localNode = localNode;
    this.outbox = outbox;
    this.rumors = rumors;
    this.detector = detector;
    this.refutationTimeoutNanos = 2 * config.heartbeatIntervalNanos();
    this.refutationLimiter = new RateLimiter(scheduler, config.gossipIntervalNanos());
  }

  /** Merges the record that a datagram carries about its sender, and returns the sender's entry. */
  Peer mergeSender(NodeRecord record) {
    Peer peer = table.find(record.diskId());
    return peer == null || record.supersedes(peer.record) ? apply(record, true) : peer;
  }

  /** Merges records about third nodes, or about this one. */
  void mergeUpdate(Address sender, Update update) {
    for (NodeRecord record : update.records()) {
      merge(record, update.origin());
      // The sender may be waiting for this refutation. After a partition, hundreds of them are
      // gossiped at once, and a rumor can arrive later than the sender's timeout.
      if (update.origin() == Origin.CORRECTION
          && record.diskId() == localNode.getRecord().diskId()
          && localNode.getRecord().supersedes(record)) {
        outbox.send(sender, new Update(Origin.SYNC, List.of()));
      }
    }
  }

  private void merge(NodeRecord record, Origin origin) {
    Peer peer = table.find(record.diskId());
    if (peer == null) {
      // Accepting an unknown DOWN node would bring back what this node has forgotten.
      if (!record.isDown() && !record.isPlaceholder()) {
        apply(record, origin == Origin.RUMOR);
      }
      return;
    }
    if (!record.supersedes(peer.record)) {
      return;
    }
    if (record.diskId() == localNode.getRecord().diskId()) {
      refute(record);
    } else if (record.isAccusation()
        && !peer.record.isDown()
        && !peer.record.isPlaceholder()
        && (origin != Origin.RUMOR || detector.isHeard(peer))) {
      deferVerdict(peer, record);
    } else {
      apply(record, origin == Origin.RUMOR);
    }
  }

  /** Stores a record that supersedes the known one. */
  Peer apply(NodeRecord record, boolean shouldSpread) {
    Peer known = table.find(record.diskId());
    if (known != null && !known.record.isDown() && record.isDown()) {
      table.countDownVerdict();
    }
    Peer peer = table.put(record);
    if (!record.isDown()) {
      detector.onNewIncarnation(peer);
    }
    if (shouldSpread) {
      rumors.spread(peer);
    }
    return peer;
  }

  /** Stores and spreads this node's own record. */
  void publishLocalRecord() {
    rumors.spread(table.put(localNode.getRecord()));
  }

  /** Announces that this process no longer serves the disk ID of {@code record}. */
  void retireRecord(NodeRecord record) {
    rumors.spread(table.put(record.withStatus(record.incarnation(), Status.DISK_RETIRED, 0)));
  }

  private void refute(NodeRecord record) {
    if (refutationLimiter.tryAcquire()) {
      if (record.isDown()) {
        LOG.info("Refuting the verdict that this node is DOWN: {}", record.status().description);
      }
      localNode.refute(record);
      publishLocalRecord();
    }
  }

  private void deferVerdict(Peer peer, NodeRecord verdict) {
    if (peer.hasDeferredVerdict) {
      return;
    }
    peer.hasDeferredVerdict = true;
    outbox.sendCorrection(peer.record.address(), verdict);
    scheduler.schedule(
        refutationTimeoutNanos,
        () -> {
          peer.hasDeferredVerdict = false;
          if (verdict.supersedes(peer.record) && !detector.isHeard(peer)) {
            apply(verdict, false);
          }
        });
  }
}
