package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.client.InjectedClient;
import io.lumen.simulation.SimulatedProcess;
import io.lumen.simulation.SimulatedThread;
import java.util.ArrayList;
import java.util.List;

/** A Java client whose reported CPU load makes its worker count rise and fall all the time. */
final class JavaClientProcess {
  /** Long enough to add two workers. */
  private static final long BUSY_NANOS = MILLISECONDS.toNanos(1500);

  /** The rest of it is long enough to give both up. */
  private static final long LOAD_PERIOD_NANOS = MILLISECONDS.toNanos(4000);

  final InjectedClient client;

  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final List<SimulatedThread> threads = new ArrayList<>();

  /** Returns once the client knows the ring. */
  JavaClientProcess(SimulatedCluster cluster, SimulatedProcess process) {
    this.cluster = cluster;
    this.process = process;
    client = new InjectedClient(cluster.getSeeds(), this::startThread, this::getCpuNanos);
    cluster.join(client.connect());
  }

  /** Requests other than writes and reads use the router of the first worker. */
  Gateway getGateway() {
    return new Gateway(client.getRouter(), threads.getFirst(), new RecordPort.Pooled(client));
  }

  private InjectedClient.InjectedThread startThread() {
    cluster.incrementCounter("workers of Java clients");
    SimulatedThread thread = process.createThread("worker-" + threads.size());
    threads.add(thread);
    return new InjectedClient.InjectedThread(
        thread, process.createEndpoint(thread), cluster.getSimulation().createRandom());
  }

  private long getCpuNanos() {
    long nanos = cluster.getSimulation().getNanos();
    return nanos / LOAD_PERIOD_NANOS * BUSY_NANOS + Math.min(nanos % LOAD_PERIOD_NANOS, BUSY_NANOS);
  }
}
