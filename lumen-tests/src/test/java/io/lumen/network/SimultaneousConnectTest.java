package io.lumen.network;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.simulation.SimulatedNetwork;
import io.lumen.simulation.SimulatedThread;
import io.lumen.simulation.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Two nodes call each other while both open a connection, with random delays on each stream. */
class SimultaneousConnectTest {
  private static final int CALL_COUNT = 20;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedThread thread =
      new SimulatedNetwork(simulation).startProcess(new Address("host", 1)).createThread("loop");
  private SplittableRandom random;
  private int openEndCount;

  @Property(seed = "1", tries = 2_000)
  void answersEveryRequestAndKeepsOneConnection(@ForAll long seed) {
    new SimultaneousConnectTest().checkRandomOrder(seed);
  }

  @Example
  void abandonsHalfOpenHandshakeForConnectionOfRestartedNode() {
    random = new SplittableRandom(1);
    var lower = new Peer(1, 2);
    var higher = new Peer(2, 1);
    lower.remote = higher;
    higher.remote = lower;
    higher.dropsRequests = true;
    lower.scheduleCalls();
    simulation.runFor(SECONDS.toNanos(2));

    higher.dropsRequests = false;
    higher.scheduleCalls();
    simulation.runFor(SECONDS.toNanos(1));

    assertThat(lower.results).hasSize(CALL_COUNT).doesNotContain("failed");
    assertThat(higher.results).hasSize(CALL_COUNT).doesNotContain("failed");
  }

  private void checkRandomOrder(long seed) {
    random = new SplittableRandom(seed);
    var lower = new Peer(1, 2);
    var higher = new Peer(2, 1);
    lower.remote = higher;
    higher.remote = lower;
    lower.scheduleCalls();
    higher.scheduleCalls();

    simulation.runFor(SECONDS.toNanos(5));

    List<String> expected = IntStream.range(0, CALL_COUNT).mapToObj(String::valueOf).toList();
    assertThat(lower.results).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(higher.results).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(openEndCount).isEqualTo(2);
  }

  private long drawDelayNanos() {
    return MICROSECONDS.toNanos(10L << random.nextInt(11));
  }

  private final class Peer implements LinkOwner, Network {
    final long diskId;
    final Link link;
    final List<String> results = new ArrayList<>();
    Peer remote;

    /** Connections accepted while this is set stay open and are never answered. */
    boolean dropsRequests;

    Peer(long diskId, long remoteDiskId) {
      this.diskId = diskId;
      link = new Link(thread, this, this, remoteDiskId);
    }

    void scheduleCalls() {
      long delayNanos = 0;
      for (int index = 0; index < CALL_COUNT; index++) {
        ByteBuffer body = Frame.encodeText(String.valueOf(index));
        ReplyHandler handler =
            (unused, reply) -> results.add(reply == null ? "failed" : reply.decodeText());
        thread.schedule(
            delayNanos, () -> link.call(new Address("peer", 1), FrameType.PROBE, body, handler));
        delayNanos += drawDelayNanos();
      }
    }

    @Override
    public void connect(Address address, ConnectionHandler handler) {
      var opening = new End(handler);
      var accepting = new End(remote.createRequestHandler());
      opening.other = accepting;
      accepting.other = opening;
      accepting.isClosed = remote.dropsRequests;
      opening.scheduleEvent(() -> opening.handler.onOpened(opening));
      accepting.scheduleEvent(() -> accepting.handler.onOpened(accepting));
    }

    @Override
    public Hello getHello() {
      return new Hello(1, diskId, 1, 0, false, 0, Versions.CURRENT, 0);
    }

    @Override
    public ConnectionHandler createRequestHandler() {
      return new EchoSession(this);
    }
  }

  /** Answers each request with its body, and offers the connection to the link as a node does. */
  private static final class EchoSession implements ConnectionHandler {
    private final Peer peer;
    private Connection connection;
    private ConnectionHandler replyHandler;

    EchoSession(Peer peer) {
      this.peer = peer;
    }

    @Override
    public void onOpened(Connection opened) {
      connection = opened;
    }

    @Override
    public void onFrame(Frame frame) {
      if (frame.type().isReply()) {
        replyHandler.onFrame(frame);
        return;
      }
      boolean isHello = frame.type() == FrameType.HELLO;
      ByteBuffer body = isHello ? peer.getHello().encode() : frame.body();
      connection.send(new Frame(FrameType.REPLY, Status.OK, frame.requestId(), 0, 0, 0, body));
      if (isHello) {
        replyHandler = peer.link.shareConnection(connection, Hello.decode(frame.body()));
        if (peer.link.hasFailed()) {
          peer.results.add("link reported as failed");
        }
      }
    }

    @Override
    public void onClosed(String reason) {
      if (replyHandler != null) {
        replyHandler.onClosed(reason);
      }
    }
  }

  private final class End implements Connection {
    final ConnectionHandler handler;
    End other;
    private long lastEventNanos;
    private boolean isClosed;

    End(ConnectionHandler handler) {
      this.handler = handler;
      openEndCount++;
    }

    /** Runs {@code event} after a random delay, and after this end's earlier events. */
    void scheduleEvent(Runnable event) {
      lastEventNanos = Math.max(lastEventNanos + 1, simulation.getNanos() + drawDelayNanos());
      thread.schedule(
          lastEventNanos - simulation.getNanos(),
          () -> {
            if (!isClosed) {
              event.run();
            }
          });
    }

    @Override
    public void send(Frame frame) {
      Frame copy = frame.copy();
      other.scheduleEvent(() -> other.handler.onFrame(copy));
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        openEndCount--;
        thread.execute(() -> handler.onClosed("closed"));
        other.scheduleEvent(other::close);
      }
    }
  }
}
