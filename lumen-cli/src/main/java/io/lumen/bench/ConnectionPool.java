package io.lumen.bench;

import io.lumen.client.LumenException;
import io.lumen.network.NettyNetwork;
import io.lumen.protocol.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The RESP or HTTP connections of one client, on one event loop. A lost connection is replaced in
 * the background, so no request waits for a handshake. Only the event loop may find or choose a
 * connection.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners and callbacks handle every result.
final class ConnectionPool implements AutoCloseable {
  /** What differs between RESP and HTTP connections. */
  interface Protocol {
    /** Adds handlers that decode each reply to one object that needs no release. */
    void addDecoders(ChannelPipeline pipeline);

    /** Encodes the first request of a connection with credentials. */
    void encodeHandshake(String token, ByteBuf output);

    /** Returns why the handshake failed, or null. */
    @Nullable String checkHandshake(Object reply);
  }

  private static final Duration MAINTENANCE_PERIOD = Duration.ofSeconds(1);

  /** Lets the server's own TIMEOUT reply arrive before the connection is closed. */
  private static final Duration TIMEOUT_MARGIN = Duration.ofSeconds(1);

  private record Entry(InetSocketAddress address, PipelinedConnection connection) {}

  final ErrorCauses errorCauses = new ErrorCauses();

  private final Protocol protocol;
  private final boolean isAutoPipelining;
  private final Duration timeout;
  private final @Nullable GatewayCredentials credentials;
  private final EventLoop eventLoop = NettyNetwork.startEventLoop("bench-io");
  private final List<Entry> entries = new ArrayList<>();
  private final AtomicLong pendingBytes = new AtomicLong();
  private int rotationIndex;
  private volatile String lastFailure = "";

  ConnectionPool(
      Protocol protocol,
      boolean isAutoPipelining,
      Duration requestTimeout,
      @Nullable GatewayCredentials credentials) {
    this.protocol = protocol;
    this.isAutoPipelining = isAutoPipelining;
    this.credentials = credentials;
    timeout = requestTimeout.plus(TIMEOUT_MARGIN);
  }

  /**
   * Opens one connection for each element of {@code addresses}, and waits for every attempt.
   *
   * @throws LumenException if all of them fail
   */
  void open(List<InetSocketAddress> addresses) {
    List<CompletableFuture<Boolean>> attempts =
        CompletableFuture.supplyAsync(
                () -> addresses.stream().map(address -> connect(entries.size(), address)).toList(),
                eventLoop)
            .join();
    if (!attempts.stream().map(CompletableFuture::join).toList().contains(true)) {
      close();
      throw new LumenException(
          Outcome.UNAVAILABLE,
          "none of %s accepts connections: %s"
              .formatted(addresses.stream().distinct().toList(), lastFailure));
    }
    runPeriodically(MAINTENANCE_PERIOD, this::maintainConnections);
  }

