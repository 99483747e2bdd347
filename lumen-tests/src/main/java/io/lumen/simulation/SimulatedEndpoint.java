package io.lumen.simulation;

import io.lumen.membership.DatagramSender;
import io.lumen.membership.KernelProbe;
import io.lumen.network.Address;
import io.lumen.network.ConnectionHandler;
import io.lumen.network.Network;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The network interfaces of one simulated thread, on which all their callbacks run. */
public final class SimulatedEndpoint implements Network, DatagramSender, KernelProbe {
  /** One for TLS, and two for the challenge and response. */
  private static final int TLS_ROUND_TRIP_COUNT = 3;

  /** The initial SYN retransmission timeout of Linux. */
  private static final long SYN_TIMEOUT_NANOS = 1_000_000_000L;

  /** A link whose queue is longer than this drops datagrams. */
  private static final long MAX_LINK_QUEUE_NANOS = 1_000_000_000L;

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final SimulatedThread thread;
  private final SimulatedProcess process;
  private final SimulatedHost host;
  private int bufferedDatagramBytes;

  SimulatedEndpoint(Simulation simulation, SimulatedNetwork network, SimulatedThread thread) {
    this.simulation = simulation;
    this.network = network;
    this.thread = thread;
    this.process = thread.getProcess();
    this.host = process.getHost();
  }

  /** Accepts connections at the address of the process, with a new handler for each. */
  public void listen(Supplier<? extends ConnectionHandler> handlerFactory) {
    if (process.isAlive()) {
      host.acceptor =
          initiator -> {
            var connection =
                new SimulatedConnection(simulation, network, thread, initiator.getLocalHost());
            if (network.hasHandshakeCost()) {
              scheduleIfAlive(
                  thread.queueHandshake(), () -> connection.accept(initiator, handlerFactory));
            } else {
              connection.accept(initiator, handlerFactory);
            }
          };
    }
  }

  /**
   * Receives datagrams at the address of the process, as their source and a little-endian buffer.
   * Datagrams that do not fit in the receive buffer are dropped.
   */
  public void receiveDatagrams(BiConsumer<Address, ByteBuffer> receiver) {
    if (process.isAlive()) {
      host.datagramSocket = (source, datagram) -> enqueueDatagram(source, datagram, receiver);
    }
  }

  @Override
  public void connect(Address address, ConnectionHandler handler) {
    SimulatedHost remoteHost = network.getHost(address);
    SimulatedConnection connection =
        new SimulatedConnection(simulation, network, thread, remoteHost);
    connection.setHandler(handler);
    long startNanos = simulation.getNanos();
    startHandshake(
        remoteHost,
        CONNECT_TIMEOUT_NANOS,
        result -> {
          if (result == Result.ACCEPTED && remoteHost.acceptor != null) {
            long connectNanos = simulation.getNanos() - startNanos;
            connection.setConnectNanos(connectNanos);
            var acceptor = remoteHost.acceptor;
            if (network.hasHandshakeRoundTrips()) {
              scheduleIfAlive(
                  TLS_ROUND_TRIP_COUNT * connectNanos, () -> acceptor.accept(connection));
            } else {
              acceptor.accept(connection);
            }
          } else {
            String reason = result == Result.SILENT ? "Connection timed out" : "Connection refused";
            thread.execute(() -> handler.onClosed(reason));
          }
        });
  }

  @Override
  public void probe(Address address, long timeoutNanos, Consumer<Result> callback) {
    startHandshake(
        network.getHost(address),
        timeoutNanos,
        result -> thread.execute(() -> callback.accept(result)));
  }

  @Override
  public void send(Address destination, ByteBuffer datagram) {
    if (!process.isAlive()) {
      return;
    }
    byte[] bytes = new byte[datagram.remaining()];
    datagram.get(datagram.position(), bytes);
    process.getSentDatagrams().recordMessage(bytes.length);
    if (network.isDatagramDropped(host.address, destination)) {
      return;
    }
    SimulatedHost remoteHost = network.getHost(destination);
    transmitDatagram(remoteHost, bytes);
    if (network.drawBoolean(network.getConditions().duplicationProbability())) {
      transmitDatagram(remoteHost, bytes.clone());
    }
  }

  private void transmitDatagram(SimulatedHost remoteHost, byte[] datagram) {
    long nowNanos = simulation.getNanos();
    long queuedNanos =
        Math.max(
            host.getOutboundLink(remoteHost).getQueuedNanos(nowNanos),
            remoteHost.inboundLink.getQueuedNanos(nowNanos));
    if (network.canDatagramReach(host, remoteHost)
        && !network.drawLoss()
        && queuedNanos <= MAX_LINK_QUEUE_NANOS) {
      simulation.schedule(
          network.drawDelayNanos() + host.reserveLinks(remoteHost, nowNanos, datagram.length),
          () -> {
            if (remoteHost.datagramSocket != null) {
              remoteHost.datagramSocket.enqueue(host.address, datagram);
            }
          });
    }
  }

  private void enqueueDatagram(
      Address source, byte[] datagram, BiConsumer<Address, ByteBuffer> receiver) {
    if (bufferedDatagramBytes + datagram.length > network.getSocketBufferBytes()) {
      return;
    }
    bufferedDatagramBytes += datagram.length;
    thread.dispatch(
        () -> {
          bufferedDatagramBytes -= datagram.length;
          process.getReceivedDatagrams().recordMessage(datagram.length);
          ByteBuffer buffer = ByteBuffer.wrap(datagram).order(ByteOrder.LITTLE_ENDIAN);
          network.recordTrace(buffer);
          receiver.accept(source, buffer);
        });
  }

  /** Sends SYNs until one is answered, and passes the result to an event outside any thread. */
  private void startHandshake(
      SimulatedHost remoteHost, long timeoutNanos, Consumer<Result> callback) {
    long roundTripNanos = network.drawDelayNanos() + network.drawDelayNanos();
    if (roundTripNanos >= timeoutNanos) {
      scheduleIfAlive(timeoutNanos, () -> callback.accept(Result.SILENT));
      return;
    }
    scheduleIfAlive(
        roundTripNanos,
        () -> {
          boolean isSynLost = network.drawLoss();
          boolean isLost = isSynLost || network.drawLoss();
          if (!isLost && host.canReach(remoteHost) && remoteHost.canReach(host)) {
            callback.accept(remoteHost.acceptor == null ? Result.REFUSED : Result.ACCEPTED);
          } else {
            long retryNanos = Math.min(timeoutNanos, Math.max(SYN_TIMEOUT_NANOS, roundTripNanos));
            scheduleIfAlive(
                retryNanos - roundTripNanos,
                () -> startHandshake(remoteHost, timeoutNanos - retryNanos, callback));
          }
        });
  }

  private void scheduleIfAlive(long delayNanos, Runnable kernelTask) {
    simulation.schedule(
        delayNanos,
        () -> {
          if (process.isAlive()) {
            kernelTask.run();
          }
        });
  }
}
