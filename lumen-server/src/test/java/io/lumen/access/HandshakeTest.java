package io.lumen.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.ClientBufferLimiter;
import io.lumen.network.Connection;
import io.lumen.network.ConnectionHandler;
import io.lumen.network.NettyConnection;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Role;
import io.lumen.protocol.Status;
import io.lumen.security.Credentials;
import io.lumen.security.Secret;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Both sides of the plaintext handshake, with the test as the network between them. */
class HandshakeTest {
  private static final String READ_TOKEN = "r".repeat(32);
  private static final String CLUSTER_SECRET = "c".repeat(32);
  private static final String NEW_SECRET = "n".repeat(32);

  private static final class Side implements ConnectionHandler {
    final EmbeddedChannel channel;
    final List<Frame> frames = new ArrayList<>();
    final StringBuilder sentBytes = new StringBuilder();
    @Nullable Connection connection;
    String closeReason = "";

    Side(boolean isAccepted, Consumer<Channel> initializer) {
      channel =
          new EmbeddedChannel(
              new ChannelInitializer<Channel>() {
                @Override
                protected void initChannel(Channel created) {
                  initializer.accept(created);
                  created
                      .pipeline()
                      .addLast(
                          new NettyConnection(
                              created,
                              Side.this,
                              isAccepted ? new ClientBufferLimiter.Budget(Long.MAX_VALUE) : null));
                }
              });
    }

    @Override
    public void onOpened(Connection opened) {
      connection = opened;
      opened.send(new Frame(FrameType.HELLO, Status.OK, 0, 0, 0, 0, Frame.EMPTY_BODY));
    }

    @Override
    public void onFrame(Frame frame) {
      frames.add(frame);
    }

    @Override
    public void onClosed(String reason) {
      closeReason = reason;
    }

    String takeOutput() {
      channel.runPendingTasks();
      int start = sentBytes.length();
      for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
        sentBytes.append(bytes.toString(ISO_8859_1));
        bytes.release();
      }
      return sentBytes.substring(start);
    }

