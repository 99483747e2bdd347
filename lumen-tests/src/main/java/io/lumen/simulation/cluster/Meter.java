package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.ring.PartitionRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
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

  private final Map<KeyVersion, Version> conflictMarkers = new HashMap<>();

  /** The highest acknowledged version as of each virtual time at which it rose. */
  private final TreeMap<Long, KeyVersion> acknowledgements = new TreeMap<>();

  /** The highest version that a read has returned. */
  private KeyVersion readVersion = KeyVersion.NEVER_WRITTEN;

  /** The highest lower bound that SUPERSEDED, STALE_GENERATION or CONFLICT has reported. */
  KeyVersion reportedVersion = KeyVersion.NEVER_WRITTEN;

  /** The highest of {@link #versions}. */
  private KeyVersion lastVersion = KeyVersion.NEVER_WRITTEN;

  /** The sequence of {@link #getLastVersion}. */
  long lastSequence = Records.ABSENT;

  /**
   * A version that was durable on all three homes when a ring change began.
   *
   * @param maxReceiveTime the latest of their receive times
   * @param versionCount the size of {@link #versions} at that time
   */
  record ReplicatedVersion(Version version, long maxReceiveTime, int versionCount) {}

  @Nullable ReplicatedVersion replicatedVersion;

  /** An acknowledged write, which its homes have taken with a time of at most {@code maxTime}. */
  record TimedWrite(KeyVersion version, long maxTime, long answerNanos) {}

  final List<TimedWrite> timedWrites = new ArrayList<>();

  Meter(byte[] key) {
    this.key = key;
    partition = Partitions.compute(key);
  }

  /** Creates a reading of the last generation. */
  public Version createVersion(long sequence, int valueLength) {
    return createVersion(new KeyVersion(lastVersion.generation(), sequence, false), valueLength);
  }

  /** Creates a reading whose value, of at least {@code valueLength} bytes, no other one has. */
  Version createVersion(KeyVersion keyVersion, int valueLength) {
    boolean isUnique = keyVersion.isAbove(lastVersion);
    byte[] value = new byte[isUnique ? valueLength : Math.max(Long.BYTES, valueLength)];
    new SplittableRandom(31L * versions.size() + partition).nextBytes(value);
    return addVersion(keyVersion, value);
  }

  /** Returns the deletion or the reset marker with this version, which it creates if necessary. */
  Version getTombstone(KeyVersion keyVersion) {
    List<Version> existing = findVersions(keyVersion);
    return existing.isEmpty() ? addVersion(keyVersion, new byte[0]) : existing.getFirst();
  }

  Version addVersion(KeyVersion keyVersion, byte[] value) {
    lastVersion = chooseHigher(lastVersion, keyVersion);
    lastSequence = lastVersion.sequence();
    versions.add(new Version(this, keyVersion, value));
    return versions.getLast();
  }

  /** Returns one element for each value that was created with {@code keyVersion}. */
  List<Version> findVersions(KeyVersion keyVersion) {
    return versions.stream().filter(it -> it.keyVersion.equals(keyVersion)).toList();
  }

  KeyVersion getLastVersion() {
    return lastVersion;
  }

  static KeyVersion chooseHigher(KeyVersion left, KeyVersion right) {
    return left.isAbove(right) ? left : right;
  }

  boolean isIn(PartitionRange range) {
    return partition >= range.first() && partition <= range.last();
  }

  /** Creates the version that follows the highest one. */
  public Version createNextVersion(int valueLength) {
    return createVersion(lastSequence + 1, valueLength);
  }

  boolean hasHigherConflict(KeyVersion keyVersion) {
    return versions.stream()
        .anyMatch(it -> it.keyVersion.isAbove(keyVersion) && hasSeveralValues(it.keyVersion));
  }

  private Version getMarker(KeyVersion keyVersion) {
    Version marker =
        conflictMarkers.computeIfAbsent(
            keyVersion, _ -> new Version(this, keyVersion, new byte[0]));
    marker.isConflictMarker = true;
    return marker;
  }

  /** As {@link #identify}. A conflict also hides whether a lower version has had a later value. */
  Version identifyInCutoff(ByteBuffer buffer, int offset) {
    KeyVersion keyVersion = KeyVersion.fromRecord(buffer, offset);
    return ConflictMarkers.isMarker(buffer, offset) && hasHigherConflict(keyVersion)
        ? getMarker(keyVersion)
        : identify(buffer, offset);
  }

  /** Returns the version that an encoded record holds, and checks that it may be seen. */
  Version identify(ByteBuffer buffer, int offset) {
    KeyVersion keyVersion = KeyVersion.fromRecord(buffer, offset);
    if (ConflictMarkers.isMarker(buffer, offset)) {
      Invariant.P7.check(
          hasSeveralValues(keyVersion),
          "%s#%s has a conflict without two values",
          this,
          keyVersion);
      return getMarker(keyVersion);
    }
    int valueOffset = offset + Records.HEADER_BYTES + key.length;
    ByteBuffer value = buffer.slice(valueOffset, Records.getValueLength(buffer, offset));
    for (Version version : versions.reversed()) {
      if (version.keyVersion.equals(keyVersion) && value.equals(ByteBuffer.wrap(version.value))) {
        version.recordAppearance();
        checkNoLaterConflict(version);
        long receiveTime = Records.getReceiveTime(buffer, offset);
        Invariant.LIFE_CYCLE.check(
            version.foreignReceiveTime == 0
                || version.foreignReceiveTime == receiveTime
                || (version.mayHaveEarlierTime && receiveTime < version.foreignReceiveTime),
            "%s has receiveTime=%d, but was imported with %d",
            version,
            receiveTime,
            version.foreignReceiveTime);
        return version;
      }
    }
    Invariant.V1.check(!findVersions(keyVersion).isEmpty(), "nobody wrote %s#%s", this, keyVersion);
    Invariant.P7.check(false, "%s#%s has a value that nobody wrote", this, keyVersion);
    throw new AssertionError("Unreachable");
  }

  boolean hasSeveralValues(KeyVersion keyVersion) {
    return findVersions(keyVersion).stream().filter(Version::mayExist).count() > 1;
  }

  /** No home may store a later value for the last version once all homes have held one. */
  private void checkNoLaterConflict(Version version) {
    if (replicatedVersion != null
        && version.keyVersion.equals(lastVersion)
        && version.keyVersion.equals(replicatedVersion.version().keyVersion)) {
      Invariant.OUTCOME.check(
          versions.indexOf(version) < replicatedVersion.versionCount(),
          "%s has appeared with a later value, although all homes held another",
          version);
    }
  }

  void recordAcknowledgement(KeyVersion version, long nowNanos) {
    if (version.isAbove(getAcknowledgedVersion())) {
      acknowledgements.put(nowNanos, version);
    }
  }

  void recordRead(KeyVersion version) {
    readVersion = chooseHigher(readVersion, version);
  }

  KeyVersion getReadVersion() {
    return readVersion;
  }

  long getAcknowledgedSequence() {
    return getAcknowledgedVersion().sequence();
  }

  KeyVersion getAcknowledgedVersion() {
    return getAcknowledgedVersionBefore(Long.MAX_VALUE);
  }

  KeyVersion getAcknowledgedVersionBefore(long nanos) {
    Map.Entry<Long, KeyVersion> entry = acknowledgements.lowerEntry(nanos);
    return entry == null ? KeyVersion.NEVER_WRITTEN : entry.getValue();
  }

  /** Lowers what must be kept to {@code version}, because an operator accepts data loss. */
  void acceptLossAbove(KeyVersion version) {
    acknowledgements.replaceAll((_, it) -> it.isAbove(version) ? version : it);
    timedWrites.removeIf(write -> write.version().isAbove(version));
    readVersion = readVersion.isAbove(version) ? version : readVersion;
    reportedVersion = reportedVersion.isAbove(version) ? version : reportedVersion;
    replicatedVersion = null;
  }

  @Override
  public String toString() {
    return new String(key, UTF_8).strip() + "@" + partition;
  }
}
