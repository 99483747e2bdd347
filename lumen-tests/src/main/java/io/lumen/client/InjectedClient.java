package io.lumen.client;

import io.lumen.network.Address;
import io.lumen.network.Network;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Outcome;
import io.lumen.routing.ReadResult;
import io.lumen.routing.RemoteDirectory;
import io.lumen.routing.Router;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The backpressure, key ranges and workers of a {@link LumenClient}, on threads that the simulator
 * supplies. It is in this package because those classes are not public. No call blocks.
 */
public final class InjectedClient {
  private static final int PROCESSOR_COUNT = 4;

  private final RequestSubmitter submitter;

  /** A worker's thread, which ends only with its process. */
  public record InjectedThread(Scheduler scheduler, Network network, RandomGenerator random)
      implements WorkerThread {
    @Override
    public Scheduler getScheduler() {
      return scheduler;
    }

    @Override
    public Network getNetwork() {
      return network;
    }

    @Override
    public RandomGenerator createRandom() {
      return random;
    }

    /** An uncaught exception fails the simulation instead. */
    @Override
    public void setFailureListener(Consumer<Throwable> listener) {}

    @Override
    public void execute(Runnable task, BooleanSupplier isWakeUpDue) {
      scheduler.execute(task);
    }

    /** The simulated nodes have no credentials. */
    @Override
    public void checkAuthentication() {}

    @Override
    public boolean isShuttingDown() {
      return false;
    }

    /** Only a worker that has failed calls it. */
    @Override
    public void beginClose() {
      scheduler.execute(this::close);
    }

    @Override
    public void close() {
      throw new IllegalStateException("A worker of the client has failed; the log has the cause");
    }
  }

  /** The number of workers follows the load that {@code threadCpuClock} reports. */
  public InjectedClient(
      List<Address> seeds, Supplier<InjectedThread> threadFactory, LongSupplier threadCpuClock) {
    ClientOptions options = ClientOptions.forSeeds(seeds);
    submitter =
        new RequestSubmitter(
            new ClientPlatform(_ -> threadFactory.get(), threadCpuClock, PROCESSOR_COUNT),
            options.withBackpressure(options.maxPendingBytes(), Duration.ZERO));
  }

  /** The other methods must follow the completion of the result. */
  public CompletableFuture<Boolean> connect() {
    return submitter.workers.connect();
  }

  /** Returns the router of the first worker. */
  public Router getRouter() {
    return getFirstState().router();
  }

  /** Returns the directory of the first worker. */
  public RemoteDirectory getDirectory() {
    return getFirstState().directory();
  }

  private ClientWorker.State getFirstState() {
    return Objects.requireNonNull(submitter.workers.getWorker(0).findState());
  }

  /** As {@link LifeCycleCalls#writeRecords}, without its check against the real clock. */
  public CompletableFuture<Outcome[]> writeRecords(RecordList records) {

    return submitter.submitWrite(records).thenApply(it -> it.toArray(Outcome[]::new));
  }

  public CompletableFuture<ReadResult> readKeys(RecordList keys) {
    return submitter.submitRead(keys);
  }
}
