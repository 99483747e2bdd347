package io.lumen.simulation;

import io.lumen.network.Address;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * One run of a node or a client, alone on the machine at its address. A restart is a new instance
 * from {@link SimulatedNetwork#startProcess}, with a new clock origin.
 */
public final class SimulatedProcess {
  private static final long MAX_CLOCK_ORIGIN_NANOS = 1L << 60;
  private static final long MAX_WAKE_UP_NANOS = 100_000;

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final SimulatedHost host;
  private long clockOffsetMillis;
  private final RandomGenerator random;
  private long clockOriginNanos;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final TrafficCounter sentFrames = new TrafficCounter();
  private final TrafficCounter receivedFrames = new TrafficCounter();
  private final TrafficCounter sentDatagrams = new TrafficCounter();
  private final TrafficCounter receivedDatagrams = new TrafficCounter();
  private boolean isAlive = true;
  private boolean isPaused;
  private long pauseStartNanos;

  SimulatedProcess(Simulation simulation, SimulatedNetwork network, SimulatedHost host) {
    this.simulation = simulation;
    this.network = network;
    this.host = host;
    this.random = simulation.createRandom();
    this.clockOriginNanos = random.nextLong(-MAX_CLOCK_ORIGIN_NANOS, MAX_CLOCK_ORIGIN_NANOS);
  }

  public Address getAddress() {
    return host.address;
  }

  public SimulatedThread createThread(String name) {
    SimulatedThread thread = new SimulatedThread(simulation, this, name);
    threads.add(thread);
    return thread;
  }

  /** Returns the network interfaces whose callbacks run on {@code thread}, one of this process. */
  public SimulatedEndpoint createEndpoint(SimulatedThread thread) {
    return new SimulatedEndpoint(simulation, network, thread);
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** Stops all threads, as SIGSTOP does. The kernel still accepts connections and buffers input. */
  public void pause() {
    isPaused = true;
    pauseStartNanos = simulation.getNanos();
  }

  /**
   * As {@link #resume}, after a suspension of the machine or from a memory snapshot: the monotonic
   * clock continues where the pause began.
   */
  public void resumeFromSuspension() {
    clockOriginNanos -= simulation.getNanos() - pauseStartNanos;
    resume();
  }

  /** Wakes the threads in a random order. */
  public void resume() {
    isPaused = false;
    threads.forEach(SimulatedThread::scheduleWakeUp);
  }

  /** Ends the process, as SIGKILL does. Its peers see their connections close; its port refuses. */
  public void kill() {
    terminate(true);
  }

  /** Ends the process and silences its address, until another process starts there. */
  public void powerOff() {
    terminate(false);
  }

  /** Resets all open connections. Frames in transit are lost, in both directions. */
  public void resetConnections() {
    List.copyOf(connections).forEach(SimulatedConnection::reset);
  }

  /** Resets the open connections between this process and {@code peer}. */
  public void resetConnections(Address peer) {
    for (SimulatedConnection connection : List.copyOf(connections)) {
      if (connection.getRemoteAddress().equals(peer)) {
        connection.reset();
      }
    }
  }

  public int getConnectionCount() {
    return connections.size();
  }

  /** Returns the bytes that were sent on the open connections and that no peer has read yet. */
  public long getUnacknowledgedBytes() {
    return connections.stream().mapToLong(SimulatedConnection::getUnacknowledgedBytes).sum();
  }

  public TrafficCounter getSentFrames() {
    return sentFrames;
  }

  public TrafficCounter getReceivedFrames() {
    return receivedFrames;
  }

  public TrafficCounter getSentDatagrams() {
    return sentDatagrams;
  }

  public TrafficCounter getReceivedDatagrams() {
    return receivedDatagrams;
  }

  /** Makes the wall clock of this process wrong by {@code offsetMillis}. */
  public void setClockOffsetMillis(long offsetMillis) {
    clockOffsetMillis = offsetMillis;
  }

  long getClockOffsetMillis() {
    return clockOffsetMillis;
  }

  SimulatedHost getHost() {
    return host;
  }

  long getNanos() {
    return clockOriginNanos + simulation.getNanos();
  }

  long drawWakeUpNanos() {
    return random.nextLong(MAX_WAKE_UP_NANOS);
  }

  void addConnection(SimulatedConnection connection) {
    connections.add(connection);
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }

  private void terminate(boolean isKernelRunning) {
    if (host.process != this) {
      return;
    }
    isAlive = false;
    host.isPoweredOn &= isKernelRunning;
    host.acceptor = null;
    host.datagramSocket = null;
    for (SimulatedConnection connection : connections) {
      if (isKernelRunning) {
        // A kernel sends what it has buffered, unless unread input makes it reset the connection.
        connection.shutDownOutput(random.nextBoolean());
      } else {
        connection.discardOutput();
      }
    }
    connections.clear();
  }
}
