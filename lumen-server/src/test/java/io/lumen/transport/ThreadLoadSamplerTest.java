package io.lumen.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadLoadSamplerTest {
  @Test
  void countsTheWaitForACpuAndSpansAFailedRead(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("schedstat");
    List<Double> values = new ArrayList<>();
    var sampler =
        new ThreadLoadSampler(
            file, (utilization, cpuShare) -> values.addAll(List.of(utilization, cpuShare)));

    Files.writeString(file, "5000 7000 3\n");
    sampler.sampleLoad(10_000);
    Files.delete(file);
    sampler.sampleLoad(10_500);
    Files.writeString(file, "5100 7400 9\n");
    sampler.sampleLoad(11_000);

    assertThat(values).containsExactly(0.5, 0.2);
  }
}
