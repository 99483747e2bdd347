package io.lumen.storage;

import io.lumen.storage.Identity.CleanStop;
import io.lumen.storage.Identity.LogRange;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a data directory is intact or lost, and owns its disk ID.
 *
 * <p>Invariant: a new disk ID is durable before any evidence of the loss is removed.
 *
 * <p>A move may be declared late. A copy that has committed only erasures ({@link LateMove}) has
 * cast no vote since the clean stop, so the declaration restores the disk ID of that stop.
 */
final class DataDirectory {
  private final Disk disk;
  private final RandomGenerator random;
  private final @Nullable String lossReason;
  private final boolean wasEmpty;
  private final boolean hasNewDamage;
  private Identity identity;

  /** Checks the directory's owner, replays the log through {@code recovery}, and repairs it. */
  DataDirectory(
      Disk disk,
      StorageConfig config,
      String nodeName,
      String rack,
      RandomGenerator random,
      LogRecovery recovery,
      MetadataTable metadata) {
    this.disk = disk;
    this.random = random;
    Map<String, Long> files = disk.listFiles();
    boolean hasIdentityFile = files.containsKey(Identity.FILE_NAME);
    wasEmpty = !hasIdentityFile && recovery.getSegments().isEmpty();
    Identity stored = hasIdentityFile ? Identity.read(disk) : null;
    if (stored != null) {
      checkOwner("name", stored.nodeName(), nodeName);
      checkOwner("rack", stored.rack(), rack);
    }
    recovery.replay(stored == null ? LogReader.ANY_LOG_ID : stored.logId());
    CleanStopMarker marker = CleanStopMarker.findMarker(disk, files.keySet(), recovery);
    boolean isCleanlyStopped = marker != null;
    long diskId;
    List<LogRange> knownDamage = stored == null ? List.of() : stored.knownDamage();
    String damageReason =
        wasEmpty ? null : recovery.findNewDamage(knownDamage, marker == null ? 0 : marker.commit());
    hasNewDamage = damageReason != null || (stored == null && !wasEmpty);
    List<LogRange> damage = recovery.getDamage();
    if (damage.isEmpty() && (damageReason != null || !knownDamage.isEmpty())) {
      damage = List.of(LogRange.EMPTY);
    }
    CleanStop original = null;
    if (stored == null) {
      lossReason =
          (wasEmpty ? "The data directory is empty: path=" : "Missing or damaged file: path=")
              + disk.getPath(wasEmpty ? "" : Identity.FILE_NAME);
      diskId = createId();
    } else {
      boolean isCopy = !disk.hasFingerprint(stored.fingerprint());
      long publishedCommit = LateMove.findLastUnmarkedCommit(metadata, recovery.getCommit());
      CleanStop move = findMove(stored, isCopy, isCleanlyStopped, publishedCommit);
      if (config.isMovedDirectory() && isCopy && !isCleanlyStopped) {
        throw new StorageException(
            "The data directory is declared as moved, but its node was not stopped cleanly; start"
                + " without the declaration to take a new disk ID: missingPath="
                + disk.getPath(CleanStopMarker.FILE_NAME));
      }
      if (isCopy) {
        allocateCopiedSegments(recovery.getSegments());
      }
      if (damageReason != null) {
        lossReason = damageReason;
        diskId = createId();
      } else if (isCopy && !config.isMovedDirectory()) {
        lossReason = describeCopy(stored, move != null);
        diskId = createId();
        original = move;
      } else {
        lossReason = null;
        diskId = config.isMovedDirectory() && move != null ? move.diskId() : stored.diskId();
        damage = knownDamage;
        original = diskId == stored.diskId() ? stored.original() : null;
      }
    }
    long logId = recovery.getLogId() == LogReader.ANY_LOG_ID ? createId() : recovery.getLogId();
    List<Long> formerDiskIds =
        stored != null ? stored.listFormerDiskIds(diskId) : wasEmpty ? List.of() : List.of(0L);
    identity =
        new Identity(
            nodeName, rack, diskId, logId, disk.getFingerprint(), damage, original, formerDiskIds);
    if (!identity.equals(stored)) {
      identity.write(disk);
    }
    if (marker != null) {
      marker.removeMarker(disk);
    }
    recovery.prepareForAppending(disk);
  }

  Identity getIdentity() {
    return identity;
  }

  @Nullable String getLossReason() {
    return lossReason;
  }

  boolean wasEmpty() {
    return wasEmpty;
  }

  /** Returns whether this start found damage that no earlier one had. */
  boolean hasNewDamage() {
    return hasNewDamage;
  }

  void replaceDiskId() {
    Identity replacement = identity.withDiskId(createId());
    replacement.write(disk);
    identity = replacement;
  }

  void markCleanStop(Segments segments, long durableCommit) {
    CleanStopMarker.writeMarker(disk, segments, identity.logId(), durableCommit);
  }

  /** A commit into a hole would fail. A refusal leaves the identity and the clean stop intact. */
  private void allocateCopiedSegments(Segments segments) {
    long missingBytes = 0;
    for (Segments.Segment segment : segments.getOverlapping(0, Long.MAX_VALUE)) {
      missingBytes += disk.allocateHoles(segment.getFileName());
    }
    if (missingBytes > 0) {
      throw new StorageException(
          "The data directory is a sparse or reflink copy whose volume lacks space: path=%s, missingBytes=%d"
              .formatted(disk.getPath(""), missingBytes));
    }
  }

  private void checkOwner(String setting, String storedValue, String configuredValue) {
    if (!storedValue.equals(configuredValue)) {
      throw new WrongOwnerException(
          "The data directory belongs to a node with another %s: path=%s, stored=%s, configured=%s"
              .formatted(setting, disk.getPath(Identity.FILE_NAME), storedValue, configuredValue));
    }
  }

  /** Returns the clean stop whose disk ID a declared move keeps or restores, or null. */
  private static @Nullable CleanStop findMove(
      Identity stored, boolean isCopy, boolean isCleanlyStopped, long commit) {
    if (isCopy && !isCleanlyStopped) {
      return null;
    } else if (stored.original() != null && stored.original().commit() == commit) {
      return stored.original();
    }
    return isCopy ? new CleanStop(stored.diskId(), commit) : null;
  }

  private String describeCopy(Identity stored, boolean canDeclareMove) {
    return "The data directory is a copy%s: path=%s, storedFingerprint=%s, actualFingerprint=%s"
        .formatted(
            canDeclareMove
                ? ". If it was moved and the node does not rejoin, restart it once with --moved"
                : "",
            disk.getPath(""),
            stored.fingerprint(),
            disk.getFingerprint());
  }

  private long createId() {
    long id = random.nextLong();
    return id == 0 ? createId() : id;
  }
}
