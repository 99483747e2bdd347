package io.lumen.network;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Status;
import io.lumen.protocol.TrafficClass;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A link's use of one connection, from the attempt to open it until it is closed. It matches the
 * replies and cumulative acknowledgements on that connection with the requests sent on it.
 */
final class LinkSession implements ConnectionHandler {
  /** Null if the other end has opened the connection. */
  final @Nullable Address address;

  final long startNanos;
  final PendingRequests pending;

  private final Link link;
  private final LinkOwner owner;
  private final LinkHandshake handshake;
  private final Scheduler scheduler;
  private long stepStartNanos;
  private @Nullable Connection connection;

  /** Null until the handshake has succeeded. */
  private @Nullable RemoteRun remoteRun;

  /** Answers the other end, once that has begun to share this connection. */
  private @Nullable ConnectionHandler requestHandler;

  /** No write to a replica below this ID is pending. */
  private long acknowledgedId;

  private boolean isDraining;
  private boolean isClosed;

  LinkSession(
      Link link,
      LinkOwner owner,
      LinkHandshake handshake,
      @Nullable Address address,
      Scheduler scheduler) {
    this.link = link;
    this.owner = owner;
    this.handshake = handshake;
    this.address = address;
    this.scheduler = scheduler;
    startNanos = scheduler.getNanos();
    stepStartNanos = startNanos;
    pending = new PendingRequests(this::computeInitialCreditBytes);
  }

  /**
   * A long send interval shows many senders, whose initial credits together would be seconds of
   * work.
   */
  private int computeInitialCreditBytes(TrafficClass trafficClass) {
    int creditBytes = owner.getInitialCreditBytes(link.getDiskId(), trafficClass);
    return trafficClass.isForwarded() && link.isPaced()
        ? TrafficClass.REPLICA_WRITE.getInitialCreditBytes()
        : creditBytes;
  }

  /** Returns null until the connection is open. */
  @Nullable Connection getConnection() {
    return connection;
  }

  /** Returns when the connection was opened, or until then when the attempt began. */
  long getStepStartNanos() {
    return stepStartNanos;
  }

  /** Returns whether the other end sends its own requests on this connection too. */
  boolean isShared() {
    return address == null || requestHandler != null;
  }

  @Override
  public void onOpened(Connection opened) {
    if (isClosed) {
      opened.close();
      return;
    }
    connection = opened;
    stepStartNanos = scheduler.getNanos();
    pending.setRoundTripNanos(opened.getConnectNanos());
    opened.send(handshake.createRequest());
  }

  @Override
  public void onFrame(Frame frame) {
    if (!frame.type().isReply()) {
      handleRequest(frame);
    } else if (remoteRun == null) {
      completeHandshake(frame);
    } else if (frame.type() == FrameType.ANNOUNCE_RUNS) {
      remoteRun = remoteRun.withAnnouncement(frame.body());
      link.onReplyReceived(remoteRun, frame);
    } else {
      link.onReplyReceived(remoteRun, frame);
      handleReply(frame);
    }
  }

  private void handleRequest(Frame request) {
    if (requestHandler == null) {
      requestHandler = owner.createRequestHandler();
      requestHandler.onOpened(Objects.requireNonNull(connection));
    }
    requestHandler.onFrame(request);
  }

  private void completeHandshake(Frame reply) {
    Hello remote = handshake.checkReply(reply, address, this::reportFailure);
    if (remote != null) {
      pending.clientCount = reply.allowance();
      remoteRun = new RemoteRun(remote.diskId(), remote.runId(), Map.of());
      link.onSessionEstablished(this, remote, remoteRun, reply);
    }
  }

  private void handleReply(Frame reply) {

    pending.recordGrant(reply, link.getLastReceiveNanos());
    if (reply.type() == FrameType.ACKNOWLEDGE) {
      acknowledgeEarlierRequests(reply);
    }
    if (isClosed) {
      return;
    }
    boolean isPartial = reply.type() == FrameType.PARTIAL_REPLY;
    ReplyHandler handler =
        isPartial ? pending.releaseCredit(reply.requestId()) : pending.remove(reply.requestId());
    if (handler == null) {
      throw new ProtocolException("Reply to no request: requestId=" + reply.requestId());
    }
    try {
      if (isPartial) {
        handler.onPartialReply(reply, link.getLastReceiveNanos());
      } else {
        handler.onReply(link, reply);
      }
    } catch (ProtocolException e) {
      // A handler parses before it changes any state, so it can still be told of the failure.
      pending.remove(reply.requestId());
      reportFailure(String.valueOf(e.getMessage()));
      handler.onReply(link, null);
    }
    closeIfDrained();
  }

  private void acknowledgeEarlierRequests(Frame frame) {
    if (!pending.isReplication(frame.requestId())) {
      return;
    }
    var plain =
        new Frame(
            FrameType.ACKNOWLEDGE,
            Status.OK,
            0,
            frame.epoch(),
            0,
            frame.durableCommit(),
            Frame.EMPTY_BODY);
    long id = Math.max(acknowledgedId, pending.getOldestId());
    for (; id < frame.requestId() && !isClosed; id++) {
      ReplyHandler handler = pending.isReplication(id) ? pending.remove(id) : null;
      if (handler != null) {
        handler.onReply(link, plain);
      }
    }
    acknowledgedId = id;
  }

  @Override
  public void onClosed(String reason) {
    reportFailure(reason);
    if (requestHandler != null) {
      requestHandler.onClosed(reason);
    }
  }

  private void reportFailure(String reason) {
    link.onSessionFailed(this, reason);
  }

  /** Closes the connection once its pending requests have been answered. */
  void drain() {
    isDraining = true;
    closeIfDrained();
  }

  private void closeIfDrained() {
    if (isDraining && pending.isEmpty()) {
      close();
    }
  }

  /** Delivers no further reply. Pending requests stay so until {@link #failRequests}. */
  void close() {
    isClosed = true;
    if (connection != null) {
      connection.close();
    }
  }

  void failRequests() {
    while (!pending.isEmpty()) {
      ReplyHandler handler = pending.remove(pending.getOldestId());
      if (handler != null) {
        handler.onReply(link, null);
      }
    }
  }
}
