package io.lumen.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.KernelProbe.Result;
import io.lumen.network.Address;
import io.lumen.network.Connection;
import io.lumen.network.ConnectionHandler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Status;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final long SECOND = 1_000_000_000L;
  private static final Address CLIENT = new Address("client", 1);
  private static final Address SERVER = new Address("server", 1);
  private static final long INVALID_REQUEST_ID = Integer.MAX_VALUE;

  private static final class RecordingHandler implements ConnectionHandler {
    final List<Long> requestIds = new ArrayList<>();
    final List<String> closeReasons = new ArrayList<>();
    @Nullable Connection connection;

    @Override
    public void onOpened(Connection openedConnection) {
      connection = openedConnection;
    }

    @Override
    public void onFrame(Frame frame) {
      if (frame.requestId() == INVALID_REQUEST_ID) {
        throw new ProtocolException("Invalid requestId");
      }
      requestIds.add(frame.requestId());
    }

    @Override
    public void onClosed(String reason) {
      closeReasons.add(reason);
    }
  }

  /** A client with an open connection to a server. */
  private static final class Fixture {
    final Simulation simulation;
    final SimulatedNetwork network;
    final SimulatedProcess server;
    final SimulatedThread serverThread;
    final SimulatedEndpoint clientEndpoint;
    final RecordingHandler clientHandler = new RecordingHandler();
    final RecordingHandler serverHandler = new RecordingHandler();
    final List<Integer> datagrams = new ArrayList<>();
    final Connection connection;

    Fixture(long seed) {
      simulation = new Simulation(seed);
      network = new SimulatedNetwork(simulation);
      server = network.startProcess(SERVER);
      serverThread = server.createThread("loop");
      SimulatedEndpoint serverEndpoint = server.createEndpoint(serverThread);
      serverEndpoint.listen(() -> serverHandler);
      serverEndpoint.receiveDatagrams((source, datagram) -> datagrams.add((int) datagram.get()));
      SimulatedProcess client = network.startProcess(CLIENT);
      clientEndpoint = client.createEndpoint(client.createThread("loop"));
      clientEndpoint.connect(SERVER, clientHandler);
      simulation.runFor(SECOND);
      connection = requireNonNull(clientHandler.connection);
    }

    void sendFrames(int frameCount) {
      LongStream.range(0, frameCount).forEach(id -> connection.send(createFrame(id)));
      simulation.runFor(60 * SECOND);
    }

    void sendDatagrams(int datagramCount) {
      for (int index = 0; index < datagramCount; index++) {
        clientEndpoint.send(SERVER, ByteBuffer.allocate(100).put(0, (byte) index));
      }
      simulation.runFor(SECOND);
    }

    Result probeServer() {
      List<Result> results = new ArrayList<>();
      clientEndpoint.probe(SERVER, SECOND / 2, results::add);
      simulation.runFor(SECOND);
      assertThat(results).hasSize(1);
      return results.getFirst();
    }
  }

  private final Fixture fixture = new Fixture(1);

  private static Frame createFrame(long requestId) {
    return new Frame(FrameType.WRITE, Status.OK, requestId, 0, 0, 0, ByteBuffer.allocate(968));
  }

  private static List<Long> createRange(int size) {
    return LongStream.range(0, size).boxed().toList();
  }

  private static long computeTraceHash(long seed) {
    Fixture lossy = new Fixture(seed);
    lossy.network.setConditions(NetworkConditions.HEALTHY.withLoss(0.1).withDuplication(0.1));
    lossy.sendFrames(500);
    lossy.sendDatagrams(100);
    assertThat(lossy.serverHandler.requestIds).isEqualTo(createRange(500));
    assertThat(lossy.datagrams.stream().distinct().count()).isLessThan(lossy.datagrams.size());
    assertThat(lossy.datagrams.stream().distinct().count()).isBetween(70L, 99L);
    return lossy.simulation.getTraceHash();
  }

  @Test
  void replaysSeedExactlyUnderLoss() {
    assertThat(computeTraceHash(7)).isEqualTo(computeTraceHash(7));
    assertThat(computeTraceHash(7)).isNotEqualTo(computeTraceHash(8));
  }

  @Test
  void buffersInputOfPausedProcess() {
    fixture.network.setSocketBufferBytes(2_000);
    fixture.server.pause();
    fixture.sendFrames(10);
    fixture.sendDatagrams(50);
    assertThat(fixture.probeServer()).isEqualTo(Result.ACCEPTED);
    assertThat(fixture.serverHandler.requestIds).isEmpty();
    assertThat(fixture.connection.getQueuedBytes()).isEqualTo(8_000);

    fixture.server.resume();
    fixture.simulation.runFor(SECOND);
    assertThat(fixture.serverHandler.requestIds).isEqualTo(createRange(10));
    assertThat(fixture.datagrams).hasSize(20);
    assertThat(fixture.connection.getQueuedBytes()).isZero();
    assertThat(fixture.server.getReceivedFrames().getByteCount()).isEqualTo(10_000);
  }

  @Test
  void pausesOneThreadAlone() {
    List<String> tasks = new ArrayList<>();
    fixture.serverThread.pause();
    fixture.serverThread.execute(() -> tasks.add("loop"));
    fixture.server.createThread("heartbeat").schedule(1_000, () -> tasks.add("heartbeat"));
    fixture.simulation.runFor(SECOND);
    fixture.serverThread.resume();
    fixture.simulation.runFor(SECOND);
    assertThat(tasks).containsExactly("heartbeat", "loop");
  }

  @Test
  void closesConnectionsAndRefusesAfterKill() {
    fixture.serverThread.schedule(1, () -> fixture.datagrams.add(0));
    fixture.server.kill();
    assertThat(fixture.probeServer()).isEqualTo(Result.REFUSED);
    assertThat(fixture.clientHandler.closeReasons).hasSize(1);
    assertThat(fixture.serverHandler.closeReasons).isEmpty();
    assertThat(fixture.datagrams).isEmpty();
  }

  @Test
  void staysSilentAfterPowerOffAndResetsAfterReboot() {
    fixture.server.powerOff();
    RecordingHandler secondHandler = new RecordingHandler();
    fixture.clientEndpoint.connect(SERVER, secondHandler);
    fixture.sendFrames(3);
    assertThat(fixture.probeServer()).isEqualTo(Result.SILENT);
    assertThat(secondHandler.closeReasons).containsExactly("Connection timed out");
    assertThat(fixture.clientHandler.closeReasons).isEmpty();

    fixture.network.startProcess(SERVER);
    fixture.simulation.runFor(SECOND);
    assertThat(fixture.clientHandler.closeReasons).hasSize(1);
  }

  @Test
  void stallsAfterOneWindowWithoutAcknowledgementsAndResumesOnHeal() {
    fixture.network.setSocketBufferBytes(2_000);
    fixture.network.partitionOneWay(List.of(SERVER), List.of(CLIENT));
    requireNonNull(fixture.serverHandler.connection).send(createFrame(0));
    fixture.sendFrames(10);
    assertThat(fixture.serverHandler.requestIds).isEqualTo(createRange(2));
    assertThat(fixture.clientHandler.requestIds).isEmpty();

    fixture.network.heal();
    fixture.simulation.runFor(SECOND);
    assertThat(fixture.serverHandler.requestIds).isEqualTo(createRange(10));
    assertThat(fixture.clientHandler.requestIds).isEqualTo(createRange(1));
  }

  @Test
  void limitedLinkCarriesItsRateUntilTheLimitIsLifted() {
    int frameBytes = createFrame(0).getSize();
    fixture.network.setLinkBandwidth(SERVER, 10L * frameBytes);
    fixture.sendFrames(1000);
    assertThat(fixture.serverHandler.requestIds).hasSizeBetween(599, 600);

    fixture.network.setLinkBandwidth(SERVER, Bandwidth.UNLIMITED);
    fixture.simulation.runFor(SECOND);
    assertThat(fixture.serverHandler.requestIds).isEqualTo(createRange(1000));
  }

  @Test
  void limitedThreadReadsAtItsCpuShareUntilTheLimitIsLifted() {
    long frameNanos =
        CpuCosts.TASK_NANOS
            + CpuCosts.PACKET_NANOS
            + createFrame(0).getSize() * CpuCosts.RECEIVED_BYTE_NANOS;
    fixture.serverThread.setCpuShare(10.0 * frameNanos / SECOND);
    fixture.sendFrames(1000);
    assertThat(fixture.serverHandler.requestIds).hasSizeBetween(599, 601);

    fixture.serverThread.setCpuShare(SimulatedThread.UNLIMITED_CPU);
    fixture.simulation.runFor(SECOND);
    assertThat(fixture.serverHandler.requestIds).isEqualTo(createRange(1000));
  }

  @Test
  void enqueuedFrameWaitsForTheFlush() {
    fixture.connection.enqueue(createFrame(0));
    fixture.simulation.runFor(SECOND);
    assertThat(fixture.serverHandler.requestIds).isEmpty();

    fixture.connection.flush();
    fixture.simulation.runFor(SECOND);
    assertThat(fixture.serverHandler.requestIds).isEqualTo(createRange(1));
  }

  @Test
  void deliversPrefixBeforeReset() {
    fixture.network.setConditions(NetworkConditions.HEALTHY.withResets(0.05));
    fixture.sendFrames(500);
    List<Long> requestIds = fixture.serverHandler.requestIds;
    assertThat(requestIds).hasSizeLessThan(500).isEqualTo(createRange(requestIds.size()));
    assertThat(fixture.clientHandler.closeReasons).hasSize(1);
    assertThat(fixture.serverHandler.closeReasons).hasSize(1);
  }

  @Test
  void closesConnectionOnProtocolException() {
    fixture.connection.send(createFrame(INVALID_REQUEST_ID));
    fixture.sendFrames(3);
    assertThat(fixture.serverHandler.requestIds).isEmpty();
    assertThat(fixture.serverHandler.closeReasons).singleElement().asString().contains("requestId");
    assertThat(fixture.clientHandler.closeReasons).hasSize(1);
  }

  @Test
  void dropsRewritesAndHoldsFramesByRule() {
    SimulatedNetwork network = fixture.network;
    network.addRule(FrameRule.dropFrames(CLIENT, SERVER, frame -> frame.requestId() == 0));
    network.addRule(
        FrameRule.rewriteFrames(
            CLIENT, SERVER, frame -> frame.requestId() == 1, frame -> createFrame(9)));
    FrameRule hold =
        network.addRule(FrameRule.holdFrames(CLIENT, SERVER, frame -> frame.requestId() == 2));
    fixture.sendFrames(4);
    assertThat(hold.hasMatched()).isTrue();
    assertThat(fixture.serverHandler.requestIds).containsExactly(9L);

    network.removeRule(hold);
    fixture.simulation.runFor(SECOND);
    assertThat(fixture.serverHandler.requestIds).containsExactly(9L, 2L, 3L);
  }
}
