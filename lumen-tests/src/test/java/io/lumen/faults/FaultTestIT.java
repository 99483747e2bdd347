package io.lumen.faults;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runLumen;
import static io.lumen.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.cli.Facility;
import io.lumen.history.Fault;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One round of every fault; without permission to use nftables, of all but partitions. */
class FaultTestIT {
  @Test
  void keepsEveryPromise(@TempDir Path directory) throws Exception {
    boolean canFilter =
        Facility.PACKET_FILTER.checkSetup(runProcess(createProcess("sh", "-c", "nft list tables")));
    String faults =
        Stream.of(Fault.values())
            .filter(fault -> canFilter || fault != Fault.PARTITION)
            .map(Fault::name)
            .collect(Collectors.joining(","));

    // On two cores, restarting every JVM twice takes a large share of so short a run.
    JsonNode report =
        runLumen(
                "fault-test",
                "--json",
                "--directory=" + directory,
                "--nodes=4",
                "--duration=30s",
                "--write-rate=1000",
                "--min-success-percent=50",
                "--faults=" + faults)
            .assertSuccess()
            .parseJson();

    assertThat(report.get("faults")).allMatch(count -> count.asInt() > 0);
    assertThat(report.get("inspection_count").asLong())
        .isEqualTo(3 * (5000 + report.get("life_cycle_key_count").asLong()));
    assertThat(report.get("life_cycle_success_counts"))
        .hasSize(3)
        .allMatch(count -> count.asInt() > 0);
    runLumen("check-history", "--min-success-percent=50", directory.resolve("history.tsv"))
        .assertSuccess();
  }
}
