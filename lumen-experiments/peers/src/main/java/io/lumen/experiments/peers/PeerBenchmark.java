package io.lumen.experiments.peers;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.math3.distribution.ZipfDistribution;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Saturates a peer with the standard load, and prints its writes per server CPU-second. Each worker
 * owns every n-th batch of meters and rewrites them in turn, so a meter has one writer. The run
 * fails on any error, any wrong answer, or a replica that lacks over 0.1% of the last writes.
 */
@Command(name = "run.sh", showDefaultValues = true, mixinStandardHelpOptions = true)
public final class PeerBenchmark implements Callable<Integer> {
  private static final double ZIPF_EXPONENT = 0.99;

  /** A prime that scatters the Zipf ranks over the meters. */
  private static final long RANK_MULTIPLIER = 2_147_483_647;

  private static final int REPLICA_SAMPLE_SIZE = 10_000;
  private static final double MAX_STALE_FRACTION = 0.001;

  @Parameters(description = "valkey, valkey-checked or cassandra")
  private String peerName;

  @Option(names = "--server-pid", required = true, hidden = true)
  private List<Long> serverPids;

  @Option(names = "--meters")
  private int meterCount = 2_000_000;

  @Option(names = "--warmup", description = "Seconds after every meter has been written once")
  private int warmupSeconds = 10;

  @Option(names = "--duration", description = "Measured seconds")
  private int durationSeconds = 60;

  @Option(names = "--workers", description = "Batches in flight")
  private int workerCount = 64;

  @Option(names = "--batch-size", description = "Writes per pipeline, or rows per partition")
  private int batchSize = 500;

  @Option(names = "--command-size", description = "Keys per Valkey write command")
  private int commandSize = 100;

  @Option(names = "--reads-per-write")
  private double readsPerWrite = 4.0 / 27;

  private final LongAdder writeCount = new LongAdder();
  private final LongAdder readCount = new LongAdder();
  private final LongAdder wrongAnswerCount = new LongAdder();
  private MeterModel model;
  private volatile boolean isStopping;

