package io.lumen.simulation;

import io.lumen.network.Scheduler;
import io.lumen.storage.Disk;
import io.lumen.storage.DiskFullException;
import io.lumen.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A seeded data directory in memory that outlives the processes that {@link #open} it.
 *
 * <p>A commit's blocks are unsynced until its fsync completes. Directory changes are atomic and
 * durable, as {@link Disk} promises. Every method that changes the files from outside first ends
 * the process that has the disk open: its handle then reports no completion and changes nothing.
 */
public final class SimulatedDisk {
  /** The durable state of a disk at one moment. */
  public static final class Snapshot {
    private final SortedMap<String, SimulatedFile> files;
    private final long fingerprint;

    private Snapshot(SortedMap<String, SimulatedFile> files, long fingerprint) {
      this.files = files;
      this.fingerprint = fingerprint;
    }
  }

  private static final double[] SURVIVAL_PROBABILITIES = {0, 0, 0.5, 0.9, 0.99, 1};
  private static final int MAX_CORRUPTION_ATTEMPTS = 1000;
  private static final long HEALTHY_MAX_LATENCY_NANOS = 2_000_000;

  private final RandomGenerator random;
  private final Bandwidth bandwidth = new Bandwidth();
  private SortedMap<String, SimulatedFile> files = new TreeMap<>();
  private long committedBytes;
  private long fingerprint;
  private @Nullable Handle handle;
  private long minLatencyNanos = 200_000;
  private long maxLatencyNanos = HEALTHY_MAX_LATENCY_NANOS;
  private long capacityBytes = Long.MAX_VALUE;
  private boolean isHung;
  private boolean isFailing;
  private boolean isFsyncIgnored;

  public SimulatedDisk(long seed) {
    random = new SplittableRandom(seed);
    fingerprint = random.nextLong();
  }

  /** Opens the directory for one process, whose completions run on {@code eventLoop}. */
  public Disk open(Scheduler eventLoop) {
    return open(eventLoop, eventLoop);
  }

  /**
   * The same, but asynchronous operations proceed on {@code diskThread}, a thread of that process.
   */
  public Disk open(Scheduler eventLoop, Scheduler diskThread) {
    if (handle != null) {
      throw new StorageException("Another process uses the data directory: path=simulated");
    }
    bandwidth.clearQueue();
    handle = new Handle(eventLoop, diskThread);
    return handle;
  }

  /**
   * Limits commits and background reads together, or lifts that with {@link Bandwidth#UNLIMITED}.
   * The fsync latency follows the transfer. Blocking operations still take no time.
   */
  public void setBandwidth(long bytesPerSecond) {
    bandwidth.setBytesPerSecond(bytesPerSecond);
  }

  /** Returns the bytes of all commits so far, padding included. */
  public long getCommittedBytes() {
    return committedBytes;
  }

  /** Sets the uniformly distributed duration of a commit or a background operation. */
  public void setFsyncLatency(long minNanos, long maxNanos) {
    minLatencyNanos = minNanos;
    maxLatencyNanos = maxNanos;
  }

  /** While hung, no asynchronous operation completes. Blocking operations still do. */
  public void setHung(boolean isHung) {
    this.isHung = isHung;
    if (!isHung && handle != null) {
      handle.resumeOperations();
    }
  }

  /** While failing, every write and fsync fails, and a failed commit persists arbitrary sectors. */
  public void setFailing(boolean isFailing) {
    this.isFailing = isFailing;
  }

  /** Makes every further allocation fail, or removes any limit on the capacity. */
  public void setFull(boolean isFull) {
    capacityBytes = isFull ? 0 : Long.MAX_VALUE;
  }

  /** Makes an allocation fail if the files would then exceed {@code capacityBytes}. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public boolean hasLessFreeSpace(long byteCount) {
    return capacityBytes != Long.MAX_VALUE && capacityBytes - getUsedBytes() < byteCount;
  }

  /** Makes commits complete without persisting anything, for mutation tests. */
  public void setFsyncIgnored(boolean isFsyncIgnored) {
    this.isFsyncIgnored = isFsyncIgnored;
  }

  /** Returns whether the disk is slow, hung, failing or limited in capacity. */
  public boolean isImpaired() {
    return maxLatencyNanos > HEALTHY_MAX_LATENCY_NANOS
        || bandwidth.isLimited()
        || isHung
        || isFailing
        || capacityBytes != Long.MAX_VALUE;
  }

  /** Ends the process. Its unsynced writes stay readable, until a later crash loses them. */
  public void killProcess() {
    handle = null;
    files.values().forEach(file -> file.setLatentError(null));
  }

  /** Cuts the power: drops, tears or keeps the unsynced writes, in no particular order. */
  public void crash() {
    crash(drawSurvivalProbability());
  }

  /** Cuts the power, and keeps each unsynced sector with the given probability. */
  public void crash(double survivalProbability) {
    killProcess();
    loseUnsyncedWrites(survivalProbability);
  }

  /** Replaces the directory with an empty one. */
  public void erase() {
    restoreAsCopy(new Snapshot(new TreeMap<>(), 0));
  }

  /** Returns the durable state, without disturbing the process. */
  public Snapshot takeSnapshot() {
    return new Snapshot(copyFiles(files), fingerprint);
  }

  /** Rolls back at block level, which keeps the fingerprint. */
  public void restore(Snapshot snapshot) {
    killProcess();
    files = copyFiles(snapshot.files);
    fingerprint = snapshot.fingerprint;
  }

  /** Restores a file-level copy, which has another fingerprint. */
  public void restoreAsCopy(Snapshot snapshot) {
    restore(snapshot);
    fingerprint = random.nextLong();
  }

  /**
   * Flips one bit of a random written byte, and returns whether there was one. The bit may be in a
   * retired commit, where it has no effect, or in the last commit, where it looks like a torn tail.
   */
  public boolean corruptRandomBit() {
    killProcess();
    return damageRandomByte((file, offset) -> file.flipBit(offset, random.nextInt(Byte.SIZE)));
  }

  /**
   * Flips one bit of a random written byte for the reads of the running process only, until the
   * block is rewritten, and returns whether there was such a byte.
   */
  public boolean addLatentError() {
    return damageRandomByte(SimulatedFile::setLatentError);
  }

  /** Makes the remaining flips of {@link #addLatentError} durable. */
  public void persistLatentErrors() {
    files.values().forEach(SimulatedFile::persistLatentError);
  }

  private boolean damageRandomByte(ObjLongConsumer<SimulatedFile> damage) {
    List<SimulatedFile> candidates = List.copyOf(files.values());
    for (int attempt = 0; attempt < MAX_CORRUPTION_ATTEMPTS && !candidates.isEmpty(); attempt++) {
      SimulatedFile file = candidates.get(random.nextInt(candidates.size()));
      Long offset = file.findWrittenByte(random);
      if (offset != null) {
        damage.accept(file, offset);
        return true;
      }
    }
    return false;
  }

  public void corruptByte(String fileName, long offset) {
    killProcess();
    flipBit(fileName, offset);
  }

  /** Flips a durable bit without ending the process. */
  public void flipBit(String fileName, long offset) {
    getFile(fileName).flipBit(offset, 0);
  }

  /** Flips a bit of every occurrence of {@code bytes} in the files, and returns their number. */
  public int corruptOccurrences(byte[] bytes) {
    return corruptOccurrences(bytes, Integer.MAX_VALUE);
  }

  /** The same for the first {@code maxCount} occurrences. */
  public int corruptOccurrences(byte[] bytes, int maxCount) {
    crash(1);
    int count = 0;
    for (SimulatedFile file : files.values()) {
      for (long offset = file.findBytes(bytes);
          offset >= 0 && count < maxCount;
          offset = file.findBytes(bytes)) {
        file.flipBit(offset, 0);
        count++;
      }
    }
    return count;
  }

  public void deleteFile(String fileName) {
    killProcess();
    removeFile(fileName);
  }

  public void truncateFile(String fileName, long sizeBytes) {
    killProcess();
    files.put(fileName, getFile(fileName).copy(sizeBytes));
  }

  /**
   * Truncates a file, or deletes it if {@code sizeBytes} is negative, without ending the process.
   */
  public void damageOpenFile(String fileName, long sizeBytes) {
    SimulatedFile file = removeFile(fileName);
    if (sizeBytes >= 0) {
      files.put(fileName, file.copy(sizeBytes));
    }
  }

  /** Returns the size in bytes of each file, by name. */
  public SortedMap<String, Long> listFiles() {
    SortedMap<String, Long> sizes = new TreeMap<>();
    files.forEach((fileName, file) -> sizes.put(fileName, file.getSizeBytes()));
    return sizes;
  }

  /** Returns whether any file has {@code bytes} in it, live or not. */
  public boolean containsBytes(byte[] bytes) {
    return files.values().stream().anyMatch(file -> file.containsBytes(bytes));
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(SimulatedFile::getSizeBytes).sum();
  }

  private static SortedMap<String, SimulatedFile> copyFiles(SortedMap<String, SimulatedFile> from) {
    SortedMap<String, SimulatedFile> copies = new TreeMap<>();
    from.forEach((fileName, file) -> copies.put(fileName, file.copy(file.getSizeBytes())));
    return copies;
  }

  private double drawSurvivalProbability() {
    return SURVIVAL_PROBABILITIES[random.nextInt(SURVIVAL_PROBABILITIES.length)];
  }

  private void loseUnsyncedWrites(double survivalProbability) {
    files.values().forEach(file -> file.loseUnsyncedWrites(random, survivalProbability));
  }

  private SimulatedFile getFile(String fileName) {
    SimulatedFile file = files.get(fileName);
    if (file == null) {
      throw new StorageException("No such file: path=simulated/" + fileName);
    }
    return file;
  }

  private SimulatedFile removeFile(String fileName) {
    SimulatedFile file = getFile(fileName);
    files.remove(fileName);
    return file;
  }

  private final class Handle implements Disk {
    private final Scheduler eventLoop;
    private final Scheduler diskThread;
    private final List<Runnable> hungSteps = new ArrayList<>();
    private long readBytes;

    Handle(Scheduler eventLoop, Scheduler diskThread) {
      this.eventLoop = eventLoop;
      this.diskThread = diskThread;
    }

    @Override
    public String getPath(String fileName) {
      return "simulated/" + fileName;
    }

    @Override
    public String getFingerprint() {
      return Long.toHexString(fingerprint);
    }

    @Override
    public long getUsableBytes() {
      return Math.max(0, capacityBytes - getUsedBytes());
    }

    @Override
    public SortedMap<String, Long> listFiles() {
      return SimulatedDisk.this.listFiles();
    }

    @Override
    public byte[] readFile(String fileName) {
      byte[] content = new byte[(int) getFile(fileName).getSizeBytes()];
      read(fileName, 0, ByteBuffer.wrap(content));
      return content;
    }

    @Override
    public void writeFile(String fileName, byte[] content) {
      SimulatedFile file = new SimulatedFile(content.length);
      file.write(0, ByteBuffer.wrap(content));
      file.sync();
      change(fileName, () -> files.put(fileName, file));
    }

    @Override
    public void allocateFile(String fileName, long sizeBytes) {
      if (capacityBytes != Long.MAX_VALUE && getUsedBytes() + sizeBytes > capacityBytes) {
        throw new DiskFullException(getPath(fileName), sizeBytes);
      }
      change(fileName, () -> files.put(fileName, new SimulatedFile(sizeBytes)));
    }

    @Override
    public void renameFile(String fileName, String newFileName) {
      change(fileName, () -> files.put(newFileName, removeFile(fileName)));
    }

    @Override
    public void deleteFile(String fileName) {
      change(fileName, () -> files.remove(fileName));
    }

    @Override
    public void zeroRange(String fileName, long offset, long lengthBytes) {
      change(fileName, () -> getFile(fileName).zeroRange(offset, lengthBytes));
    }

    @Override
    public void overwriteBlocks(Write write) {
      change(write.fileName(), () -> getFile(write.fileName()).write(write.offset(), write.data()));
      syncFile(write.fileName());
    }

    @Override
    public void read(String fileName, long offset, ByteBuffer target) {
      readBytes += target.remaining();
      if (offset + target.remaining() > getFile(fileName).getSizeBytes()) {
        throw new StorageException("End of file: path=" + getPath(fileName));
      }
      getFile(fileName).read(offset, target);
    }

    @Override
    public void syncFile(String fileName) {
      change(
          fileName,
          () -> {
            if (!isFsyncIgnored) {
              getFile(fileName).sync();
            }
          });
    }

    @Override
    public void commit(List<Write> writes, Consumer<@Nullable Throwable> completion) {
      if (isOpen()) {
        writes.forEach(write -> getFile(write.fileName()).write(write.offset(), write.data()));
      }
      long byteCount = writes.stream().mapToLong(write -> write.data().remaining()).sum();
      transferBytes(
          byteCount,
          () -> {
            committedBytes += byteCount;
            runInBackground(() -> writes.forEach(write -> syncFile(write.fileName())), completion);
          });
    }

    /** The operation takes effect before its completion, so that a crash can fall between them. */
    @Override
    public void runInBackground(Runnable operation, Consumer<@Nullable Throwable> completion) {
      long latencyNanos = random.nextLong(minLatencyNanos, maxLatencyNanos + 1);
      long reportNanos = latencyNanos / 8;
      scheduleStep(
          diskThread,
          latencyNanos - reportNanos,
          () -> {
            try {
              readBytes = 0;
              operation.run();
              transferBytes(
                  readBytes,
                  () -> scheduleStep(eventLoop, reportNanos, () -> completion.accept(null)));
            } catch (StorageException e) {
              scheduleStep(eventLoop, reportNanos, () -> completion.accept(e));
            }
          });
    }

    private void transferBytes(long byteCount, Runnable nextStep) {
      if (byteCount == 0 || !bandwidth.isLimited() || !isOpen()) {
        nextStep.run();
        return;
      }
      long sliceBytes = Math.min(byteCount, bandwidth.getSliceBytes());
      scheduleStep(
          diskThread,
          bandwidth.reserveBytes(diskThread.getNanos(), sliceBytes),
          () -> transferBytes(byteCount - sliceBytes, nextStep));
    }

    @Override
    public void close() {
      if (isOpen()) {
        killProcess();
      }
    }

    void resumeOperations() {
      hungSteps.forEach(Runnable::run);
      hungSteps.clear();
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isOpen() {
      return handle == this;
    }

    private void change(String fileName, Runnable change) {
      if (!isOpen()) {
        return;
      }
      if (isFailing) {
        loseUnsyncedWrites(drawSurvivalProbability());
        throw new StorageException("Input/output error: path=" + getPath(fileName));
      }
      change.run();
    }

    private void scheduleStep(Scheduler thread, long delayNanos, Runnable step) {
      thread.schedule(
          delayNanos,
          () -> {
            if (isHung) {
              hungSteps.add(() -> scheduleStep(thread, 0, step));
            } else if (isOpen()) {
              step.run();
            }
          });
    }
  }
}
