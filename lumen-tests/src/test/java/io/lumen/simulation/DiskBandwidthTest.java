package io.lumen.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Address;
import io.lumen.storage.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DiskBandwidthTest {
  private static final String FILE_NAME = "segment";
  private static final int FILE_BYTES = 1 << 20;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedDisk simulatedDisk = new SimulatedDisk(1);
  private final SimulatedProcess process =
      new SimulatedNetwork(simulation).startProcess(new Address("node", 1));
  private final Disk disk = simulatedDisk.open(process.createThread("event-loop"));
  private final List<Long> completionMillis = new ArrayList<>();

  @BeforeEach
  void startCommitOfOneSecond() {
    simulatedDisk.setFsyncLatency(0, 0);
    simulatedDisk.setBandwidth(FILE_BYTES);
    disk.allocateFile(FILE_NAME, FILE_BYTES);
    var write = new Disk.Write(FILE_NAME, 0, ByteBuffer.allocate(FILE_BYTES));
    disk.commit(List.of(write), this::recordCompletion);
  }

  private void recordCompletion(@Nullable Throwable failure) {
    assertThat(failure).isNull();
    completionMillis.add(NANOSECONDS.toMillis(simulation.getNanos()));
  }

  @Test
  void commitAndBackgroundReadShareTheBandwidth() {
    disk.runInBackground(
        () -> disk.read(FILE_NAME, 0, ByteBuffer.allocate(FILE_BYTES)), this::recordCompletion);
    simulation.runFor(SECONDS.toNanos(3));

    assertThat(completionMillis).hasSize(2).allMatch(millis -> millis >= 1995 && millis <= 2000);
  }

  @Test
  void newRateAppliesToTheCommitInProgress() {
    simulation.runFor(MILLISECONDS.toNanos(500));
    simulatedDisk.setBandwidth(5L * FILE_BYTES);
    simulation.runFor(SECONDS.toNanos(1));

    assertThat(completionMillis).singleElement().matches(millis -> millis >= 595 && millis <= 605);
  }
}
