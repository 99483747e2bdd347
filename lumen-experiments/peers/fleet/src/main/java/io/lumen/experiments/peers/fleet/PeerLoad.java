package io.lumen.experiments.peers.fleet;

import io.lumen.bench.HistogramFile;
import io.lumen.bench.LoadRun;
import io.lumen.bench.Transport;
import io.lumen.bench.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the open-loop load, the checks and the histograms of {@code lumen bench} against a peer. */
@Command(name = "load.sh", showDefaultValues = true, mixinStandardHelpOptions = true)
public final class PeerLoad implements Callable<Integer> {
  private enum Store {
    VALKEY,
    CASSANDRA
  }

  @Parameters(index = "0", description = "valkey or cassandra")
  private Store store;

  @Parameters(index = "1", description = "Any server")
  private String host;

  @Mixin private Workload workload;
  @Mixin private BatchQueue.Options batchOptions;

  @Option(names = "--buckets", description = "Cassandra partitions; 0 is one for each meter")
  private int bucketCount;

  @Option(
      names = "--speculation-millis",
      description = "When Cassandra's driver tries another node")
  private int speculationMillis = 100;

  @Option(names = "--histogram", required = true, description = "The interval log to write")
  private Path histogramFile;

  public static void main(String[] arguments) {
    var commandLine = new CommandLine(new PeerLoad()).setCaseInsensitiveEnumValuesAllowed(true);
    System.exit(commandLine.execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    try (var run = new LoadRun(workload, this::createTransport);
        OutputStream histograms = Files.newOutputStream(histogramFile)) {
      run.runLoad(
          run.createSchedule(PeerTransport.TIMEOUT),
          List.of(),
          progress -> System.err.println(progress.format()));
      HistogramFile.writeLog(run.getLog(), histograms);
      long wrongAnswerCount = run.getViolations().getCount();
      run.getViolations().getExamples().forEach(System.err::println);
      System.out.println(run.createReport() + " wrong_answer_count=" + wrongAnswerCount);
      return wrongAnswerCount == 0 ? 0 : 1;
    }
  }

  private Transport createTransport() {
    if (store == Store.VALKEY) {
      return new ValkeyTransport(host, batchOptions);
    }
    Duration speculationDelay = Duration.ofMillis(speculationMillis);
    return bucketCount == 0
        ? new CassandraRowTransport(host, speculationDelay)
        : new CassandraBucketTransport(host, speculationDelay, bucketCount, batchOptions);
  }
}