  public static void main(String[] arguments) {
    CommandLine commandLine = new CommandLine(new PeerBenchmark());
    System.exit(commandLine.setOverwrittenOptionsAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    if (Math.min(Math.min(workerCount, batchSize), Math.min(commandSize, durationSeconds)) < 1
        || (long) workerCount * batchSize > meterCount) {
      throw new IllegalArgumentException(
          "--workers=%d, --batch-size=%d, --command-size=%d and --duration=%d must be positive, and"
                  .formatted(workerCount, batchSize, commandSize, durationSeconds)
              + " one batch per worker must fit in --meters="
              + meterCount);
    }
    model = new MeterModel(meterCount);
    List<Peer> peers = connectWorkers();
    CompletableFuture.allOf(startWorkers(peers, true)).join();
    CompletableFuture<?>[] workers = startWorkers(peers, false);
    TimeUnit.SECONDS.sleep(warmupSeconds);

    ResourceUsage start = ResourceUsage.sample(serverPids);
    long startWriteCount = writeCount.sum();
    long startReadCount = readCount.sum();
    TimeUnit.SECONDS.sleep(durationSeconds);
    long measuredWriteCount = writeCount.sum() - startWriteCount;
    long measuredReadCount = readCount.sum() - startReadCount;
    ResourceUsage usage = ResourceUsage.sample(serverPids).subtract(start);
    isStopping = true;
    CompletableFuture.allOf(workers).join();

    // Gives the third replica the time for writes in flight, but not for a backlog.
    TimeUnit.SECONDS.sleep(1);
    double staleFraction = measureStaleFraction(peers.get(0));
    peers.forEach(Peer::close);
    System.out.printf(
        Locale.ROOT,
        "peer=%s writes_per_server_cpu_second=%.0f writes_per_second=%.0f reads_per_second=%.0f"
            + " server_cores=%.2f client_cores=%.2f steal_cores=%.2f wrong_answer_count=%d"
            + " stale_replica_fraction=%.4f%n",
        peerName,
        measuredWriteCount / usage.serverCpu(),
        measuredWriteCount / usage.elapsed(),
        measuredReadCount / usage.elapsed(),
        usage.serverCpu() / usage.elapsed(),
        usage.clientCpu() / usage.elapsed(),
        usage.steal() / usage.elapsed(),
        wrongAnswerCount.sum(),
        staleFraction);
    return wrongAnswerCount.sum() == 0 && staleFraction <= MAX_STALE_FRACTION ? 0 : 1;
  }

  private List<Peer> connectWorkers() {
    if (peerName.equals("cassandra")) {
      return Collections.nCopies(workerCount, new CassandraPeer(batchSize));
    }
    Supplier<Peer> factory = () -> new ValkeyPeer(peerName.equals("valkey-checked"), commandSize);
    return Stream.generate(factory).limit(workerCount).toList();
  }

  /** Starts one thread per peer, for one pass of writes alone or for the load until it stops. */
  private CompletableFuture<?>[] startWorkers(List<Peer> peers, boolean isPreload) {
    List<CompletableFuture<?>> workers = new ArrayList<>();
    for (Peer peer : peers) {
      int firstMeter = workers.size() * batchSize;
      workers.add(
          CompletableFuture.runAsync(
              () -> runWorker(peer, firstMeter, isPreload), task -> new Thread(task).start()));
    }
    return workers.toArray(CompletableFuture<?>[]::new);
  }

  private void runWorker(Peer peer, int firstMeter, boolean isPreload) {
    ZipfDistribution ranks = new ZipfDistribution(meterCount, ZIPF_EXPONENT);
    double readBalance = 0;
    do {
      for (int meter = firstMeter;
          meter < meterCount && !isStopping;
          meter += workerCount * batchSize) {
        int size = Math.min(batchSize, meterCount - meter);
        readBalance += isPreload ? 0 : size * readsPerWrite;
        int[] readMeters = new int[(int) readBalance];
        readBalance -= readMeters.length;
        Arrays.setAll(readMeters, index -> (int) (ranks.sample() * RANK_MULTIPLIER % meterCount));
        exchangeBatch(peer, meter, size, readMeters);
      }
    } while (!isPreload && !isStopping);
  }

  private void exchangeBatch(Peer peer, int firstMeter, int size, int[] readMeters) {
    long sequence = model.getAcknowledgedSequence(firstMeter) + 1;
    byte[][] records = new byte[size][];
    Arrays.setAll(records, index -> MeterModel.createRecord(firstMeter + index, sequence));
    long[] minSequences =
        Arrays.stream(readMeters).mapToLong(model::getAcknowledgedSequence).toArray();
    byte[][] answers = peer.exchange(firstMeter, records, readMeters);
    for (int index = 0; index < size; index++) {
      model.recordAcknowledgement(firstMeter + index, sequence);
    }
    for (int index = 0; index < readMeters.length; index++) {
      if (!model.isCorrect(readMeters[index], minSequences[index], answers[index])) {
        wrongAnswerCount.increment();
      }
    }
    writeCount.add(size);
    readCount.add(readMeters.length);
  }

  /** Returns the fraction of a uniform sample of meters that the worst replica lacks. */
  private double measureStaleFraction(Peer peer) {
    int[] meters = new SplittableRandom(0).ints(REPLICA_SAMPLE_SIZE, 0, meterCount).toArray();
    int maxStaleCount = 0;
    for (int nodeIndex = 0; nodeIndex < Peer.CLUSTER_SIZE; nodeIndex++) {
      byte[][] records = peer.readReplica(nodeIndex, meters);
      int staleCount = 0;
      for (int index = 0; index < meters.length; index++) {
        int meter = meters[index];
        if (!model.isCorrect(meter, model.getAcknowledgedSequence(meter), records[index])) {
          staleCount++;
        }
      }
      maxStaleCount = Math.max(maxStaleCount, staleCount);
    }
    return (double) maxStaleCount / meters.length;
  }
}
