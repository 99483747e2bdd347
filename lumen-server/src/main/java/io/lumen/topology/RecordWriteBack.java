package io.lumen.topology;

import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.OutcomeCodes;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.storage.BackgroundBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the records that a recovery may have missed to their homes, which keep the higher version.
 * Only a recovery gives up acknowledged writes; after any other change, a quorum has them all.
 *
 * <p>Invariant: a partition is marked in the commit that stores the ring after the recovery, and
 * stays marked until a quorum of its homes has durably stored each record, or has a version that is
 * at least as high. A marked partition is not dropped.
 */
final class RecordWriteBack {
  private static final Logger LOG = LoggerFactory.getLogger(RecordWriteBack.class);
  private static final String METADATA_KEY = "write-back-partitions";

  /** A step takes this share of a commit buffer at most, as a fetch does. */
  private static final int COMMIT_BUFFER_DIVISOR = 8;

  private final NodeContext context;
  private final PeerLinks links;
  private final BackgroundBudget budget;
  private final BitSet markedPartitions;

  /** The partitions whose write-back has failed in this run because a home refused a record. */
  private final BitSet refusedPartitions = new BitSet();

  /** The homes with an unanswered request. They are skipped, and get the records by repair. */
  private final Set<Long> busyDiskIds = new HashSet<>();

  /** If this is within a partition, the records of that partition before it are written back. */
  private long position;

  /** The step in flight, or the one whose delay is running. */
  private @Nullable Step step;

  RecordWriteBack(NodeContext context, PeerLinks links) {
    this.context = context;
    this.links = links;
    budget = context.store.createBackgroundBudget();
    byte[] value = context.store.getMetadata(METADATA_KEY);
    markedPartitions = value == null ? new BitSet() : BitSet.valueOf(value);
  }

  boolean isPending() {
    return !markedPartitions.isEmpty();
  }

  boolean isPending(ReplicaSet set) {
    return set.ranges().stream()
        .anyMatch(it -> !markedPartitions.get(it.first(), it.last() + 1).isEmpty());
  }

  /**
   * Returns whether a marked partition remains whose homes have refused no record. The others must
   * not delay a join, because full homes may need that join for their capacity.
   */
  boolean delaysJoin() {
    return markedPartitions.stream().anyMatch(partition -> !refusedPartitions.get(partition));
  }

