package io.lumen.simulation.cluster;

import io.lumen.simulation.load.LoadCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds on many threads; {@code scripts/simulate} starts it. */
@Command(
    name = "simulate",
    subcommands = LoadCommand.class,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs seeded cluster simulations, and exits with 1 if any breaks an invariant.")
public final class SeedCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL = 100;

  @Option(names = "--first", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--count", description = "The number of seeds.")
  private int seedCount = 1;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--mutation", description = "A rule to remove: ${COMPLETION-CANDIDATES}.")
  private @Nullable Mutation mutation;

  @Option(names = "--trace", description = "Prints faults, requests and the nodes' logs.")
  private boolean isTraced;

  private SeedCommand() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SeedCommand()).execute(arguments));
  }

  /** Runs the seeds in parallel, and passes their results to {@code consumer} in order. */
  public static void runSeeds(
      LongStream seeds,
      int threadCount,
      LongFunction<SeedRun.Result> runner,
      Consumer<SeedRun.Result> consumer) {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      seeds
          .mapToObj(seed -> CompletableFuture.supplyAsync(() -> runner.apply(seed), executor))
          .toList()
          .forEach(future -> consumer.accept(future.join()));
    }
  }

  @Command(
      name = "pauses",
      mixinStandardHelpOptions = true,
      showDefaultValues = true,
      description = "Pauses one node after another under load, and exits with 1 if that does harm.")
  int runPauses(
      @Option(names = "--nodes", defaultValue = "30", description = "The number of nodes.")
          int nodeCount,
      @Option(
              names = "--pauses",
              defaultValue = "200",
              description = "The number of 2 s pauses; a tenth as many of 5 s follow.")
          int pauseCount) {
    configureLogging();
    PauseScenario.Report report = PauseScenario.run(firstSeed, nodeCount, pauseCount);
    System.out.println(report);
    return report.isHarmless() ? 0 : 1;
  }

  private void configureLogging() {
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", isTraced ? "info" : "off");
    System.setProperty("org.slf4j.simpleLogger.showDateTime", "false");
  }

  @Override
  public Integer call() {
    configureLogging();
    return mutation == null ? runAndReport() : mutation.applyDuring(this::runAndReport);
  }

  private int runAndReport() {
    long startNanos = System.nanoTime();
    Map<String, Long> totals = new TreeMap<>();
    List<Long> failedSeeds = new ArrayList<>();
    runSeeds(
        LongStream.range(firstSeed, firstSeed + seedCount),
        threadCount,
        seed -> SeedRun.run(seed, isTraced),
        result -> {
          result.counters().forEach((name, count) -> totals.merge(name, count, Long::sum));
          Throwable failure = result.failure();
          if (failure != null) {
            failedSeeds.add(result.seed());
            System.out.printf("seed %d: %s%n", result.seed(), failure.getMessage());
            if (isTraced) {
              failure.printStackTrace(System.err);
            }
          }
          if ((result.seed() - firstSeed + 1) % PROGRESS_INTERVAL == 0) {
            System.err.printf("%d seeds done%n", result.seed() - firstSeed + 1);
          }
        });
    totals.forEach((name, count) -> System.out.printf("%,15d %s%n", count, name));
    System.out.printf(
        "%d of %d seeds failed, in %.1f s and %d CPU-seconds%n",
        failedSeeds.size(),
        seedCount,
        (System.nanoTime() - startNanos) / 1e9,
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toSeconds());
    if (!failedSeeds.isEmpty()) {
      System.out.printf(
          "Replay with: scripts/simulate --first %d%s --trace%n",
          failedSeeds.getFirst(), mutation == null ? "" : " --mutation " + mutation);
    }
    return failedSeeds.isEmpty() ? 0 : 1;
  }
}
