package io.lumen.node;

import io.lumen.audit.ConnectionAudit;
import io.lumen.audit.FrameAudit;
import io.lumen.network.Connection;
import io.lumen.network.ConnectionHandler;
import io.lumen.network.ParallelHandler;
import io.lumen.network.ParallelStage;
import io.lumen.peer.Call;
import io.lumen.peer.Caller;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.peer.PeerListener;
import io.lumen.peer.Witnesses;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Role;
import io.lumen.protocol.Status;
import io.lumen.replication.Acknowledgements;
import io.lumen.replication.ParallelReplica;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The answering side of one connection: its handshake, and the admission of its requests. If a node
 * has opened the connection, the link to that node shares it.
 */
final class PeerSession implements ConnectionHandler, ParallelHandler {
  /** With more handshakes in progress, clients arrive faster than the node can admit them. */
  private static final int MAX_UNCONGESTED_HANDSHAKE_COUNT = 4;

  private final IntSupplier inboundHandshakeCount;
  private final NodeContext context;
  private final VersionFence versionFence;
  private final Witnesses witnesses;
  private final PeerLinks links;
  private final PeerListener listener;
  private final RequestHandlers handlers;
  private final Set<PeerSession> openSessions;
  private final ConnectionAudit audit;
  private final Acknowledgements acknowledgements = new Acknowledgements();
  private @Nullable Caller caller;
  private @Nullable ConnectionHandler replyHandler;
  private @Nullable Hello remote;
  private boolean isClient;

  PeerSession(
      NodeContext context,
      VersionFence versionFence,
      Witnesses witnesses,
      PeerLinks links,
      PeerListener listener,
      RequestHandlers handlers,
      Set<PeerSession> openSessions,
      ConnectionAudit audit,
      IntSupplier inboundHandshakeCount) {
    this.inboundHandshakeCount = inboundHandshakeCount;
    this.audit = audit;
    this.context = context;
    this.versionFence = versionFence;
    this.witnesses = witnesses;
    this.links = links;
    this.listener = listener;
    this.handlers = handlers;
    this.openSessions = openSessions;
  }

  @Override
  public void onOpened(Connection opened) {
    caller = new Caller(context, links, opened);
    openSessions.add(this);
    opened.setParallelHandler(this);
  }

  @Override
  public void onFrame(Frame frame) {
    if (frame.type().isReply() && replyHandler != null) {
      replyHandler.onFrame(frame);
      return;
    }
    Call call = createCall(frame);
    if (frame.type() == FrameType.HELLO) {
      handleHello(call, Hello.decode(frame.body()));
      return;
    }
    if (remote == null) {
      throw new ProtocolException("The first frame must be HELLO, but is " + frame.type());
    }
    Role requiredRole = frame.type().getRequiredRole();
    if (!call.connection().getRole().includes(requiredRole)) {
      call.caller().getAudit().observeForbidden(frame);
      call.refuse("%s requires the role %s".formatted(frame.type(), requiredRole));
      return;
    }
    recordSender(remote, frame);
    if (mustDisconnect(remote)) {
      close();
    } else {
      recordCreditWait(call, frame);
      call.caller().getAudit().observeRequest(frame);
      handlers.dispatch(call, frame, acknowledgements);
      if (frame.type() == FrameType.WRITE_BACK) {
        context.committer.recordWriteBack();
      }
    }
  }

  @Override
  public ParallelStage getStage() {
    return handlers.parallelReplica();
  }

  /** Of the node's state, it changes only this connection's last request ID. */
  @Override
  public @Nullable Runnable tryAddFrame(Frame frame, int threadIndex) {
    Hello sender = remote;
    Caller opened = Objects.requireNonNull(caller);
    if (sender == null
        || !opened.getConnection().getRole().includes(frame.type().getRequiredRole())
        || !opened.getAudit().acceptsRequestId(frame.requestId())
        || mustDisconnect(sender)) {
      return null;
    }
    ParallelReplica.Request request = handlers.parallelReplica().tryAddFrame(frame, threadIndex);
    if (request == null) {
      return null;
    }
    Call call = createCall(frame);
    return () -> {
      recordSender(sender, frame);
      recordCreditWait(call, frame);
      request.complete(call, acknowledgements);
    };
  }

