package io.lumen.storage;

import static io.lumen.storage.StoreHarness.SECOND_NANOS;
import static io.lumen.storage.TestRecords.createReadings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The expected-to-fail tests of the store. Each passes while its bug exists. */
class OpenStorageBugsTest {
  private final StoreHarness harness = new StoreHarness(1);
  private String unreadableFileName = "";

  /** A segment ahead of the log becomes unreadable. */
  @Test
  void scrubSkipsBlocksThatAStartReads() {
    openStore();
    for (int sequence = 1; sequence < 8; sequence++) {
      harness.writeDurably(createReadings(0, 2000, sequence, 200));
    }
    List<String> segments = harness.listSegments();
    unreadableFileName = segments.get(segments.size() - 2);

    LogScrubber scrubber = harness.store.getScrubber();
    long pass = scrubber.requestPass().requestedPass();
    harness.simulation.runFor(60 * SECOND_NANOS);

    assertThat(scrubber.getStatus().completedPass()).isEqualTo(pass);
    assertThat(scrubber.getStatus().damageCount()).isZero();
    assertThatThrownBy(this::openStore).hasStackTraceContaining("Input/output error");
  }

  private void openStore() {
    harness.disk.killProcess();
    Disk disk = harness.disk.open(harness);
    var failingDisk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("read") && arguments[0].equals(unreadableFileName)) {
                    throw new StorageException("Input/output error: path=" + unreadableFileName);
                  }
                  return method.invoke(disk, arguments);
                });
    harness.store =
        RecordStore.open(
            failingDisk, harness.config, "node", "rack", harness.random, harness, harness.workers);
    harness.store.setListener(harness);
  }
}
