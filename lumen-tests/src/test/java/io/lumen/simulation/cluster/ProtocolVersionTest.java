package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.allocation.RingChanges;
import io.lumen.network.Address;
import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedEndpoint;
import io.lumen.simulation.SimulatedThread;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node's connections, gossip and stored state, with an earlier and with a later release. */
class ProtocolVersionTest extends RingChangeFixture {
  private static final int PROTOCOL_1_HELLO_BYTES = 41;

  private SimulatedThread thread;
  private SimulatedEndpoint endpoint;
  private Address ownAddress;
  private Address nodeAddress;

  @BeforeEach
  void startProcesses() {
    startCluster(3);
    startPeer();
  }

  private void startPeer() {
    ownAddress = cluster.createAddress("other-release");
    nodeAddress = getNode(0).getAddress();
    thread = cluster.getNetwork().startProcess(ownAddress).createThread("event-loop");
    endpoint = thread.getProcess().createEndpoint(thread);
  }

  @Test
  void overlappingRangesConnect() {
    assertThat(findConnectionFailure(Versions.CURRENT.withProtocols(4, 5))).isEmpty();
  }

  @Test
  void laterClientReportsBothRanges() {
    assertThat(findConnectionFailure(Versions.CURRENT.withProtocols(5, 6)))
        .contains("the node supports version 4", "this process supports versions 5 to 6")
        .endsWith("upgrade the node");
  }

  @ParameterizedTest(name = "ringLevel={0}, peerLevel={1}, peerRingLevel={2}")
  @CsvSource({
    "2, 2, 2, protocol version mismatch",
    "3, 3, 0, protocol version mismatch",
    "3, 3, 3, protocol version mismatch",
    "4, 3, 3, protocol version mismatch",
    "3, 4, 0, feature level mismatch: a ring below level 4 needs a full stop",
    "3, 4, 3, feature level mismatch: a ring below level 4 needs a full stop",
    "4, 4, 3, feature level mismatch: a ring below level 4 needs a full stop",
    "3, 4, 4,",
    "4, 4, 0,",
    "4, 4, 4,"
  })
  void earlierReleaseConnectsOnlyAtLevel4(
      int ringLevel, int peerLevel, int peerRingLevel, String mismatch) {
    cluster = SimulatedCluster.startAtFeatureLevel(1, 3, ringLevel);
    getNode(0).kill();
    getNode(0).setSupportedFeatureLevel(Versions.LEVEL_5);
    getNode(0).start();
    startPeer();

    String failure =
        findConnectionFailure(new Versions(3, Math.max(3, peerLevel), peerLevel, peerRingLevel));

    if (mismatch == null) {
      assertThat(failure).isEmpty();
    } else {
      assertThat(failure).startsWith(mismatch).endsWith("upgrade this process");
    }
  }

  @Test
  void clientOfProtocol1IsRefusedWithBothVersions() {
    truncateHandshakes(ownAddress, nodeAddress);

    assertThat(findConnectionFailure(Versions.CURRENT))
        .contains("the client supports version 1", "the node supports version 4")
        .endsWith("upgrade the client");
  }

  @Test
  void nodeOfProtocol1IsReportedWithBothVersions() {
    truncateHandshakes(nodeAddress, ownAddress);

    assertThat(findConnectionFailure(Versions.CURRENT))
        .contains("the node supports version 1", "this process supports version 4");
  }

  @Test
  void incompatibleGossipIsAnsweredWithVersionsButThatAnswerIsNot() {
    List<ByteBuffer> replies = new ArrayList<>();
    endpoint.receiveDatagrams((_, reply) -> replies.add(new ByteSink().put(reply).toBuffer()));

    for (byte[] datagram : new byte[][] {{6, 5, 'L', 'M', 9}, {6, 5, 'L', 'M'}}) {
      thread.execute(() -> endpoint.send(nodeAddress, ByteBuffer.wrap(datagram)));
    }
    runForSeconds(1);

    assertThat(replies).containsExactly(ByteBuffer.wrap(new byte[] {4, 4, 'L', 'M'}));
  }

  @Test
  void ringAcceptedInFormat1IsChosenAfterUpgrade() {
    var removed = new Member("removed-before-upgrade", "rack-0", 7);
    byte[] accepted = encodeFormat1(RingChanges.removeNonMembers(getRing(), List.of(removed)));
    byte[] paxosState = new ByteSink().putInt(2).putLong(1).putLong(1).putBytes(accepted).toArray();
    cluster.getNodes().forEach(node -> node.getNode().getStore().putMetadata("paxos", paxosState));

    cluster.addNode("rack-0").start();
    cluster.waitUntilStable();

    assertThat(getRing().wasRemoved(removed.diskId())).isTrue();
  }

  /** Cuts out the feature level and three list counts, which follow a header of 14 bytes. */
  private static byte[] encodeFormat1(Ring ring) {
    ByteBuffer bytes = ByteBuffer.wrap(RingCodec.encode(ring));
    return new ByteSink().putByte(1).put(bytes.slice(1, 13)).put(bytes.position(28)).toArray();
  }

  private void truncateHandshakes(Address source, Address destination) {
    cluster
        .getNetwork()
        .addRule(
            FrameRule.rewriteFrames(
                source,
                destination,
                _ -> true,
                frame ->
                    new Frame(
                        frame.type(),
                        frame.status(),
                        0,
                        0,
                        0,
                        0,
                        frame.body().slice(0, PROTOCOL_1_HELLO_BYTES))));
  }

  private String findConnectionFailure(Versions versions) {
    var owner =
        new LinkOwner() {
          @Override
          public Hello getHello() {
            return Hello.forClient(0, versions);
          }
        };
    var link = new Link(thread, endpoint, owner, Link.ANY_DISK);
    var failure = new CompletableFuture<String>();
    thread.execute(
        () ->
            link.call(
                nodeAddress,
                FrameType.GET_TOPOLOGY,
                Frame.EMPTY_BODY,
                (_, reply) -> failure.complete(reply == null ? link.getFailureReason() : "")));
    return cluster.join(failure);
  }
}
