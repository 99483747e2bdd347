package io.lumen.client;

import io.lumen.network.Network;
import io.lumen.network.Scheduler;
import io.lumen.simulation.SimulatedProcess;
import io.lumen.simulation.SimulatedThread;
import io.lumen.simulation.Simulation;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A client's I/O thread in the simulator. It has its own process, so that it can end alone. */
final class SimulatedWorkerThread implements WorkerThread {
  final SimulatedProcess process;

  private final Simulation simulation;
  private final SimulatedThread thread;
  private final Network network;
  private int callCount;

  SimulatedWorkerThread(Simulation simulation, SimulatedProcess process) {
    this.simulation = simulation;
    this.process = process;
    thread = process.createThread("lumen-client");
    network = process.createEndpoint(thread);
  }

  int getCallCount() {
    return callCount;
  }

  @Override
  public Scheduler getScheduler() {
    return thread;
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public RandomGenerator createRandom() {
    return simulation.createRandom();
  }

  /** An uncaught exception fails the simulation instead. */
  @Override
  public void setFailureListener(Consumer<Throwable> listener) {}

  @Override
  public void execute(Runnable task, BooleanSupplier isWakeUpDue) {
    callCount++;
    thread.execute(task);
  }

  /** The simulated nodes have no credentials. */
  @Override
  public void checkAuthentication() {}

  @Override
  public boolean isShuttingDown() {
    return !process.isAlive();
  }

  @Override
  public void beginClose() {
    if (process.isAlive()) {
      process.kill();
    }
  }

  @Override
  public void close() {
    beginClose();
  }
}