  void runPeriodically(Duration period, Runnable task) {
    eventLoop.scheduleWithFixedDelay(
        task, period.toNanos(), period.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void maintainConnections() {
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      entry.connection().checkTimeout(timeout.toNanos());
      if (!entry.connection().isOpen()) {
        connect(index, entry.address());
      }
    }
  }

  /**
   * Returns the index of a connection to {@code address}; a new one is added to {@code attempts}.
   */
  int findOrConnect(InetSocketAddress address, List<CompletableFuture<?>> attempts) {
    int index = 0;
    while (index < entries.size() && !entries.get(index).address().equals(address)) {
      index++;
    }
    if (index == entries.size()) {
      attempts.add(connect(index, address));
    }
    return index;
  }

  /** Appends or replaces the entry at {@code index}; the future says whether it became ready. */
  private CompletableFuture<Boolean> connect(int index, InetSocketAddress address) {
    Channel channel = NettyNetwork.createChannel();
    var connection = new PipelinedConnection(channel, address, isAutoPipelining);
    if (index == entries.size()) {
      entries.add(new Entry(address, connection));
    } else {
      entries.set(index, new Entry(address, connection));
    }
    channel.config().setConnectTimeoutMillis((int) timeout.toMillis());
    protocol.addDecoders(channel.pipeline());
    channel.pipeline().addLast(connection);
    if (credentials != null) {
      credentials.secureChannel(channel);
    }
    eventLoop.register(channel);
    var attempt = new CompletableFuture<Boolean>();
    channel
        .connect(address)
        .addListener(
            result -> {
              if (result.isSuccess()) {
                startHandshake(connection, attempt);
              } else {
                endAttempt(connection, result.cause().toString(), attempt);
              }
            });
    return attempt;
  }

  private void startHandshake(PipelinedConnection connection, CompletableFuture<Boolean> attempt) {
    if (credentials == null) {
      endAttempt(connection, null, attempt);
      return;
    }
    ByteBuf output =
        connection.addRequest(
            reply -> {
              boolean isClosed = reply instanceof Outcome;
              String failure = isClosed ? connection.closeReason : protocol.checkHandshake(reply);
              endAttempt(connection, failure, attempt);
            });
    protocol.encodeHandshake(credentials.token, output);
    connection.maybeFlush();
  }

  private void endAttempt(
      PipelinedConnection connection,
      @Nullable String failure,
      CompletableFuture<Boolean> attempt) {
    if (failure == null) {
      connection.isReady = true;
    } else {
      lastFailure = failure;
      connection.close(failure);
    }
    attempt.complete(connection.isReady);
  }

  /** Returns the connection at {@code index}, or else the next one that is ready, or else null. */
  @Nullable PipelinedConnection findReady(int index) {
    for (int offset = 0; offset < entries.size(); offset++) {
      PipelinedConnection connection = entries.get((index + offset) % entries.size()).connection();
      if (connection.isReady) {
        return connection;
      }
    }
    return null;
  }

  /** Returns the next idle connection in rotation, or if all are busy the next ready one. */
  @Nullable PipelinedConnection chooseNext() {
    for (int offset = 0; offset <= entries.size(); offset++) {
      rotationIndex = (rotationIndex + 1) % entries.size();
      PipelinedConnection connection = entries.get(rotationIndex).connection();
      if (connection.isReady && connection.isIdle()) {
        return connection;
      }
    }
    return findReady(rotationIndex);
  }

  /**
   * Sends requests without blocking. The event loop calls {@code router} and {@code encoder} with
   * each request's index. The future has one reply for each: the decoded one, or else the {@link
   * Outcome} of a request that was not sent or not answered.
   */
  CompletableFuture<List<Object>> send(
      int requestCount,
      int recordsPerRequest,
      int byteCount,
      IntFunction<@Nullable PipelinedConnection> router,
      ObjIntConsumer<ByteBuf> encoder) {
    if (requestCount == 0 || pendingBytes.get() > LoadWorker.MAX_PENDING_BYTES) {
      errorCauses.addLocal(
          "pool_full", Outcome.OVERLOADED, (long) requestCount * recordsPerRequest);
      return CompletableFuture.completedFuture(
          Collections.nCopies(requestCount, Outcome.OVERLOADED));
    }
    pendingBytes.addAndGet(byteCount);
    var replies = new ReplyCollector(requestCount);
    eventLoop.execute(
        () -> {
          List<PipelinedConnection> usedConnections = new ArrayList<>(requestCount);
          for (int index = 0; index < requestCount; index++) {
            int requestIndex = index;
            PipelinedConnection connection = router.apply(index);
            if (connection == null) {
              errorCauses.addLocal("no_connection", Outcome.UNAVAILABLE, recordsPerRequest);
              replies.setReply(index, Outcome.UNAVAILABLE);
            } else {
              encoder.accept(
                  connection.addRequest(
                      reply -> {
                        if (reply instanceof Outcome) {
                          errorCauses.addUnanswered(connection.addressText, recordsPerRequest);
                        }
                        replies.setReply(requestIndex, reply);
                      }),
                  index);
              usedConnections.add(connection);
            }
          }
          usedConnections.forEach(PipelinedConnection::maybeFlush);
        });
    return replies.future.whenComplete((_, _) -> pendingBytes.addAndGet(-byteCount));
  }

  private static final class ReplyCollector {
    final CompletableFuture<List<Object>> future = new CompletableFuture<>();
    private final Object[] replies;
    private int replyCount;

    ReplyCollector(int requestCount) {
      replies = new Object[requestCount];
    }

    void setReply(int index, Object reply) {
      replies[index] = reply;
      if (++replyCount == replies.length) {
        future.complete(Arrays.asList(replies));
      }
    }
  }

  /** Returns the executor whose thread owns the connections. */
  EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public void close() {
    NettyNetwork.stopEventLoop(eventLoop);
  }
}
