package io.lumen.network;

import io.lumen.protocol.Fence;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Status;
import io.lumen.protocol.TrafficClass;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests to one node and their replies, over successive connections.
 *
 * <p>Invariant: a request is sent only after the handshake has shown the expected disk ID, and a
 * reply is matched only with a request of its own connection. There is no timer per request: the
 * owner calls {@link #expire} periodically.
 *
 * <p>Two nodes share one connection, whichever of them opened it. Each direction has its own
 * handshake and request IDs.
 */
public final class Link {
  /** The disk ID of a link that accepts whichever node answers. */
  public static final long ANY_DISK = 0;

  /** A connection whose oldest request is this old is closed. Longer than any request deadline. */
  public static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * An older handshake has probably reached a paused node, or a run that has since lost power. So
   * it yields to a connection that the node opens.
   */
  private static final long LATE_HANDSHAKE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Bounds the name lookup and the transport's handshakes. Each of their steps has a timeout of its
   * own, so that a handshake that advances is not abandoned.
   */
  private static final long OPEN_TIMEOUT_NANOS = 4 * REQUEST_TIMEOUT_NANOS;

  /**
   * A link that awaits a reply or its handshake sends a keepalive for each such period of silence.
   * A machine that has restarted resets the connection only when it receives a packet, and a node
   * that merely waits for its disk or for other nodes answers.
   */
  private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The objects that a deferred call retains, beside its body. */
  private static final int DEFERRED_CALL_OVERHEAD_BYTES = 1024;

  private static final long MIN_PACED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Scheduler scheduler;
  private final Network network;
  private final ReconnectBackoff backoff = new ReconnectBackoff();

  /** Calls that wait for the handshake. Each is told whether it has succeeded. */
  private final ArrayDeque<Consumer<Boolean>> deferredCalls = new ArrayDeque<>();

  private long deferredBytes;
  private LinkOwner owner;
  private long diskId;
  private LinkHandshake handshake;

  /** Carries new requests. */
  private @Nullable LinkSession session;

  /**
   * After a simultaneous connect: the winning session during its handshake, and then the losing one
   * while its requests are answered. Null unless the link is established.
   */
  private @Nullable LinkSession secondarySession;

  private @Nullable Hello remoteHello;
  private @Nullable RemoteRun remoteRun;
  private int connectionNumber;

  /** Whether the last failure was that a node closed a working connection. */
  private boolean wasResponsiveAtClose;

  private long establishedNanos;
  private long handshakeNanos;
  private long lastUseNanos;
  private long lastReceiveNanos;
  private long receivedRequestCount;
  private long sendIntervalNanos;
  private long packetNanos;
  private boolean isBusiestHome;
  private long keepaliveNanos;

  public Link(Scheduler scheduler, Network network, LinkOwner owner, long diskId) {
    this.scheduler = scheduler;
    this.network = network;
    this.owner = owner;
    this.diskId = diskId;
    handshake = new LinkHandshake(owner, diskId);
    lastUseNanos = scheduler.getNanos();
    keepaliveNanos = lastUseNanos;
  }

  /** Binds an established link of a client to the disk that has answered, and to a new owner. */
  void bindToRemoteDisk(LinkOwner newOwner) {
    owner = newOwner;
    diskId = Objects.requireNonNull(remoteHello).diskId();
    handshake = new LinkHandshake(owner, diskId);
  }

  /** Sends one request on a connection of its own, which is closed after the reply. */
  public void callOnce(
      Address address, FrameType type, ByteBuffer body, long timeoutNanos, ReplyHandler handler) {
    call(
        address,
        type,
        body,
        (link, reply) -> {
          handler.onReply(link, reply);
          close("done");
        });
    closeAfterStepTimeout(timeoutNanos, () -> false);
  }

  /**
   * Unless {@code isDone} by then, closes the link once one step has taken {@code timeoutNanos}
   * from now on: opening the connection, the handshake, or what follows.
   */
  public void closeAfterStepTimeout(long timeoutNanos, BooleanSupplier isDone) {
    scheduler.schedule(timeoutNanos, () -> checkStepTimeout(timeoutNanos, isDone));
  }

  private void checkStepTimeout(long timeoutNanos, BooleanSupplier isDone) {
    if (session == null || isDone.getAsBoolean()) {
      return;
    }
    long stepStartNanos = isEstablished() ? establishedNanos : session.getStepStartNanos();
    long remainingNanos = stepStartNanos + timeoutNanos - scheduler.getNanos();
    if (remainingNanos > 0) {
      scheduler.schedule(remainingNanos, () -> checkStepTimeout(timeoutNanos, isDone));
    } else {
      close("no reply within %d ms".formatted(TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
    }
  }

  public long getDiskId() {
    return diskId;
  }

  /** Returns the handshake of the node at the other end, or null unless established. */
  public @Nullable Hello getRemoteHello() {
    return remoteHello;
  }

  /** Returns the run as known on the connection of the last reply. The link must be established. */
  public RemoteRun getRemoteRun() {
    return Objects.requireNonNull(remoteRun);
  }

  /** Returns how many connections have been established, the present one included. */
  public int getConnectionNumber() {
    return connectionNumber;
  }

  /** Returns the credit of the present connection. The link must be established. */
  public SendWindow getWindow(TrafficClass trafficClass) {
    return Objects.requireNonNull(session).pending.getWindow(trafficClass);
  }

  /**
   * Returns the time that the node asks this sender to leave between packets that are not full, or
   * 0 unless established. The caller applies it, so that its requests also share frames.
   */
  public long getSendIntervalNanos() {
    return isEstablished() ? sendIntervalNanos : 0;
  }

  /** Returns the node's load as of its last reply; see {@link Frame#encodeLoad}. */
  public long getPacketNanos() {
    return packetNanos;
  }

  /** Returns the send interval if the node's co-replicas would grant a far shorter one, or 0. */
  public long getAvoidableIntervalNanos() {
    return isBusiestHome ? getSendIntervalNanos() : 0;
  }

  /** Returns how many clients the node last reported, or 0 unless established or from 0.3.0. */
  public int getClientCount() {
    return session == null ? 0 : session.pending.clientCount;
  }

  /** Returns whether the node's send interval shows that it lacks CPU for its senders. */
  public boolean isPaced() {
    return getSendIntervalNanos() >= MIN_PACED_INTERVAL_NANOS;
  }

  /** Leaves out the requests that a relay has answered in part. */
  public long getOldestRequestAgeNanos(TrafficClass trafficClass, long nowNanos) {
    return session == null ? 0 : session.pending.getOldestAgeNanos(trafficClass, nowNanos);
  }

  public long getEstablishedNanos() {
    return establishedNanos;
  }

  /** Returns whether a new connection has replaced a silent one since {@code startNanos}. */
  public boolean hasReplacedDeadConnectionSince(long startNanos) {
    return isEstablished()
        && connectionNumber > 1
        && !wasResponsiveAtClose
        && establishedNanos - startNanos > 0;
  }

  /** Returns how long the last established connection took to open. */
  long getHandshakeNanos() {
    return handshakeNanos;
  }

  /** Returns the lowest latency of the present connection. The link must be established. */
  public long getMinRoundTripNanos() {
    return Objects.requireNonNull(session).pending.getMinRoundTripNanos();
  }

  /**
   * The same of replies only, or 0 without one. Unlike {@link #getMinRoundTripNanos}, it is not 0
   * on a connection that the other end has opened.
   */
  public long getMinLatencyNanos() {
    return Objects.requireNonNull(session).pending.getMinLatencyNanos();
  }

  /** Returns the session of new requests, or null unless the link is established. */
  @Nullable LinkSession getEstablishedSession() {
    return isEstablished() ? session : null;
  }

  public long getLastReceiveNanos() {
    return lastReceiveNanos;
  }

  public boolean hasPendingRequests() {
    return (session != null && !session.pending.isEmpty())
        || (secondarySession != null && !secondarySession.pending.isEmpty());
  }

  public void markUsed(long nowNanos) {
    lastUseNanos = nowNanos;
  }

  /** Records a request from this link's node, on any connection. */
  public void recordReceivedRequest(long nowNanos) {
    markUsed(nowNanos);
    receivedRequestCount++;
  }

  public long getReceivedRequestCount() {
    return receivedRequestCount;
  }

  public boolean isEstablished() {
    return remoteHello != null;
  }

  /**
   * Returns how long this link has been connecting, or -1 if it is not. {@code nowNanos} may be
   * from before it began.
   */
  public long getConnectingNanos(long nowNanos) {
    return session == null || isEstablished() ? -1 : Math.max(0, nowNanos - session.startNanos);
  }

  /** Returns how long the present connection took to open and authenticate, or 0 until then. */
  public long getOpeningNanos() {
    return session == null ? 0 : session.getStepStartNanos() - session.startNanos;
  }

  public boolean isHandshakeLate(long nowNanos) {
    return getConnectingNanos(nowNanos) >= LATE_HANDSHAKE_NANOS;
  }

  /** Returns whether the last connection or attempt failed, and none has been established since. */
  public boolean hasFailed() {
    return backoff.hasFailed();
  }

  /** Returns whether it is connecting or about to, and nothing suggests an unreachable node. */
  public boolean isOpening(long nowNanos) {
    return session == null
        ? wasResponsiveAtClose && !backoff.allowsAttempt(nowNanos)
        : !isEstablished() && (!hasFailed() || wasResponsiveAtClose);
  }

  /** Returns whether it is established, and its node does not appear to be stalled. */
  boolean isResponsive(long nowNanos) {
    return isEstablished() && getSilenceNanos(nowNanos) < MAX_SILENCE_NANOS;
  }

  /**
   * Returns whether it is established, and a pending reply may be in transit: bytes have arrived
   * recently, or no request is much older than a round trip. To repeat such a request only queues
   * it behind that reply.
   */
  public boolean isReceiving(long nowNanos) {
    return isEstablished()
        && Math.min(getSilenceNanos(nowNanos), getConnection().getInputIdleNanos())
            < MAX_SILENCE_NANOS + getMinRoundTripNanos();
  }

  public String getFailureReason() {
    return backoff.getFailureReason();
  }

  public long getOldestRequestAgeNanos(long nowNanos) {
    return session == null ? 0 : session.pending.getOldestAgeNanos(nowNanos);
  }

  /** Returns for how long a request has been waiting while no reply at all has arrived. */
  public long getSilenceNanos(long nowNanos) {
    return Math.min(getOldestRequestAgeNanos(nowNanos), nowNanos - lastReceiveNanos);
  }

  public long getIdleNanos(long nowNanos) {
    return nowNanos - lastUseNanos;
  }

  /** Returns the size of the unsent output, including the calls that wait for the handshake. */
  public long getQueuedBytes() {
    Connection connection = session == null ? null : session.getConnection();
    return deferredBytes + (connection == null ? 0 : connection.getQueuedBytes());
  }

  /** Starts to connect, unless connected, connecting, or backing off after a failure. */
  public void connect(Address address) {
    if (session != null
        && !isEstablished()
        && session.address != null
        && !session.address.equals(address)) {
      close("the node has a new address");
    }
    if (session == null && backoff.allowsAttempt(scheduler.getNanos())) {
      openSession(address);
    }
  }

  /**
   * Moves this link to a connection that the node has opened, and returns the handler of the
   * replies on it. Returns null if the link keeps its own connection: when both sides have opened
   * one, that of the lower disk ID stays, and no request on the other fails.
   */
  public @Nullable ConnectionHandler shareConnection(Connection connection, Hello remote) {
    LinkSession previous = session;
    if (previous != null
        && (connection.equals(previous.getConnection()) || hasPrecedence(previous, remote))) {
      return null;
    }
    LinkSession shared = createSession(null);
    if (previous != null && isEstablished() && !previous.isShared() && !isOtherRun(remote)) {
      closeSecondarySession();
      secondarySession = shared;
    } else {
      // The previous connection carries no request yet, or the node has abandoned it.
      closeSessions();
      session = shared;
    }
    shared.onOpened(connection);
    return shared;
  }

  private boolean hasPrecedence(LinkSession own, Hello remote) {
    return own.address != null
        && own.getConnection() != null
        && (isEstablished() || !isHelloLate(own))
        && owner.getHello().diskId() < diskId
        && !isOtherRun(remote);
  }

  /** The two HELLOs of a simultaneous connect cross within one round trip of the first. */
  private boolean isHelloLate(LinkSession own) {
    return scheduler.getNanos() - own.getStepStartNanos()
        >= LATE_HANDSHAKE_NANOS + own.pending.getMinRoundTripNanos();
  }

  private boolean isOtherRun(Hello remote) {
    return remoteHello != null && remoteHello.runId() != remote.runId();
  }

  private LinkSession createSession(@Nullable Address address) {
    return new LinkSession(this, owner, handshake, address, scheduler);
  }

  private void openSession(Address address) {
    session = createSession(address);
    network.connect(address, session);
  }

  /**
   * Sends a request that does not depend on the homes of a partition. The link must be established.
   */
  public void send(FrameType type, ByteBuffer body, ReplyHandler handler) {
    send(type, new Fence(owner.getEpoch(), 0), body, handler);
  }

  /** Sends a request to a home. The link must be established. */
  public void send(FrameType type, Fence fence, ByteBuffer body, ReplyHandler handler) {
    getConnection().send(createRequest(type, fence, 0, body, handler));
  }

  /** As {@link #send}, with a deadline, and in the connection's next packet. */
  public void sendPaced(
      Pacer pacer,
      FrameType type,
      Fence fence,
      long deadlineNanos,
      ByteBuffer body,
      ReplyHandler handler) {
    int allowance = Frame.encodeRemainingTime(deadlineNanos - scheduler.getNanos());
    pacer.send(getConnection(), createRequest(type, fence, allowance, body, handler));
  }

  private Connection getConnection() {
    if (session == null || !isEstablished()) {
      throw new IllegalStateException("Link is not established: diskId=%016x".formatted(diskId));
    }
    return Objects.requireNonNull(session.getConnection());
  }

  private Frame createRequest(
      FrameType type, Fence fence, int allowance, ByteBuffer body, ReplyHandler handler) {
    lastUseNanos = scheduler.getNanos();
    int byteCount = Frame.HEADER_BYTES + body.remaining();
    PendingRequests pending = Objects.requireNonNull(session).pending;
    long id = pending.add(type, byteCount, handler, lastUseNanos);
    Status status = handler.isAwaited() ? Status.AWAITED : Status.OK;
    return new Frame(
        type,
        pending.getWindow(type.getTrafficClass()).takeWaitReport() ? Status.OVERLOADED : status,
        id,
        fence.epoch(),
        fence.changeEpoch(),
        owner.getDurableCommit(),
        allowance,
        body);
  }

  /** Sends a request, connecting first if necessary; {@code body} must stay unchanged. */
  public void call(
      @Nullable Address address, FrameType type, ByteBuffer body, ReplyHandler handler) {
    if (isEstablished()) {
      send(type, body, handler);
      return;
    }
    if (address == null) {
      scheduler.execute(() -> handler.onReply(this, null));
      return;
    }
    if (session == null) {
      openSession(address);
    }
    deferCall(
        body.remaining(),
        isEstablished -> {
          if (isEstablished) {
            send(type, body, handler);
          } else {
            handler.onReply(this, null);
          }
        });
  }

  /** Tells {@code call} whether the present or the next attempt to connect has succeeded. */
  void deferCall(int bodyBytes, Consumer<Boolean> call) {
    lastUseNanos = scheduler.getNanos();
    deferredBytes += bodyBytes + DEFERRED_CALL_OVERHEAD_BYTES;
    deferredCalls.add(call);
  }

  boolean hasDeferredCalls() {
    return !deferredCalls.isEmpty();
  }

  /** Returns the time until {@link #connect} makes another attempt. */
  long getBackoffNanos(long nowNanos) {
    return backoff.getRemainingNanos(nowNanos);
  }

  /** Returns whether a request waits for a node that does not appear to be stalled. */
  boolean isAwaitingResponsiveNode(long nowNanos) {
    return isEstablished()
        ? isResponsive(nowNanos) && hasPendingRequests()
        : hasDeferredCalls() && !isHandshakeLate(nowNanos);
  }

  /**
   * Closes the connection if its handshake or its oldest request has timed out, or else sends a due
   * keepalive.
   */
  public void expire(long nowNanos) {
    if (secondarySession != null
        && secondarySession.pending.getOldestAgeNanos(nowNanos) > REQUEST_TIMEOUT_NANOS) {
      closeSecondarySession();
    }
    if (session == null) {
      return;
    }
    boolean isOpen = session.getConnection() != null;
    long handshakeWaitNanos = isEstablished() ? 0 : nowNanos - session.getStepStartNanos();
    long timeoutNanos = isOpen ? REQUEST_TIMEOUT_NANOS : OPEN_TIMEOUT_NANOS;
    if (Math.max(getOldestRequestAgeNanos(nowNanos), handshakeWaitNanos) > timeoutNanos) {
      close("no reply within %d s".formatted(TimeUnit.NANOSECONDS.toSeconds(timeoutNanos)));
    } else {
      sendKeepaliveIfDue(nowNanos);
    }
  }

  /** Sends a GET_ROLE, whose reply waits for no disk and no other node, if the link is silent. */
  public void sendKeepaliveIfDue(long nowNanos) {
    LinkSession target = session;
    if (target == null
        || target.getConnection() == null
        || nowNanos - keepaliveNanos < KEEPALIVE_INTERVAL_NANOS
        || (isEstablished() ? getSilenceNanos(nowNanos) : nowNanos - target.getStepStartNanos())
            < KEEPALIVE_INTERVAL_NANOS) {
      return;
    }
    keepaliveNanos = nowNanos;
    FrameType type = FrameType.GET_ROLE;
    long id = target.pending.add(type, Frame.HEADER_BYTES, (unused, reply) -> {}, nowNanos);
    Objects.requireNonNull(target.getConnection())
        .send(
            new Frame(
                type,
                Status.OK,
                id,
                owner.getEpoch(),
                0,
                owner.getDurableCommit(),
                Frame.EMPTY_BODY));
  }

  /** Ends the present connection. Its requests fail in a later task. */
  public void close(String reason) {
    if (hasDeferredCalls()) {
      List<Consumer<Boolean>> failedCalls = List.copyOf(deferredCalls);
      deferredCalls.clear();
      deferredBytes = 0;
      scheduler.execute(() -> failedCalls.forEach(call -> call.accept(false)));
    }
    if (session != null) {
      backoff.recordFailure(reason, scheduler.getNanos());
      wasResponsiveAtClose = false;
      closeSessions();
    }
  }

  private void closeSessions() {
    closeSession(session);
    session = null;
    remoteHello = null;
    remoteRun = null;
    closeSecondarySession();
  }

  private void closeSecondarySession() {
    closeSession(secondarySession);
    secondarySession = null;
  }

  private void closeSession(@Nullable LinkSession closed) {
    if (closed != null) {
      closed.close();
      scheduler.execute(closed::failRequests);
    }
  }

  void onSessionFailed(LinkSession failed, String reason) {
    if (failed == session) {
      // A dead connection is silent for longer before it is detected. After two late handshakes,
      // each node yields to the other's connection, which closes both without any fault.
      boolean wasResponsive =
          isEstablished()
              ? getSilenceNanos(scheduler.getNanos())
                  < DeadConnectionDetector.FIRST_CHECK_DELAY_NANOS
              : failed.isShared() && wasResponsiveAtClose;
      close(reason);
      wasResponsiveAtClose = wasResponsive;
    } else if (failed == secondarySession) {
      closeSecondarySession();
    }
  }

  void onSessionEstablished(LinkSession established, Hello remote, RemoteRun run, Frame reply) {
    if (established == secondarySession) {
      secondarySession = Objects.requireNonNull(session);
      secondarySession.drain();
      session = established;
    }
    remoteHello = remote;
    recordReply(run, reply);
    connectionNumber++;
    establishedNanos = lastReceiveNanos;
    handshakeNanos = establishedNanos - established.startNanos;

    backoff.recordSuccess();
    // Each callback may close the link.
    owner.onEstablished(this, remote);
    if (session == established) {
      owner.onReplyReceived(this, reply);
    }
    while (session == established && !deferredCalls.isEmpty()) {
      deferredCalls.remove().accept(true);
    }
    deferredBytes = hasDeferredCalls() ? deferredBytes : 0;
  }

  /** Called for every reply after the handshake, before its handler. */
  void onReplyReceived(RemoteRun run, Frame reply) {
    recordReply(run, reply);
    owner.onReplyReceived(this, reply);
  }

  private void recordReply(RemoteRun run, Frame reply) {
    sendIntervalNanos = reply.getSendIntervalNanos();
    packetNanos = reply.getPacketNanos();
    isBusiestHome = reply.isBusiestHome();
    remoteRun = run;
    lastReceiveNanos = scheduler.getNanos();
  }
}