  /** Call it in the commit that stores {@code next}. */
  void prepareAdoption(Ring next) {
    if (!context.store.isConverted() || !next.hasRecoveredSince(context.currentRing.getEpoch())) {
      return;
    }
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      if (!hasRemainedHome(next, partition)
          && context.store.countRecords(
                  Positions.getStart(partition), Positions.getStart(partition + 1))
              > 0) {
        markedPartitions.set(partition);
      }
    }
    if (isPending()) {
      LOG.info(
          "Writing back the records that a recovery may have missed: partitionCount={}",
          markedPartitions.cardinality());
      storeMarks();
    }
  }

  /** A recovery cannot end without the remaining homes of a partition. */
  private boolean hasRemainedHome(Ring next, int partition) {
    return context.currentRing.getRing() != null
        && context.currentRing.getReplicaSet(partition).findHome(context.getDiskId()) >= 0
        && ReplicaSet.isOldHome(next.getReplicaSet(partition).findHome(context.getDiskId()));
  }

  /** Starts the current partition again, because a recovery may have replaced its homes. */
  void onRingChanged() {
    step = null;
    position = 0;
  }

  /** Starts a step unless one runs. After a failure, it continues with the next range. */
  void resumeSteps() {
    Ring ring = context.currentRing.getRing();
    if (step != null || !isPending() || ring == null) {
      return;
    }
    int partition = markedPartitions.nextSetBit(Positions.getPartition(position));
    if (partition < 0) {
      position = 0;
      partition = markedPartitions.nextSetBit(0);
    }
    position = Math.max(position, Positions.getStart(partition));
    step = new Step(ring.getReplicaSet(partition), position);
    step.sendRecords();
  }

  private void storeMarks() {
    context.store.putMetadata(METADATA_KEY, markedPartitions.toByteArray());
    context.committer.requestCommit();
  }

  /** Returns whether {@code reply} is a vote that lists a record that the home refused. */
  private static boolean hasRefusedRecord(@Nullable Frame reply) {
    if (reply == null || reply.status() != Status.OK) {
      return false;
    }
    for (var exceptions = new ByteSource(reply.body()); exceptions.hasRemaining(); ) {
      exceptions.getUnsignedShort();
      if (exceptions.getUnsignedByte() == OutcomeCodes.encodeOutcome(Outcome.OVERLOADED)) {
        return true;
      }
    }
    return false;
  }

  /** The records of one interval, for the homes of one replica set. */
  private final class Step {
    final ReplicaSet set;
    final long from;
    final long rangeEnd;
    final long to;
    final long startNanos = context.scheduler.getNanos();
    final int maxBytes;

    /** Several only if the records of one position exceed {@code maxBytes}. */
    final List<ByteSink> frames = new ArrayList<>();

    int pendingMask;
    int storedMask;
    boolean hasEnded;
    boolean hasRefusal;

    Step(ReplicaSet set, long from) {
      this.set = set;
      this.from = from;
      rangeEnd =
          set.ranges().stream()
              .mapToLong(PartitionRange::getEndPosition)
              .filter(it -> it > from)
              .min()
              .orElseThrow();
      maxBytes =
          Math.min(
              budget.getStepBytes(), context.store.getCommitBufferBytes() / COMMIT_BUFFER_DIVISOR);
      to = context.store.limitInterval(from, rangeEnd, RecordBatch.MAX_RECORDS, maxBytes);
    }

    void sendRecords() {
      context.store.visit(from, to, (buffer, offset, _) -> addRecord(buffer, offset));
      if (frames.isEmpty()) {
        finishStep();
        return;
      }
      for (int homeIndex = 0; homeIndex < set.homes().size(); homeIndex++) {
        long diskId = set.homes().get(homeIndex).diskId();
        if (!busyDiskIds.contains(diskId)
            && !context.directory.isDown(diskId)
            && links.checkReachable(diskId)) {
          pendingMask |= 1 << homeIndex;
        }
      }
      if (!set.isQuorum(pendingMask)) {
        skipRange();
        return;
      }
      for (int mask = pendingMask; mask != 0; mask &= mask - 1) {
        sendFrame(Integer.numberOfTrailingZeros(mask), 0);
      }
    }

    void addRecord(ByteBuffer buffer, int offset) {
      if (frames.isEmpty() || frames.getLast().getSize() >= maxBytes) {
        frames.add(new ByteSink());
      }
      Records.appendCopy(frames.getLast(), buffer, offset);
    }

    void sendFrame(int homeIndex, int frameIndex) {
      long diskId = set.homes().get(homeIndex).diskId();
      busyDiskIds.add(diskId);
      links
          .getLink(diskId)
          .send(
              FrameType.WRITE_BACK,
              set.fence(),
              frames.get(frameIndex).toBuffer(),
              (link, reply) -> {
                busyDiskIds.remove(diskId);
                boolean isRefused = hasRefusedRecord(reply);
                boolean isStored = reply != null && reply.status() == Status.OK && !isRefused;
                hasRefusal |= isRefused;
                boolean isLastFrame = frameIndex == frames.size() - 1;
                if (!isLastFrame && isStored && link.isEstablished()) {
                  sendFrame(homeIndex, frameIndex + 1);
                } else {
                  recordResult(homeIndex, isLastFrame && isStored);
                }
              });
    }

    void recordResult(int homeIndex, boolean isStored) {
      if (step != this || hasEnded) {
        return;
      }
      pendingMask &= ~(1 << homeIndex);
      storedMask |= isStored ? 1 << homeIndex : 0;
      if (set.isQuorum(storedMask)) {
        finishStep();
      } else if (!set.isQuorum(storedMask | pendingMask)) {
        skipRange();
      }
    }

    void skipRange() {
      if (hasRefusal) {
        refusedPartitions.set(Positions.getPartition(from), Positions.getPartition(rangeEnd));
      }
      position = rangeEnd;
      step = null;
    }

    void finishStep() {
      hasEnded = true;
      position = to;
      markedPartitions.clear(Positions.getPartition(from), Positions.getPartition(to));
      if (!isPending()) {
        LOG.info("A quorum of their homes has all records that a recovery may have missed");
        storeMarks();
      }
      long latencyNanos = context.scheduler.getNanos() - startNanos;
      context.scheduler.schedule(
          budget.finishStep(
              BackgroundBudget.Priority.SPARE_CAPACITY,
              frames.stream().mapToLong(ByteSink::getSize).sum(),
              latencyNanos,
              0),
          () -> {
            if (step == this) {
              step = null;
              resumeSteps();
            }
          });
    }
  }
}
