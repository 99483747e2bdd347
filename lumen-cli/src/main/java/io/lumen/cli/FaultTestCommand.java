package io.lumen.cli;

import io.lumen.bench.Violations;
import io.lumen.bench.Workload;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.FreePorts;
import io.lumen.cluster.LocalCluster;
import io.lumen.history.Fault;
import io.lumen.history.FaultTestRun;
import io.lumen.history.HistoryChecker;
import io.lumen.history.HistoryChecker.Verdict;
import io.lumen.history.PacketFilter;
import io.lumen.ring.Ring;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "fault-test",
    description = {
      "Start a local cluster, inject seeded faults under load, and check each promise.",
      "The logs and history.tsv stay in D. Partitions need nft, as root or in a network namespace."
    },
    sortOptions = false,
    showDefaultValues = true,
    footer = {
      "%nExamples:",
      "  lumen fault-test --directory faults --duration 5m --faults kill,pause,erase,crash_all",
      "  unshare -rn sh -c 'ip link set lo up && lumen fault-test --directory faults'"
    })
final class FaultTestCommand implements Callable<Integer> {
  private static final int PORTS_PER_NODE = 3;
  private static final double SWAP_PERCENT = 1;
  private static final int REPORTING_PERIOD_SECONDS = 5;
  private static final int SILENT_PERCENT = 30;
  private static final int REPEAT_PERCENT = 5;
  private static final double READS_PER_WRITE = 0.5;

  /** A lower bound on the mean time between two joins, each of which takes new ports. */
  private static final Duration JOIN_PERIOD = Duration.ofSeconds(10);

  private static final int MAX_JOIN_COUNT = 1000;
  private static final long MIN_MEMORY_LIMIT_BYTES = 8 << 20;
  private static final int MAX_BYTES_PER_METER = 400;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "D",
      description = "A new directory.")
  Path directory;

  @Option(names = "--nodes", paramLabel = "N", description = "The initial node count.")
  int nodeCount = 6;

  @Option(names = "--port", paramLabel = "P", description = "The first port; 0 finds free ones.")
  int port;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "2m",
      description = "How long faults go on, after which each has been tried at least once.")
  Duration duration = Duration.ZERO;

  @Option(
      names = "--faults",
      paramLabel = "FAULT",
      split = ",",
      description = "The faults to inject, in either letter case.")
  List<Fault> faults = List.of(Fault.values());

  @Option(names = "--random-seed", paramLabel = "N", description = "Seeds the faults and the load.")
  long randomSeed = 1;

  @Option(
      names = "--write-rate",
      paramLabel = "W",
      description = "Writes a second; reads are half.")
  int writeRate = 4000;

  @Option(
      names = "--min-success-percent",
      paramLabel = "P",
      description = "Fail if fewer of the writes, or of the reads, succeed.")
  double minSuccessPercent = HistoryChecker.DEFAULT_MIN_SUCCESS_PERCENT;

  @Option(
      names = "--at-memory-limit",
      description = "First fill the nodes until they refuse new keys. Omits join and remove.")
  boolean isAtMemoryLimit;

  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    Workload.checkRange("--write-rate", writeRate, 1, 1_000_000);
    Workload.checkRange("--min-success-percent", minSuccessPercent, 0, 100);
    if (LocalCluster.exists(directory)) {
      throw new CommandException(
          "--directory " + directory + " already holds a cluster, whose data this would erase");
    }
    int joinLimit = Math.clamp(duration.dividedBy(JOIN_PERIOD), faults.size(), MAX_JOIN_COUNT);
    int portCount = PORTS_PER_NODE * (nodeCount + joinLimit);
    int firstPort = port == 0 ? FreePorts.reserve(portCount) : port;
    ClusterOptions options = ClusterOptions.onPort(nodeCount, firstPort).withHostPerNode();
    if (isAtMemoryLimit) {
      long meterCountPerNode =
          (long) writeRate * REPORTING_PERIOD_SECONDS / (nodeCount / Ring.RACK_COUNT);
      long limitBytes = MIN_MEMORY_LIMIT_BYTES + meterCountPerNode * MAX_BYTES_PER_METER;
      options = options.withNodeArguments("--memory-limit=" + limitBytes);
      // A join would take a rack below its limit, and a removal would not fit.
      faults = faults.stream().filter(it -> it != Fault.JOIN && it != Fault.REMOVE).toList();
      if (faults.isEmpty()) {
        throw new CommandException("--at-memory-limit needs --faults other than join and remove");
      }
    }
    Path historyFile = directory.resolve("history.tsv");
    Violations violations;
    Map<String, Object> report;
    try (PacketFilter filter =
            faults.contains(Fault.PARTITION)
                ? new PacketFilter(firstPort, firstPort + portCount - 1)
                : null;
        LocalCluster cluster = LocalCluster.start(directory, options);
        Writer history = Files.newBufferedWriter(historyFile)) {
      var run = new FaultTestRun(cluster, filter, createWorkload(), output::printProgress);
      violations = run.runFaults(faults, duration, isAtMemoryLimit, history);
      report = run.getReport();
    }
    output.printProgress("checking " + historyFile);
    Verdict verdict =
        new HistoryChecker().addFile(historyFile).checkRules(minSuccessPercent, false);
    report.putAll(verdict.createReport());
    report.put("online_violation_count", violations.getCount());
    Reports.printReport(output, report);
    Reports.failOnViolations(
        output,
        "violations",
        verdict.getViolationCount() + violations.getCount(),
        Stream.concat(verdict.examples().stream(), violations.getExamples().stream()).toList());
    return 0;
  }

  /** Meters go silent throughout the run, so that no later write hides what a fault lost. */
  private Workload createWorkload() {
    var workload = new Workload();
    workload.writeRate = writeRate;
    workload.readRate = writeRate * READS_PER_WRITE;
    workload.meterCount = writeRate * REPORTING_PERIOD_SECONDS;
    workload.silentPercent = SILENT_PERCENT;
    workload.silentSpreadSeconds = (double) duration.toSeconds();
    workload.duplicatePercent = REPEAT_PERCENT;
    workload.reorderPercent = REPEAT_PERCENT;
    workload.swapPercent = SWAP_PERCENT;
    workload.randomSeed = randomSeed;
    return workload;
  }
}
