package io.lumen.audit;

import io.lumen.audit.AuditLog.PendingRequest;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.OutcomeCodes;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Role;
import io.lumen.protocol.Status;
import io.lumen.routing.ForwardedReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Audits the requests that a client sends on one connection to the peer port, and takes their
 * results from the replies. It only observes, so no protocol state depends on it. The event loop
 * owns it.
 *
 * <p>Only the node that a client talks to logs a request, so the principal is never that of a
 * relay. On the direct path, that is each home, and the result is that home's vote.
 */
public final class FrameAudit {
  /** A record that erases a reading. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record KeyChange(byte[] key, KeyVersion version) {
    public static KeyChange copyFrom(RecordBatch records, int index) {
      int offset = records.getOffset(index);
      return new KeyChange(
          Records.copyKey(records.getBuffer(), offset),
          KeyVersion.fromRecord(records.getBuffer(), offset));
    }
  }

  private record PendingTombstone(KeyChange tombstone, PendingRequest request) {}

  /** {@code command} is null for a listing, which has no effect without its reply. */
  private record PendingAction(FrameAction action, @Nullable PendingRequest command) {}

  private final ConnectionAudit audit;

  /** For what only a home knows. */
  private final ConnectionAudit homeAudit;

  private final Supplier<@Nullable String> nodeName;

  /** The requests without a key that have no reply yet, by request ID. */
  private final Map<Long, PendingAction> pendingActions = new HashMap<>();

  /** The tombstones without a result, by request ID and then by index in their frame. */
  private final Map<Long, Map<Integer, PendingTombstone>> pendingForwarded = new HashMap<>();

  /** The same for the direct path, in the order of arrival. */
  private final Map<Long, Map<Integer, PendingTombstone>> pendingReplicated = new LinkedHashMap<>();

  private long lastRequestId;

  public FrameAudit(ConnectionAudit audit) {
    this(audit, audit, () -> null);
  }

  private FrameAudit(
      ConnectionAudit audit, ConnectionAudit homeAudit, Supplier<@Nullable String> nodeName) {
    this.nodeName = nodeName;
    this.audit = audit;
    this.homeAudit = homeAudit;
  }

  /** Returns an instance for the requests of a node, which has logged all that it knows of them. */
  public static FrameAudit createForNode(
      ConnectionAudit audit, Supplier<@Nullable String> nodeName) {
    return new FrameAudit(ConnectionAudit.createUnlogged(), audit, nodeName);
  }

  public static FrameAudit createUnlogged() {
    return new FrameAudit(ConnectionAudit.createUnlogged());
  }

  /**
   * Throws {@link ProtocolException} unless the request IDs increase, as those of every client do.
   * Otherwise the reply to one request could hide another from the log. Call it for every request.
   */
  public void checkRequestId(long requestId) {
    if (!acceptsRequestId(requestId)) {
      throw new ProtocolException(
          "Request IDs must increase: requestId=%d, lastRequestId=%d"
              .formatted(requestId, lastRequestId));
    }
    lastRequestId = requestId;
  }

  /** Returns whether {@link #checkRequestId} would not throw. */
  public boolean acceptsRequestId(long requestId) {
    return requestId > lastRequestId || !isEnabled();
  }

  public boolean isEnabled() {
    return audit.isEnabled();
  }

  /** Call it before an allowed request of any type is handled. */
  public void observeRequest(Frame request) {
    if (request.type() == FrameType.DELETE_ABSENT) {
      audit.logAbsentDelete(copyKey(request));
    }
    FrameAction action = audit.isEnabled() ? FrameAction.forRequest(request) : null;
    if (action != null) {
      boolean isCommand = request.type().getRequiredRole().includes(Role.ADMIN);
      PendingRequest command =
          isCommand ? audit.beginCommand(action.name(), action.target()) : null;
      pendingActions.put(request.requestId(), new PendingAction(action, command));
    }
  }

  /** Call it once for each write, before it is answered; {@code records} indexes its body. */
  public void observeWrite(Frame request, RecordBatch records) {
    audit.countWrites(records.getCount());
    if (records.hasTombstone() && audit.isEnabled()) {
      Map<Integer, PendingTombstone> tombstones = new LinkedHashMap<>();
      copyTombstones(records)
          .forEach(
              (index, it) ->
                  tombstones.put(
                      index,
                      new PendingTombstone(it, audit.beginTombstone(it.key(), it.version()))));
      (request.type().isReplication() ? pendingReplicated : pendingForwarded)
          .put(request.requestId(), tombstones);
    }
  }

  /** As {@link #observeWrite}, for a write without a tombstone. */
  public void observeReadings(int recordCount) {
    audit.countWrites(recordCount);
  }

  /** Call it for the readings of a write that have erased one of a lower generation. */
  public void observeRaisedGenerations(List<KeyChange> changes) {
    for (int index = 0; index < changes.size(); index++) {
      homeAudit.logRaisedGeneration(
          changes.get(index).key(), changes.get(index).version(), nodeName.get());
    }
  }

