package io.lumen.faults;

import static io.lumen.cli.CommandResult.runLumen;
import static io.lumen.cli.CommandResult.runProcess;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.cluster.FreePorts;
import io.lumen.protocol.RecordBatch;
import io.lumen.simulation.BlockingScheduler;
import io.lumen.storage.FileDisk;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import io.lumen.storage.StorageListener;
import io.lumen.storage.WriteResult;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A data directory holds the seal of a reset that release 0.3.0 began. */
class StoredSealIT {
  @TempDir Path directory;

  @Test
  void nodeRefusesToStartAndExportSucceeds() throws Exception {
    Path dataPath = directory.resolve("data");
    createSealedDirectory(dataPath);
    ProcessBuilder node =
        ClusterTestBase.createLumenProcess(
            "node",
            "--name=a1",
            "--rack=a",
            "--profile=small",
            "--port=" + FreePorts.reserve(3),
            "--data-directory=" + dataPath);

    for (int startCount = 0; startCount < 2; startCount++) {
      runProcess(node).assertFailure("unfinished reset", "release 0.4.0");
    }

    Path file = directory.resolve("export.csv");
    runLumen("export", "--directory", dataPath, file).assertSuccess();
    assertThat(file).content().contains("\nmeter,100,");
  }

  private static void createSealedDirectory(Path dataPath) {
    var scheduler = new BlockingScheduler();
    var disk = FileDisk.open(dataPath, scheduler);
    try (RecordStore store =
        RecordStore.open(
            disk, StorageConfig.SMALL, "a1", "a", new SplittableRandom(1), scheduler)) {
      store.setListener(
          new StorageListener() {
            @Override
            public void onDurable(long commit) {}

            @Override
            public void onFailure(Throwable cause) {
              throw new AssertionError(cause);
            }
          });
      RecordList record = new RecordList().add("meter".getBytes(UTF_8), 100, new byte[] {'v'});
      var batch = new RecordBatch();
      batch.wrapPrefix(record.getBuffer(), 0, record.getByteCount(), 0);
      store.write(batch, true, new WriteResult[1]);
      store.putMetadata("seals", new byte[] {1});
      store.startCommit();
      scheduler.runUntil(() -> !store.isCommitInFlight());
    }
  }
}
