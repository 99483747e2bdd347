package io.lumen.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuQuotaTest {
  @TempDir private Path root;

  @Test
  void readsTheLowestQuotaOfTheAncestorsInVersion2() throws IOException {
    writeFile("proc/self/cgroup", "0::/pods/pod/container");
    writeFile("sys/fs/cgroup/pods/cpu.max", "400000 100000");
    writeFile("sys/fs/cgroup/pods/pod/cpu.max", "25000 100000");
    writeFile("sys/fs/cgroup/pods/pod/container/cpu.max", "max 100000");

    assertThat(CpuQuota.readCpuCount(root)).isEqualTo(0.25);
  }

  @Test
  void readsTheMountOfAContainerThatSeesTheHostsPathInVersion1() throws IOException {
    writeFile("proc/self/cgroup", "3:cpuset:/other\n2:cpu,cpuacct:/docker/container\n0::/");
    writeFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "2000");
    writeFile("sys/fs/cgroup/cpu/cpu.cfs_period_us", "20000");

    assertThat(CpuQuota.readCpuCount(root)).isEqualTo(0.1);
  }

  @Test
  void reportsNoQuotaAsInfinity() throws IOException {
    writeFile("proc/self/cgroup", "2:cpu:/");
    writeFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1");
    writeFile("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");

    assertThat(CpuQuota.readCpuCount(root)).isInfinite();
  }

  private void writeFile(String name, String line) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    Files.writeString(root.resolve(name), line + "\n");
  }
}