  /** Votes depend on none of these frames. An audit needs the requests in their order. */
  @Override
  public boolean mayOvertake(Frame frame) {
    FrameType type = frame.type();
    boolean isIndependent =
        type.isForwarded() || type == FrameType.PROBE || type == FrameType.REPORT_METRICS;
    return (type.isReply()
            && remote != null
            && remote.diskId() != 0
            && type != FrameType.AUTHENTICATE)
        || (isIndependent && !Objects.requireNonNull(caller).getAudit().isEnabled());
  }

  private Call createCall(Frame request) {
    Objects.requireNonNull(caller).getAudit().checkRequestId(request.requestId());
    return new Call(
        caller, request.requestId(), request.type().getTrafficClass(), request.getSize());
  }

  private void recordSender(Hello sender, Frame request) {
    if (sender.diskId() != 0) {
      witnesses.observe(sender, request.durableCommit());
      links.getLink(sender.diskId()).recordReceivedRequest(context.scheduler.getNanos());
      if (request.epoch() > context.currentRing.getEpoch()
          && request.type() != FrameType.ANNOUNCE_RING) {
        listener.onNewerEpoch(sender.diskId());
      }
    }
  }

  private void recordCreditWait(Call call, Frame request) {
    if (request.status() == Status.OVERLOADED) {
      handlers.replicaReader().recordCreditWait(call);
    }
  }

  /**
   * Returns whether the handshake came before this node's ring or feature level, and misfits it.
   */
  private boolean mustDisconnect(Hello sender) {
    return isForeign(sender) || !versionFence.isCompatible(sender);
  }

  private boolean isForeign(Hello hello) {
    long clusterId = context.currentRing.getClusterId();
    return clusterId != 0 && hello.clusterId() != 0 && hello.clusterId() != clusterId;
  }

  private void handleHello(Call call, Hello hello) {
    boolean isNode = hello.diskId() != 0;
    if (isForeign(hello)) {
      call.refuse(
          "the node belongs to another cluster: clusterId=%016x, expectedClusterId=%016x"
              .formatted(context.currentRing.getClusterId(), hello.clusterId()));
      close();
    } else if (!versionFence.isCompatible(hello)) {
      versionFence.refuseHandshake(call, links.getHello(), hello);
      close();
    } else if (isNode && !call.connection().getRole().includes(Role.PEER)) {
      call.refuse("a node's handshake requires the role PEER");
      close();
    } else if (isNode
        && ((hello.isReceiverRolledBack() && remote != null) || showsLostCommitOfThisRun(hello))) {
      listener.onRollbackWitnessed(hello.diskId());
    } else {
      boolean isRolledBack = isNode && witnesses.isRolledBack(hello);
      call.reply(
          links
              .createHello(isRolledBack, handlers.replicaReader().getVotingEpoch())
              .withFurtherLinks(inboundHandshakeCount.getAsInt() <= MAX_UNCONGESTED_HANDSHAKE_COUNT)
              .encode());
      if (remote == null && !isNode) {
        call.caller().setAudit(new FrameAudit(audit));
        isClient = true;
        context.credits.addClients(1);
      } else if (remote == null) {
        call.caller().setAudit(FrameAudit.createForNode(audit, () -> findName(hello.diskId())));
      }
      remote = hello;
      call.caller().setDiskId(hello.diskId());
      if (isNode) {
        // Finishing other coordinators' writes comes before admitting more from clients.
        call.connection().prioritize();
      }
      if (isRolledBack) {
        close();
      } else if (isNode && replyHandler == null && isShareable(hello)) {
        replyHandler = links.getLink(hello.diskId()).shareConnection(call.connection(), hello);
      }
    }
  }

  /** A snapshot that includes memory resumes with its run ID, so only this node can tell. */
  private boolean showsLostCommitOfThisRun(Hello hello) {
    return hello.receiverDiskId() == context.getDiskId()
        && hello.witnessed().runId() == context.runId
        && hello.witnessed().commit() > context.store.getPublishedCommit();
  }

  /** A node that expected an earlier disk at this address is about to close the connection. */
  private boolean isShareable(Hello hello) {
    return hello.receiverDiskId() == context.getDiskId() && hello.diskId() != context.getDiskId();
  }

  void close() {
    Objects.requireNonNull(caller).getConnection().close();
  }

  @Override
  public void onClosed(String reason) {
    openSessions.remove(this);
    context.credits.addClients(isClient ? -1 : 0);
    if (replyHandler != null) {
      replyHandler.onClosed(reason);
    }
  }

  private @Nullable String findName(long diskId) {
    Ring ring = context.currentRing.getRing();
    Member member = ring == null ? null : ring.findMember(diskId);
    return member == null ? null : member.name();
  }
}
