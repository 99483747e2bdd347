package io.lumen.simulation.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.routing.ReadResult;
import io.lumen.routing.Router;
import io.lumen.simulation.Simulation;
import io.lumen.simulation.cluster.AvailabilityChecker;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/**
 * Open-loop writes and reads of one set of keys. The gateways get the calls in turn. Each writes
 * its own part of the keys cyclically, and reads random keys of all parts.
 */
public final class LoadStream {
  private final Simulation simulation;
  private final AvailabilityChecker availability;
  private final RandomGenerator random;
  private final List<Gateway> gateways;
  private final LoadKeys keys;
  private final int batchSize;
  private final long startNanos;
  private final long[] writeCountsByGateway;
  private final List<LoadStatistics> seconds = new ArrayList<>();
  private final CallTimer writeTimer = new CallTimer(index -> new Call(index).sendWrite());
  private final CallTimer readTimer = new CallTimer(index -> new Call(index).sendRead());

  LoadStream(
      SimulatedCluster cluster,
      long startNanos,
      List<Gateway> gateways,
      LoadKeys keys,
      int batchSize) {
    if (keys.getKeyCount() < gateways.size() * batchSize) {
      throw new IllegalArgumentException(
          "Each gateway needs the keys of one call: keyCount=%d, gatewayCount=%d, batchSize=%d"
              .formatted(keys.getKeyCount(), gateways.size(), batchSize));
    }
    simulation = cluster.getSimulation();
    availability = cluster.getAvailability();
    this.startNanos = startNanos;
    this.gateways = List.copyOf(gateways);
    this.keys = keys;
    this.batchSize = batchSize;
    random = simulation.createRandom();
    writeCountsByGateway = new long[gateways.size()];
  }

  /** Sets the records a second of all gateways together. */
  public void setWriteRate(double writesPerSecond) {
    writeTimer.setRate(writesPerSecond);
  }

  /** Sets the keys a second of all gateways together. */
  public void setReadRate(double readsPerSecond) {
    readTimer.setRate(readsPerSecond);
  }

  /** Returns the totals of the seconds {@code [firstSecond, endSecond)} of the scenario. */
  public LoadStatistics getStatistics(int firstSecond, int endSecond) {
    var totals = new LoadStatistics(endSecond - firstSecond, gateways.size());
    for (int second = firstSecond; second < endSecond; second++) {
      totals.addAll(getStatisticsAt(startNanos + SECONDS.toNanos(second)));
    }
    return totals;
  }

  private LoadStatistics getStatisticsAt(long nanos) {
    int second = (int) NANOSECONDS.toSeconds(nanos - startNanos);
    while (seconds.size() <= second) {
      seconds.add(new LoadStatistics(1, gateways.size()));
    }
    return seconds.get(second);
  }

  /** Starts calls at a given rate, whatever becomes of the earlier ones. */
  private final class CallTimer {
    private final IntConsumer callStarter;
    private int gatewayIndex;

    /** Cancels the timer of the previous rate. */
    private int rateVersion;

    CallTimer(IntConsumer callStarter) {
      this.callStarter = callStarter;
    }

    void setRate(double recordsPerSecond) {
      rateVersion++;
      if (recordsPerSecond > 0) {
        scheduleCall(batchSize * 1e9 / recordsPerSecond, rateVersion);
      }
    }

    private void scheduleCall(double meanGapNanos, int version) {
      simulation.schedule(
          (long) (meanGapNanos * random.nextDouble(2)),
          () -> {
            if (version == rateVersion) {
              gatewayIndex = (gatewayIndex + 1) % gateways.size();
              callStarter.accept(gatewayIndex);
              scheduleCall(meanGapNanos, version);
            }
          });
    }
  }

  private final class Call {
    private final long dueNanos = simulation.getNanos();
    private final int gatewayIndex;
    private final Gateway gateway;
    private final int[] keyIndexes = new int[batchSize];

    /** What a write sends, or the least that a read must return. */
    private final long[] sequences = new long[batchSize];

    Call(int gatewayIndex) {
      this.gatewayIndex = gatewayIndex;
      gateway = gateways.get(gatewayIndex);
    }

    void sendWrite() {
      var records = new RecordList(batchSize, batchSize * LoadKeys.RECORD_BYTES);
      int ownKeyCount = keys.getKeyCount() / gateways.size();
      for (int index = 0; index < batchSize; index++) {
        int ownKeyIndex = (int) (writeCountsByGateway[gatewayIndex]++ % ownKeyCount);
        keyIndexes[index] = gatewayIndex * ownKeyCount + ownKeyIndex;
        sequences[index] = keys.addNextReading(keyIndexes[index], records);
      }
      Consumer<Outcome[]> checker = availability.beginWrite(gateway, records)::checkOutcomes;
      submitRequest(router -> router.write(records), checker.andThen(this::finishWrite));
    }

    void sendRead() {
      var records = new RecordList();
      for (int index = 0; index < batchSize; index++) {
        keyIndexes[index] = random.nextInt(keys.getKeyCount());
        sequences[index] = keys.addKey(keyIndexes[index], records);
      }
      Consumer<ReadResult> checker = availability.beginRead(gateway, records)::checkResult;
      submitRequest(router -> router.readEach(records), checker.andThen(this::finishRead));
    }

    private <T> void submitRequest(
        Function<Router, CompletableFuture<T>> request, Consumer<T> handler) {
      gateway
          .thread()
          .execute(() -> simulation.runOnCompletion(request.apply(gateway.router()), handler));
    }

    private void finishWrite(Outcome[] outcomes) {
      LoadStatistics statistics = getStatisticsAt(dueNanos);
      int savedCount = 0;
      for (int index = 0; index < batchSize; index++) {
        statistics.recordWrite(outcomes[index], simulation.getNanos() - dueNanos);
        savedCount += outcomes[index] == Outcome.SAVED ? 1 : 0;
        if (outcomes[index].isAcknowledged()) {
          keys.recordAcknowledgement(keyIndexes[index], sequences[index]);
        }
      }
      getStatisticsAt(simulation.getNanos()).recordGoodput(gatewayIndex, savedCount);
    }

    private void finishRead(ReadResult result) {
      LoadStatistics statistics = getStatisticsAt(dueNanos);
      for (int index = 0; index < batchSize; index++) {
        if (result.findFailure(index, index + 1) != null) {
          statistics.recordFailedRead();
        } else {
          statistics.recordRead(simulation.getNanos() - dueNanos);
          keys.checkRead(keyIndexes[index], result.records().getSequence(index), sequences[index]);
        }
      }
    }
  }
}
