package io.lumen.resp;

import io.lumen.client.Directory;
import io.lumen.client.Router;
import io.lumen.status.StatusSource;
import io.lumen.transport.SlicingWriter;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;

/** The RESP port of one node. Not thread-safe: the node's event loop serves every connection. */
public final class RespService {
  private static final long MAX_MEMORY_BYTES = 256 << 20;
  private static final int HEAP_SHARE = 4;
  private static final int MIN_READ_BYTES = 2 << 10;

  /** A read of this size stays in the L2 cache until its records are in the table. */
  private static final int MAX_READ_BYTES = 128 << 10;

  private static final int MAX_READS_PER_TURN = 8;

  final Backend backend;
  final String nodeName;
  final Authenticator authenticator;
  final SharedMemory memory;
  final ClusterCommands clusterCommands;
  private long lastSessionId;

  public RespService(
      Router router, SlicingWriter writer, StatusSource node, Authenticator authenticator) {
    this(
        new Backend.Routed(router, writer),
        node.getName(),
        node.getDirectory(),
        authenticator,
        Math.min(MAX_MEMORY_BYTES, Runtime.getRuntime().maxMemory() / HEAP_SHARE));
  }

  RespService(
      Backend backend,
      String nodeName,
      Directory directory,
      Authenticator authenticator,
      long maxMemoryBytes) {
    this.backend = backend;
    this.nodeName = nodeName;
    this.authenticator = authenticator;
    memory = new SharedMemory(maxMemoryBytes);
    clusterCommands = new ClusterCommands(nodeName, directory);
  }

  /** Serves RESP on an accepted channel, after any handlers that it already has. */
  @SuppressWarnings("FutureReturnValueIgnored") // A refused connection needs no further handling.
  public void initializeChannel(Channel channel) {
    var writer = new ReplyWriter(channel);
    var session = new Session(this, writer, channel, ++lastSessionId);
    var connection = new RespConnection(this, channel, session, writer);
    if (!memory.addClient(connection)) {
      writer.writeError("ERR max number of clients reached");
      writer.flush();
      channel.close();
      return;
    }
    int maxUnsentByteCount = memory.getMaxUnsentByteCount();
    channel
        .config()
        .setWriteBufferWaterMark(
            new WriteBufferWaterMark(maxUnsentByteCount / 2, maxUnsentByteCount))
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES)
                .maxMessagesPerRead(MAX_READS_PER_TURN));
    // A client that closes its sending side, as netcat does, still gets its replies.
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.pipeline().addLast(connection);
  }
}
