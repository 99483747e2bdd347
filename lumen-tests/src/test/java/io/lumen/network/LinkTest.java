package io.lumen.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.simulation.SimulatedNetwork;
import io.lumen.simulation.SimulatedProcess;
import io.lumen.simulation.SimulatedThread;
import io.lumen.simulation.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A link to a peer that answers the handshake, and every other request only when told to. */
class LinkTest {
  private static final long DISK_ID = 7;
  private static final Address PEER = new Address("peer", 7400);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulation);
  private final SimulatedThread thread =
      network.startProcess(new Address("local", 7400)).createThread("event-loop");
  private final Link link =
      new Link(thread, thread.getProcess().createEndpoint(thread), LinkOwner.ANONYMOUS, DISK_ID);
  private final List<Frame> requests = new ArrayList<>();

  /** By request index: the status and text of each reply that its handler received. */
  private final List<List<String>> results = new ArrayList<>();

  private Connection peerConnection;

  @Property(seed = "1", tries = 100)
  void acknowledgementCoversEarlierReplicateRequestsOnly(@ForAll long seed) {
    new LinkTest().checkRandomReplies(new SplittableRandom(seed));
  }

  private void checkRandomReplies(SplittableRandom random) {
    startPeer(DISK_ID);
    List<List<String>> expected = new ArrayList<>();
    for (int step = 0; step < 80; step++) {
      int index = random.nextInt(expected.size() + 1);
      if (index == expected.size() || !expected.get(index).isEmpty()) {
        call(random.nextInt(4) == 0 ? FrameType.PROBE : FrameType.REPLICATE);
        expected.add(List.of());
      } else if (requests.get(index).type() == FrameType.PROBE || random.nextBoolean()) {
        reply(index, FrameType.REPLY, Status.OVERLOADED, "");
        expected.set(index, List.of("OVERLOADED"));
      } else {
        reply(index, FrameType.ACKNOWLEDGE, Status.OK, " exceptions");
        expected.set(index, List.of("OK exceptions"));
        IntStream.range(0, index)
            .filter(
                it -> expected.get(it).isEmpty() && requests.get(it).type() == FrameType.REPLICATE)
            .forEach(it -> expected.set(it, List.of("OK")));
      }
      assertThat(results).isEqualTo(expected);
    }
    peerConnection.close();
    deliverFrames();
    expected.replaceAll(result -> result.isEmpty() ? List.of("failed") : result);
    assertThat(results).isEqualTo(expected);
  }

  @Test
  void sendsNothingToAnotherDisk() {
    startPeer(DISK_ID + 1);

    call(FrameType.REPLICATE);

    assertThat(requests).isEmpty();
    assertThat(results).containsExactly(List.of("failed"));
    assertThat(link.getFailureReason()).contains("another disk");
  }

  @Test
  void acknowledgementDoesNotCoverEarlierConnection() {
    startPeer(DISK_ID);
    call(FrameType.REPLICATE);
    thread.getProcess().resetConnections();
    deliverFrames();
    call(FrameType.REPLICATE);

    reply(1, FrameType.ACKNOWLEDGE, Status.OK, "");

    assertThat(results).containsExactly(List.of("failed"), List.of("OK"));
  }

  @Test
  void secondReplyClosesConnection() {
    startPeer(DISK_ID);
    call(FrameType.PROBE);
    call(FrameType.PROBE);

    reply(0, FrameType.REPLY, Status.OK, "");
    reply(0, FrameType.REPLY, Status.OK, "");

    assertThat(results).containsExactly(List.of("OK"), List.of("failed"));
  }

  @Test
  void malformedPartialReplyFailsItsRequestOnce() {
    startPeer(DISK_ID);
    call(FrameType.PROBE);
    reply(0, FrameType.PARTIAL_REPLY, Status.OK, "");
    assertThat(results).containsExactly(List.of("failed"));
  }

  @Test
  void expiresOldestRequestAfterTenSeconds() {
    startPeer(DISK_ID);
    call(FrameType.REPLICATE);
    thread.repeat(MILLISECONDS.toNanos(100), () -> link.expire(thread.getNanos()));

    simulation.runFor(SECONDS.toNanos(9));
    assertThat(link.isEstablished()).isTrue();
    simulation.runFor(SECONDS.toNanos(2));

    assertThat(results).containsExactly(List.of("failed"));
  }

  @Test
  void sendsOneKeepaliveForEachSecondOfSilenceAndNoneWhileIdle() {
    startPeer(DISK_ID);
    call(FrameType.PROBE);
    thread.repeat(MILLISECONDS.toNanos(100), () -> link.expire(thread.getNanos()));

    simulation.runFor(MILLISECONDS.toNanos(2500));
    IntStream.range(0, 3).forEach(index -> reply(index, FrameType.REPLY, Status.OK, ""));
    simulation.runFor(SECONDS.toNanos(5));

    assertThat(requests)
        .extracting(Frame::type)
        .containsExactly(FrameType.PROBE, FrameType.GET_ROLE, FrameType.GET_ROLE);
  }

  @Test
  void awaitsATransportWhoseHandshakeOutlastsTheRequestTimeout() {
    startPeer(DISK_ID);
    Network endpoint = thread.getProcess().createEndpoint(thread);
    Network slowNetwork =
        (address, handler) ->
            thread.schedule(SECONDS.toNanos(25), () -> endpoint.connect(address, handler));
    var slowLink = new Link(thread, slowNetwork, LinkOwner.ANONYMOUS, DISK_ID);
    thread.repeat(MILLISECONDS.toNanos(100), () -> slowLink.expire(thread.getNanos()));

    slowLink.connect(PEER);
    simulation.runFor(SECONDS.toNanos(26));

    assertThat(slowLink.isEstablished()).isTrue();
  }

  @Test
  void countsAsConnectingForClockValueFromBeforeAttempt() {
    long passStartNanos = thread.getNanos() - 1_000;

    link.connect(PEER);

    assertThat(link.getConnectingNanos(passStartNanos)).isZero();
  }

  @Test
  void countsAsOpeningDuringTheBackoffAfterThePeerClosedAWorkingConnection() {
    startPeer(DISK_ID);
    call(FrameType.PROBE);
    peerConnection.close();
    simulation.runFor(MILLISECONDS.toNanos(5));
    link.connect(PEER);

    assertThat(link.isOpening(thread.getNanos())).isTrue();
  }

  @Test
  void takesNoCreditOfAPartlyAnsweredRequestForTheClientCount() {
    startPeer(DISK_ID);
    call(FrameType.PROBE);
    link.send(
        FrameType.WRITE,
        Frame.EMPTY_BODY,
        new ReplyHandler() {
          @Override
          public void onPartialReply(Frame reply, long nowNanos) {}

          @Override
          public void onReply(Link unused, Frame reply) {}
        });
    deliverFrames();

    replyWithAllowance(0, FrameType.REPLY, 67);
    replyWithAllowance(1, FrameType.PARTIAL_REPLY, 8);
    replyWithAllowance(1, FrameType.REPLY, 8);

    assertThat(link.getClientCount()).isEqualTo(67);
  }

  private void replyWithAllowance(int index, FrameType type, int allowance) {
    long requestId = requests.get(index).requestId();
    peerConnection.send(
        new Frame(type, Status.OK, requestId, 0, 0, 0, allowance, Frame.EMPTY_BODY));
    deliverFrames();
  }

  private void call(FrameType type) {
    List<String> result = new ArrayList<>();
    results.add(result);
    link.call(
        PEER,
        type,
        Frame.EMPTY_BODY,
        (unused, reply) ->
            result.add(reply == null ? "failed" : reply.status() + reply.decodeText()));
    deliverFrames();
  }

  private void reply(int index, FrameType type, Status status, String text) {
    peerConnection.send(
        new Frame(type, status, requests.get(index).requestId(), 0, 0, 0, Frame.encodeText(text)));
    deliverFrames();
  }

  private void deliverFrames() {
    simulation.runFor(MILLISECONDS.toNanos(20));
  }

  private void startPeer(long diskId) {
    SimulatedProcess peer = network.startProcess(PEER);
    ByteBuffer hello = new Hello(1, diskId, 1, 0, false, 0, Versions.CURRENT, 0).encode();
    var handler =
        new ConnectionHandler() {
          @Override
          public void onOpened(Connection connection) {
            peerConnection = connection;
          }

          @Override
          public void onFrame(Frame frame) {
            if (frame.type() == FrameType.HELLO) {
              peerConnection.send(new Frame(FrameType.REPLY, Status.OK, 0, 0, 0, 0, hello));
            } else {
              requests.add(frame.copy());
            }
          }

          @Override
          public void onClosed(String reason) {}
        };
    peer.createEndpoint(peer.createThread("event-loop")).listen(() -> handler);
  }
}
