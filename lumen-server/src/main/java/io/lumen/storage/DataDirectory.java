package io.lumen.storage;

import io.lumen.storage.Identity.LogRange;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a data directory is intact or lost, and owns its disk ID.
 *
 * <p>Invariant: a new disk ID is durable before any evidence of the loss is removed.
 */
final class DataDirectory {
  /** An empty file that exists only between a clean stop and the next start. */
  private static final String CLEAN_STOP_FILE_NAME = "clean-stop";

  private final Disk disk;
  private final RandomGenerator random;
  private final @Nullable String lossReason;
  private final boolean wasEmpty;
  private Identity identity;

  /** Checks the directory's owner, replays the log through {@code recovery}, and repairs it. */
  DataDirectory(
      Disk disk,
      StorageConfig config,
      String nodeName,
      String rack,
      RandomGenerator random,
      LogRecovery recovery) {
    this.disk = disk;
    this.random = random;
    Map<String, Long> files = disk.listFiles();
    boolean hasIdentityFile = files.containsKey(Identity.FILE_NAME);
    boolean isCleanlyStopped = files.containsKey(CLEAN_STOP_FILE_NAME);
    wasEmpty = !hasIdentityFile && recovery.getSegments().isEmpty();
    Identity stored = hasIdentityFile ? Identity.read(disk) : null;
    if (stored == null) {
      lossReason =
          (wasEmpty ? "The data directory is empty: path=" : "Missing or damaged file: path=")
              + disk.getPath(wasEmpty ? "" : Identity.FILE_NAME);
      recovery.replay(LogReader.ANY_LOG_ID);
    } else {
      checkOwner("name", stored.nodeName(), nodeName);
      checkOwner("rack", stored.rack(), rack);
      String copyReason = detectCopy(stored, config.isMovedDirectory(), isCleanlyStopped);
      recovery.replay(stored.logId());
      lossReason = copyReason != null ? copyReason : recovery.findNewDamage(stored.knownDamage());
    }
    boolean isIntact = stored != null && lossReason == null;
    long diskId = stored != null && isIntact ? stored.diskId() : createId();
    long logId = recovery.getLogId() == LogReader.ANY_LOG_ID ? createId() : recovery.getLogId();
    List<LogRange> damage =
        stored != null && isIntact ? stored.knownDamage() : recovery.getDamage();
    identity = new Identity(nodeName, rack, diskId, logId, disk.getFingerprint(), damage);
    if (!identity.equals(stored)) {
      identity.write(disk);
    }
    if (isCleanlyStopped) {
      disk.deleteFile(CLEAN_STOP_FILE_NAME);
    }
    recovery.prepareForAppending();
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

  void replaceDiskId() {
    Identity replacement = identity.withDiskId(createId());
    replacement.write(disk);
    identity = replacement;
  }

  void markCleanStop() {
    disk.writeFile(CLEAN_STOP_FILE_NAME, new byte[0]);
  }

  private void checkOwner(String setting, String storedValue, String configuredValue) {
    if (!storedValue.equals(configuredValue)) {
      throw new StorageException(
          "The data directory belongs to a node with another %s: path=%s, stored=%s, configured=%s"
              .formatted(setting, disk.getPath(Identity.FILE_NAME), storedValue, configuredValue));
    }
  }

  private @Nullable String detectCopy(Identity stored, boolean isMoved, boolean isCleanlyStopped) {
    if (stored.fingerprint().equals(disk.getFingerprint()) || (isMoved && isCleanlyStopped)) {
      return null;
    }
    if (isMoved) {
      throw new StorageException(
          "The data directory is declared as moved, but its node was not stopped cleanly; start"
              + " without the declaration to take a new disk ID: missingPath="
              + disk.getPath(CLEAN_STOP_FILE_NAME));
    }
    return "The data directory is a copy: path=%s, storedFingerprint=%s, actualFingerprint=%s"
        .formatted(disk.getPath(""), stored.fingerprint(), disk.getFingerprint());
  }

  private long createId() {
    long id = random.nextLong();
    return id == 0 ? createId() : id;
  }
}
