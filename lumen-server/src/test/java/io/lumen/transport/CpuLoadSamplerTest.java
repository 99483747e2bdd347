package io.lumen.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuLoadSamplerTest {
  @TempDir Path procDirectory;
  private long processNanos;
  private double quotaLoad;

  @Test
  void ignoresCpusThatTheProcessMayNotUse() throws IOException {
    assertThat(sampleOneSecond("1-2,4", 500, 100, 10, 20, 100, 30)).isEqualTo(0.2);
  }

  @Test
  void includesPacketCostOutsideTheProcess() throws IOException {
    assertThat(sampleOneSecond("0", 350, 55)).isEqualTo(0.55);
  }

  @Test
  void ignoresLoadThatAnIdleProcessCannotHaveCaused() throws IOException {
    assertThat(sampleOneSecond("0-1", 50, 100, 100)).isBetween(0.149, 0.151);
  }

  @Test
  void reportsUsedQuotaOnIdleCpus() throws IOException {
    quotaLoad = 0.9;

    assertThat(sampleOneSecond("0-3", 450, 45, 0, 0, 0)).isEqualTo(0.9);
  }

  private double sampleOneSecond(String allowedCpus, int processMillis, int... busyPercents)
      throws IOException {
    Path status = Files.createDirectory(procDirectory.resolve("self")).resolve("status");
    Files.writeString(status, "Cpus_allowed:\tff\nCpus_allowed_list:\t" + allowedCpus + "\n");
    var sampler = new CpuLoadSampler(procDirectory, () -> processNanos, () -> quotaLoad);
    double load = 0;
    for (int seconds = 1; seconds <= 2; seconds++) {
      var stat = new StringBuilder("cpu  1 1 1 1 1 1 1 1 0 0\n");
      for (int cpu = 0; cpu < busyPercents.length; cpu++) {
        int busyTicks = seconds * busyPercents[cpu];
        stat.append(
            "cpu%d %d 0 0 %d 0 0 0 0 0 0\n".formatted(cpu, busyTicks, 100 * seconds - busyTicks));
      }
      Files.writeString(procDirectory.resolve("stat"), stat);
      processNanos += MILLISECONDS.toNanos(processMillis);
      load = sampler.measureLoad(SECONDS.toNanos(seconds));
    }
    return load;
  }
}
