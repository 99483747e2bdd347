package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.ring.PartitionRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One key, every version that was sent for it, and what clients were told about them. */
public final class Meter {
  final byte[] key;
  final int partition;
  final List<Version> versions = new ArrayList<>();

  /** The highest acknowledged sequence as of each virtual time at which it rose. */
  private final TreeMap<Long, Long> acknowledgements = new TreeMap<>();

  /** The highest sequence that a read has returned. */
  long readSequence = Records.ABSENT;

  /** The highest sequence of {@link #versions}. */
  long lastSequence = Records.ABSENT;

  /**
   * A version that was durable on all three homes when a ring change began.
   *
   * @param maxReceiveTime the latest of their receive times
   * @param versionCount the size of {@link #versions} at that time
   */
  record ReplicatedVersion(Version version, long maxReceiveTime, int versionCount) {}

  @Nullable ReplicatedVersion replicatedVersion;

  Meter(byte[] key) {
    this.key = key;
    partition = Partitions.compute(key);
  }

  /** Creates a version whose value, of at least {@code valueLength} bytes, no other one has. */
  public Version createVersion(long sequence, int valueLength) {
    boolean isUniqueSequence = sequence > lastSequence;
    byte[] value = new byte[isUniqueSequence ? valueLength : Math.max(Long.BYTES, valueLength)];
    new SplittableRandom(31L * versions.size() + partition).nextBytes(value);
    lastSequence = Math.max(lastSequence, sequence);
    versions.add(new Version(this, sequence, value));
    return versions.getLast();
  }

  boolean isIn(PartitionRange range) {
    return partition >= range.first() && partition <= range.last();
  }

  /** Creates the version that follows the highest one. */
  public Version createNextVersion(int valueLength) {
    return createVersion(lastSequence + 1, valueLength);
  }

  /** Returns the version that an encoded record holds, and checks that it may be seen. */
  Version identify(ByteBuffer buffer, int offset) {
    long sequence = Records.getSequence(buffer, offset);
    int valueOffset = offset + Records.HEADER_BYTES + key.length;
    ByteBuffer value = buffer.slice(valueOffset, Records.getValueLength(buffer, offset));
    for (Version version : versions.reversed()) {
      if (version.sequence == sequence && value.equals(ByteBuffer.wrap(version.value))) {
        version.recordAppearance();
        checkNoLaterConflict(version);
        return version;
      }
    }
    Invariant.P7.check(false, "%s has a value for sequence %d that nobody wrote", this, sequence);
    throw new AssertionError("Unreachable");
  }

  /** No home may store a later value for the latest sequence once all homes have held one. */
  private void checkNoLaterConflict(Version version) {
    if (replicatedVersion != null
        && version.sequence == lastSequence
        && version.sequence == replicatedVersion.version().sequence) {
      Invariant.OUTCOME.check(
          versions.indexOf(version) < replicatedVersion.versionCount(),
          "%s has appeared with a later value, although all homes held another",
          version);
    }
  }

  void recordAcknowledgement(long sequence, long nowNanos) {
    if (sequence > getAcknowledgedSequence()) {
      acknowledgements.put(nowNanos, sequence);
    }
  }

  long getAcknowledgedSequence() {
    return getAcknowledgedSequenceBefore(Long.MAX_VALUE);
  }

  long getAcknowledgedSequenceBefore(long nanos) {
    Map.Entry<Long, Long> entry = acknowledgements.lowerEntry(nanos);
    return entry == null ? Records.ABSENT : entry.getValue();
  }

  /** Lowers what must be kept to {@code sequence}, because an operator accepts data loss. */
  void acceptLossAbove(long sequence) {
    acknowledgements.replaceAll((nanos, acknowledged) -> Math.min(acknowledged, sequence));
    readSequence = Math.min(readSequence, sequence);
    replicatedVersion = null;
  }

  @Override
  public String toString() {
    return new String(key, UTF_8).strip() + "@" + partition;
  }
}
