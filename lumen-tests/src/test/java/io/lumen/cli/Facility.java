package io.lumen.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;

/**
 * A kernel feature that a test needs. If the test's setup command fails, the test is skipped,
 * except with {@code CI=true} on a machine that provides the feature to this process.
 */
public enum Facility {
  MOUNTS,
  TMPFS_DIRECT_IO,
  EXT4_IMAGES,
  XFS_IMAGES,
  BTRFS_IMAGES,
  PACKET_FILTER,
  MEMORY_CGROUPS;

  private static final int CAP_NET_ADMIN = 12;
  private static final int CAP_SYS_ADMIN = 21;
  private static final String CAPABILITIES_PREFIX = "CapEff:\t";

  /** Skips or fails the test unless {@code setup} has succeeded. */
  public void assumeSuccess(CommandResult setup) throws IOException {
    assumeTrue(checkSetup(setup), () -> "the test needs %s: setup=%s".formatted(this, setup));
  }

  /** Returns whether {@code setup} has succeeded, and fails the test if it had to. */
  public boolean checkSetup(CommandResult setup) throws IOException {
    if (Boolean.parseBoolean(System.getenv("CI")) && isProvided()) {
      setup.assertSuccess();
    }
    return setup.exitCode() == 0;
  }

  private boolean isProvided() throws IOException {
    return switch (this) {
      case MOUNTS -> hasCapability(CAP_SYS_ADMIN);
      case TMPFS_DIRECT_IO -> isKernelAtLeast(6, 6);
      case EXT4_IMAGES -> canMountImage("ext4");
      case XFS_IMAGES -> canMountImage("xfs");
      case BTRFS_IMAGES -> canMountImage("btrfs");
      case PACKET_FILTER -> hasCapability(CAP_NET_ADMIN);
      case MEMORY_CGROUPS -> Files.isWritable(findMemoryCgroup().resolve("memory.limit_in_bytes"));
    };
  }

  /** Returns the directory of this process's memory cgroup, which exists only with version 1. */
  public static Path findMemoryCgroup() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
        .filter(line -> line.contains(":memory:"))
        .map(line -> Path.of("/sys/fs/cgroup/memory", line.split(":", 3)[2]))
        .findFirst()
        .orElse(Path.of("/sys/fs/cgroup/memory"));
  }

  private static boolean canMountImage(String fileSystem) throws IOException {
    return hasCapability(CAP_SYS_ADMIN)
        && Files.isWritable(Path.of("/dev/loop-control"))
        && Files.readAllLines(Path.of("/proc/filesystems")).contains("\t" + fileSystem);
  }

  private static boolean hasCapability(int bitIndex) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(CAPABILITIES_PREFIX))
        .mapToLong(line -> Long.parseUnsignedLong(line.substring(CAPABILITIES_PREFIX.length()), 16))
        .anyMatch(mask -> (mask & (1L << bitIndex)) != 0);
  }

  private static boolean isKernelAtLeast(int minMajor, int minMinor) {
    try (var version = new Scanner(System.getProperty("os.version")).useDelimiter("\\D+")) {
      int major = version.nextInt();
      return major > minMajor || (major == minMajor && version.nextInt() >= minMinor);
    }
  }
}
