package io.lumen.storage;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A sparse map from log positions to commit numbers: the positions to which the start can move. */
final class Checkpoints {
  /**
   * Every commit with a lower number than {@code commit} is before {@code position}.
   *
   * @param payloadBytes the payload of those commits, from an arbitrary origin
   */
  record Checkpoint(long position, long commit, long payloadBytes) {}

  private static final int CHECKPOINTS_PER_SEGMENT = 4;
  private static final int REPLAY_CHECKPOINT_COUNT = 16_384;

  private final NavigableMap<Long, Checkpoint> checkpointsByPosition = new TreeMap<>();

  /** The unretired commits that are larger than each later one, in log order. */
  private final ArrayDeque<CommitHeader> largestCommits = new ArrayDeque<>();

  private int spacingBytes;
  private long nextPosition;
  private long payloadBytes;
  private double paddingFactor = 1;

  /** The replay spaces checkpoints for small segments, which a full disk may have to keep. */
  Checkpoints(StorageConfig config, long logBytes) {
    spacingBytes =
        Math.clamp(
            logBytes / REPLAY_CHECKPOINT_COUNT,
            config.withSmallSegments().minSegmentBytes() / CHECKPOINTS_PER_SEGMENT,
            config.minSegmentBytes() / CHECKPOINTS_PER_SEGMENT);
  }

  /** Spaces further checkpoints for the segments of {@code config}. */
  void setSpacing(StorageConfig config) {
    spacingBytes = config.minSegmentBytes() / CHECKPOINTS_PER_SEGMENT;
  }

  /** Reports a durable commit, in log order. */
  void add(CommitHeader header) {
    long position = header.getEndPosition();
    payloadBytes += header.getPayloadBytes();
    while (!largestCommits.isEmpty() && largestCommits.getLast().getSize() <= header.getSize()) {
      largestCommits.removeLast();
    }
    largestCommits.addLast(header);
    if (position >= nextPosition) {
      add(position, header.commit() + 1);
    }
  }

  /**
   * Adds the end of the last durable commit, whatever its distance from the previous checkpoint.
   */
  Checkpoint add(long position, long nextCommit) {
    var checkpoint = new Checkpoint(position, nextCommit, payloadBytes);
    checkpointsByPosition.put(position, checkpoint);
    nextPosition = position + spacingBytes;
    Checkpoint first = checkpointsByPosition.firstEntry().getValue();
    if (first.payloadBytes() < payloadBytes) {
      paddingFactor =
          (double) (position - first.position()) / (payloadBytes - first.payloadBytes());
    }
    return checkpoint;
  }

  /** Returns the log bytes per payload byte, in the part of the log that is not retired. */
  double getPaddingFactor() {
    return paddingFactor;
  }

  /** Returns the size of the largest unretired commit. The start cannot move into a commit. */
  int getLargestCommitBytes() {
    return largestCommits.isEmpty() ? 0 : largestCommits.getFirst().getSize();
  }

  @Nullable Checkpoint findAtOrBefore(long position) {
    return getValue(checkpointsByPosition.floorEntry(position));
  }

  @Nullable Checkpoint findAtOrAfter(long position) {
    return getValue(checkpointsByPosition.ceilingEntry(position));
  }

  void removeThrough(long position) {
    checkpointsByPosition.headMap(position, true).clear();
    while (!largestCommits.isEmpty() && largestCommits.getFirst().getEndPosition() <= position) {
      largestCommits.removeFirst();
    }
  }

  private static @Nullable Checkpoint getValue(Map.@Nullable Entry<Long, Checkpoint> entry) {
    return entry == null ? null : entry.getValue();
  }
}