  public void observeRead(RecordBatch keys) {
    observeReadKeys(keys.getCount());
  }

  public void observeReadKeys(int keyCount) {
    audit.countReads(keyCount);
  }

  /** Logs a request that the connection's role does not allow. */
  public void observeForbidden(Frame request) {
    if (request.type() == FrameType.DELETE_ABSENT) {
      audit.logForbidden("delete", copyKey(request));
      return;
    }
    if (!FrameAction.isWrite(request.type())) {
      audit.logForbidden(FrameAction.getName(request.type()), null);
      return;
    }
    List<KeyChange> tombstones = new ArrayList<>();
    try {
      tombstones.addAll(copyTombstones(new RecordBatch().wrapRecords(request.body())).values());
    } catch (ProtocolException e) {
      // A malformed write is refused for its role, like any other.
    }
    tombstones.forEach(it -> audit.logForbidden(ConnectionAudit.getAction(it.version()), it.key()));
    if (tombstones.isEmpty()) {
      audit.logForbidden("put", null);
    }
  }

  /** Returns the body, or null if it is too long for a key. */
  private static byte @Nullable [] copyKey(Frame request) {
    int length = request.body().remaining();
    if (length > Limits.MAX_KEY_BYTES) {
      return null;
    }
    var key = new byte[length];
    request.body().duplicate().get(key);
    return key;
  }

  private static Map<Integer, KeyChange> copyTombstones(RecordBatch records) {
    Map<Integer, KeyChange> tombstones = new LinkedHashMap<>();
    for (int index = 0; index < records.getCount(); index++) {
      int offset = records.getOffset(index);
      if (Records.isTombstone(records.getBuffer(), offset)) {
        tombstones.put(index, KeyChange.copyFrom(records, index));
      }
    }
    return tombstones;
  }

  /** Call it for every reply. */
  public void observeReply(Frame reply) {
    PendingAction pending =
        pendingActions.isEmpty() ? null : pendingActions.remove(reply.requestId());
    if (pending != null) {
      pending.action().logResult(audit, reply);
      if (pending.command() != null) {
        pending.command().markCompleted();
      }
    }
    if (!pendingForwarded.isEmpty()) {
      logForwardedResults(reply);
    }
    if (!pendingReplicated.isEmpty()) {
      logVotes(reply);
    }
  }

  /** See {@link ForwardedReply}. */
  private void logForwardedResults(Frame reply) {
    Map<Integer, PendingTombstone> tombstones = pendingForwarded.get(reply.requestId());
    if (tombstones == null) {
      return;
    }
    if (reply.status() == Status.OK) {
      var source = new ByteSource(reply.body());
      for (int index = 0; source.hasRemaining(); index++) {
        int code = source.getUnsignedByte();
        if (code != ForwardedReply.OMITTED) {
          logOutcome(tombstones, index, code);
        }
      }
    }
    if (reply.type() == FrameType.REPLY) {
      pendingForwarded.remove(reply.requestId());
      logRemainder(tombstones, reply.status());
    }
  }

  /** An acknowledgement lists its own request's exceptions, and saves all earlier requests. */
  private void logVotes(Frame reply) {
    Map<Integer, PendingTombstone> tombstones = pendingReplicated.remove(reply.requestId());
    if (reply.type() == FrameType.ACKNOWLEDGE) {
      for (var earlier = pendingReplicated.entrySet().iterator(); earlier.hasNext(); ) {
        var entry = earlier.next();
        if (entry.getKey() > reply.requestId()) {
          break;
        }
        logRemainder(entry.getValue(), Status.OK);
        earlier.remove();
      }
      for (var source = new ByteSource(reply.body());
          tombstones != null && source.hasRemaining(); ) {
        int index = source.getUnsignedShort();
        int code = source.getUnsignedByte();
        if (code == OutcomeCodes.SUPERSEDED_BY) {
          code = OutcomeCodes.encodeOutcome(Outcome.SUPERSEDED);
          source.getInt();
        }
        logOutcome(tombstones, index, code);
      }
    }
    if (tombstones != null) {
      logRemainder(tombstones, reply.status());
    }
  }

  private void logOutcome(Map<Integer, PendingTombstone> tombstones, int index, int code) {
    PendingTombstone pending = tombstones.remove(index);
    if (pending == null) {
      return;
    }
    KeyChange tombstone = pending.tombstone();
    if (code == OutcomeCodes.UNDECIDED) {
      audit.logTombstone(tombstone.key(), tombstone.version(), "UNDECIDED");
    } else {
      audit.logTombstone(tombstone.key(), tombstone.version(), OutcomeCodes.decodeOutcome(code));
    }
    pending.request().markCompleted();
  }

  private void logRemainder(Map<Integer, PendingTombstone> tombstones, Status status) {
    String result = status == Status.OK ? Outcome.SAVED.name() : status.name();
    for (PendingTombstone pending : tombstones.values()) {
      audit.logTombstone(pending.tombstone().key(), pending.tombstone().version(), result);
      pending.request().markCompleted();
    }
  }
}