    void receiveBytes(CharSequence bytes) {
      if (channel.isOpen()) {
        channel.writeInbound(Unpooled.copiedBuffer(bytes, ISO_8859_1));
      }
    }
  }

  private static Side createServer() {
    List<Grant> grants =
        List.of(
            new Grant(Role.READ, new Secret(READ_TOKEN)),
            new Grant(Role.PEER, new Secret(CLUSTER_SECRET)));
    return new Side(
        true, channel -> channel.pipeline().addLast(new ServerHandshake(new GrantTable(grants))));
  }

  private static Side createClient(String secret) {
    return new Side(false, Credentials.forPlaintext(secret)::initializeChannel);
  }

  private static void exchangeAll(Side client, Side server) {
    for (int round = 0; round < 3; round++) {
      client.takeOutput().chars().forEach(each -> server.receiveBytes(Character.toString(each)));
      client.receiveBytes(server.takeOutput());
    }
  }

  /** An open connection between two nodes, each with its own grants. */
  private static final class PeerConnection {
    final GrantTable clientGrants = new GrantTable(createPeerGrants(CLUSTER_SECRET));
    final GrantTable serverGrants = new GrantTable(createPeerGrants(CLUSTER_SECRET));
    final Side client = createClient(CLUSTER_SECRET);
    final Side server =
        new Side(true, channel -> channel.pipeline().addLast(new ServerHandshake(serverGrants)));

    PeerConnection() {
      exchangeAll(client, server);
      clientGrants.watchOutboundChannel(client.channel, new Secret(CLUSTER_SECRET));
      serverGrants.watchChannel(server.channel);
    }

    void reloadNodes(String... secrets) {
      serverGrants.replaceGrants(createPeerGrants(secrets));
      clientGrants.replaceGrants(createPeerGrants(secrets));
      exchangeAll(client, server);
    }

    List<Channel> getChannels() {
      return List.of(client.channel, server.channel);
    }
  }

  private static List<Grant> createPeerGrants(String... secrets) {
    return Stream.of(secrets).map(it -> new Grant(Role.PEER, new Secret(it))).toList();
  }

  @Test
  void rotationKeepsAConnectionUntilItsNewSecretIsDeleted() {
    var peers = new PeerConnection();
    peers.reloadNodes(CLUSTER_SECRET, NEW_SECRET);
    peers.reloadNodes(NEW_SECRET, CLUSTER_SECRET);
    peers.reloadNodes(NEW_SECRET);
    assertThat(peers.getChannels()).allMatch(Channel::isOpen);
    assertThat(List.of(peers.client, peers.server)).allMatch(side -> side.frames.size() == 1);

    peers.reloadNodes(CLUSTER_SECRET);
    assertThat(peers.getChannels()).noneMatch(Channel::isOpen);
  }

  @Test
  void connectionKeepsItsSecretIfTheNewOneIsRefused() {
    var peers = new PeerConnection();
    peers.clientGrants.replaceGrants(createPeerGrants(NEW_SECRET, CLUSTER_SECRET));
    exchangeAll(peers.client, peers.server);
    assertThat(peers.serverGrants.getRejectionCount()).isOne();
    assertThat(peers.getChannels()).allMatch(Channel::isOpen);

    peers.reloadNodes(NEW_SECRET);
    assertThat(peers.getChannels()).noneMatch(Channel::isOpen);
  }

  @Test
  void reflectedFramesProveNoNewSecret() {
    var peers = new PeerConnection();
    peers.clientGrants.replaceGrants(createPeerGrants(NEW_SECRET, CLUSTER_SECRET));
    exchangeAll(peers.client, peers.client);
    peers.clientGrants.replaceGrants(createPeerGrants(NEW_SECRET));
    assertThat(peers.client.channel.isOpen()).isFalse();
  }

  @Test
  void provesTheRoleWithoutSendingTheSecret() {
    Side client = createClient(READ_TOKEN);
    Side server = createServer();
    exchangeAll(client, server);

    assertThat(server.connection).isNotNull().extracting(Connection::getRole).isEqualTo(Role.READ);
    assertThat(server.frames).hasSize(1);
    assertThat(client.frames).hasSize(1);
    assertThat(client.sentBytes.append(server.sentBytes)).doesNotContain(READ_TOKEN);
  }

  @Test
  void recordingOfEitherSideOpensNoOtherConnection() {
    Side client = createClient(CLUSTER_SECRET);
    Side server = createServer();
    exchangeAll(client, server);
    Side secondServer = createServer();
    secondServer.receiveBytes(client.sentBytes);
    Side secondClient = createClient(CLUSTER_SECRET);
    secondClient.receiveBytes(server.sentBytes);

    assertThat(List.of(secondServer, secondClient))
        .allMatch(side -> side.connection == null && side.frames.isEmpty());
    assertThat(secondServer.closeReason).contains("not valid");
    assertThat(secondClient.closeReason).contains("did not prove");
  }

  @Test
  void clientRejectsItsOwnFramesReflected() {
    Side client = createClient(CLUSTER_SECRET);
    exchangeAll(client, client);
    assertThat(client.connection).isNull();
    assertThat(client.closeReason).contains("did not prove");
  }

  @Test
  void serverClosesOnAFrameOverTheSmallLimit() {
    Side server = createServer();
    server.receiveBytes("\0\4" + "\0".repeat(Frame.HEADER_BYTES - 2));
    assertThat(server.closeReason).contains("bodyLength=1024, limit=512");
  }

  @Test
  void handshakeThatAdvancesOutlastsTheTimeout() {
    Side client = createClient(READ_TOKEN);
    Side server = createServer();

    for (int step = 0; step < 2; step++) {
      for (Side side : List.of(client, server)) {
        side.channel.advanceTimeBy(9, TimeUnit.SECONDS);
        side.channel.runPendingTasks();
      }
      server.receiveBytes(client.takeOutput());
      client.receiveBytes(server.takeOutput());
    }

    assertThat(List.of(client, server)).allMatch(side -> side.connection != null);
  }

  @Test
  void serverClosesWhenTheHandshakeTimesOut() {
    Side server = createServer();
    server.receiveBytes(createClient(READ_TOKEN).takeOutput());
    server.channel.advanceTimeBy(10, TimeUnit.SECONDS);
    server.channel.runPendingTasks();
    assertThat(server.connection).isNull();
    assertThat(server.closeReason).contains("within 10 s");
  }
}
