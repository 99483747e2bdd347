package io.lumen.resp;

import io.lumen.gateway.ConnectionRegistry;
import io.lumen.gateway.RecordGateway;
import io.lumen.routing.Directory;
import io.lumen.status.ClusterSummary;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.AttributeKey;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The RESP port of one node. Not thread-safe: the node's event loop serves every connection. */
public final class RespService {
  /**
   * A connection is not read while it has this part of the reply memory unsent. That is generous,
   * because many clients send a whole pipeline before they read the first reply.
   */
  private static final int UNSENT_SHARE_DIVISOR = 4;

  private static final AttributeKey<Boolean> IS_CLUSTER_CHANNEL =
      AttributeKey.valueOf(RespService.class, "isClusterChannel");

  final RecordGateway gateway;
  final String nodeName;
  final Authenticator authenticator;
  final PipelineScratch scratch = new PipelineScratch();
  final ClusterCommands clusterCommands;
  private final ConnectionRegistry connections = new ConnectionRegistry();
  private long lastSessionId;

  public RespService(
      RecordGateway gateway,
      String nodeName,
      Directory directory,
      Supplier<ClusterSummary> summarySupplier,
      Authenticator authenticator) {
    this.gateway = gateway;
    this.nodeName = nodeName;
    this.authenticator = authenticator;
    clusterCommands = new ClusterCommands(nodeName, directory, summarySupplier);
  }

  int getClientCount() {
    return connections.getConnectionCount();
  }

  /** See {@link ConnectionRegistry#endConnections}. */
  public CompletableFuture<Boolean> endConnections() {
    return connections.endConnections();
  }

  /** As {@link #initializeChannel}, for the port that slot maps name: the HTTP port. */
  public void initializeClusterChannel(Channel channel) {
    channel.attr(IS_CLUSTER_CHANNEL).set(true);
    initializeChannel(channel);
  }

  static boolean isClusterChannel(Channel channel) {
    return channel.hasAttr(IS_CLUSTER_CHANNEL);
  }

  /** Serves RESP on an accepted channel, after any handlers that it already has. */
  public void initializeChannel(Channel channel) {
    var connection = new RespConnection(this, channel, ++lastSessionId);
    int maxUnsentBytes = (int) (gateway.getLimits().replyBytes() / UNSENT_SHARE_DIVISOR);
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(maxUnsentBytes / 2, maxUnsentBytes));
    // A client that closes its sending side, as netcat does, still gets its replies.
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.pipeline().addLast(connection);
    connections.addConnection(channel, connection::endOutput);
  }
}
