package io.lumen.cutoff;

import io.lumen.peer.LogText;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.protocol.WriterTimes;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.storage.Admission;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces receive times that a wrong clock has put in the future, because one of them makes this
 * home abstain from each new cut-off. Digests omit the time, so anti-entropy does not find them.
 *
 * <p>Invariant: a record only gets an earlier time that a co-replica has for the same version and
 * value, as in any merge of copies. So no clock is trusted. The event loop owns it.
 */
final class FutureTimeRepair {
  private static final Logger LOG = LoggerFactory.getLogger(FutureTimeRepair.class);

  /** No writer's time is further ahead of a home's clock. */
  private static final long MAX_LEAD_SECONDS = 120;

  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final NodeContext context;
  private final PeerLinks links;
  private boolean isRunning;
  private long nextLogNanos;

  FutureTimeRepair(NodeContext context, PeerLinks links) {
    this.context = context;
    this.links = links;
    nextLogNanos = context.scheduler.getNanos();
  }

  /** Starts a pass over the live records if one of them may have a future time. */
  void startPassIfDue() {
    if (!isRunning && context.store.getHighestTime().getUnixSeconds() > getMaxTime()) {
      isRunning = true;
      scheduleStep(0);
    }
  }

  private long getMaxTime() {
    return context.clocks.getUnixMillis() / 1000 + MAX_LEAD_SECONDS;
  }

  private void scheduleStep(long from) {
    context.scheduler.schedule(STEP_DELAY_NANOS, () -> runStep(from));
  }

  private void runStep(long from) {
    if (from == Positions.END) {
      isRunning = false;
      context.store.getHighestTime().startScan();
      return;
    }
    ReplicaSet set = context.currentRing.getReplicaSet(Positions.getPartition(from));
    long rangeEnd = PartitionSets.findRunEnd(PartitionSets.fromRanges(set.ranges()), from);
    int maxBytes = context.store.getCommitBufferBytes() / 16;
    long end = context.store.limitInterval(from, rangeEnd, RecordBatch.MAX_RECORDS, maxBytes);
    long maxTime = getMaxTime();
    var records = new ByteSink();
    context.store.visit(
        from,
        end,
        (buffer, offset, _) -> {
          if (Records.getReceiveTime(buffer, offset) > maxTime) {
            Records.appendCopy(records, buffer, offset);
          }
        });
    if (records.getSize() == 0 || set.findHome(context.getDiskId()) < 0) {
      scheduleStep(end);
    } else {
      new Step(set, records, end).requestVersions();
    }
  }

  /** The records with future times in one interval, and the requests for their versions. */
  private final class Step {
    final RecordBatch batch = new RecordBatch();
    final int epoch = context.currentRing.getEpoch();
    final List<Member> coReplicas;
    final long end;
    int pendingCount;
    boolean hasChanged;

    Step(ReplicaSet set, ByteSink records, long end) {
      this.end = end;
      batch.wrapPrefix(records.getBuffer(), 0, records.getSize(), Records.ABSENT);
      coReplicas = set.homes().stream().filter(it -> it.diskId() != context.getDiskId()).toList();
      pendingCount = coReplicas.size();
    }

    void requestVersions() {
      var keys = new ByteSink();
      for (int index = 0; index < batch.getCount(); index++) {
        Records.appendVersion(keys, batch.getBuffer(), batch.getOffset(index));
      }
      for (Member home : coReplicas) {
        links.call(
            home.diskId(), FrameType.INSPECT, keys.toBuffer(), (_, reply) -> handleReply(reply));
      }
    }

    void handleReply(@Nullable Frame reply) {
      if (reply != null && reply.status() == Status.OK) {
        adoptEarlierTimes(new RecordBatch().wrapVersions(reply.body()));
      }
      if (--pendingCount > 0) {
        return;
      }
      // A later ring may have dropped these records.
      if (hasChanged && epoch == context.currentRing.getEpoch()) {
        context.store.admit(batch, Admission.Purpose.REPAIR, ConflictRule.PREFER_STORED);
        context.store.writeAdmitted(batch, false, new WriteResult[batch.getCount()]);
        context.committer.requestCommit();
      }
      logRemainingKey();
      scheduleStep(end);
    }

    /** A time that the writer has stated is part of the reading, and stays. */
    void adoptEarlierTimes(RecordBatch versions) {
      ByteBuffer own = batch.getBuffer();
      ByteBuffer other = versions.getBuffer();
      for (int index = 0; index < Math.min(batch.getCount(), versions.getCount()); index++) {
        int ownOffset = batch.getOffset(index);
        int otherOffset = versions.getOffset(index);
        long time = Records.getReceiveTime(other, otherOffset);
        if (Records.compareVersions(own, ownOffset, other, otherOffset) == 0
            && WriterTimes.getTime(own, ownOffset) == WriterTimes.NONE
            && time < Records.getReceiveTime(own, ownOffset)) {
          own.putInt(ownOffset + Records.RECEIVE_TIME_OFFSET, (int) time);
          hasChanged = true;
        }
      }
    }

    void logRemainingKey() {
      long nowNanos = context.scheduler.getNanos();
      for (int index = 0; index < batch.getCount() && nowNanos - nextLogNanos >= 0; index++) {
        long time = Records.getReceiveTime(batch.getBuffer(), batch.getOffset(index));
        if (time > getMaxTime()) {
          nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
          LOG.warn(
              "A reading's time is ahead of the clock, which blocks cut-offs, and no co-replica has"
                  + " returned an earlier one; check the clocks, or write a higher version: key={},"
                  + " readingTime={}",
              LogText.escapeKey(Records.copyKey(batch.getBuffer(), batch.getOffset(index))),
              time);
        }
      }
    }
  }
}
