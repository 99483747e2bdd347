package io.lumen.audit;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.lumen.audit.AuditEntry.Event;
import io.lumen.audit.AuditEntry.Origin;
import io.lumen.audit.AuditLog.PendingRequest;
import io.lumen.audit.AuditLog.RecordCounts;
import io.lumen.audit.EntryLimiter.Limit;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.routing.RecordLifeCycle;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Attributes the requests of one accepted connection to its principal. The thread that owns the
 * channel owns it. The principal of a connection changes only while it has no request in flight.
 */
public final class ConnectionAudit {
  public static final String OK = "OK";

  /** The result of a request that the principal's role does not allow. */
  public static final String FORBIDDEN = "FORBIDDEN";

  /** The result of a request that has begun, and may take effect. */
  static final String PENDING = "PENDING";

  private static final AttributeKey<ConnectionAudit> KEY =
      AttributeKey.valueOf(ConnectionAudit.class, "audit");
  private static final AuditLog UNUSED_LOG = new AuditLog(null);
  private static final long REPETITION_INTERVAL_MILLIS = MINUTES.toMillis(1);
  private static final String PEER = "peer";
  private static final int MAX_TARGET_CHARS = 256;

  private final AuditLog log;
  private Origin origin;
  private @Nullable RecordCounts counts;
  private @Nullable Event lastRequest;
  private long lastRequestMillis;

  ConnectionAudit(AuditLog log, String interfaceName, String host, int port) {
    this.log = log;
    origin = new Origin(AuditLog.ANONYMOUS, interfaceName, host, port);
  }

  /** Makes {@link #forChannel} return an instance that writes to {@code log}. */
  public static void attachToChannel(Channel channel, AuditLog log, String interfaceName) {
    String host = "unknown";
    int port = 0;
    if (channel.remoteAddress() instanceof InetSocketAddress address) {
      String text = NetUtil.toAddressString(address.getAddress());
      host = address.getAddress() instanceof Inet6Address ? "[" + text + "]" : text;
      port = address.getPort();
    }
    channel.attr(KEY).set(new ConnectionAudit(log, interfaceName, host, port));
  }

  /** Returns the channel's instance; for a channel that no port has accepted, it logs nothing. */
  public static ConnectionAudit forChannel(Channel channel) {
    return Objects.requireNonNullElseGet(channel.attr(KEY).get(), ConnectionAudit::createUnlogged);
  }

  /** Returns an instance for a connection that has no client. */
  public static ConnectionAudit createUnlogged() {
    return new ConnectionAudit(UNUSED_LOG, "", "", 0);
  }

  /** Returns an instance for the requests of any node, whose entries name it as their target. */
  public static ConnectionAudit createForPeers(AuditLog log) {
    var audit = new ConnectionAudit(log, PEER, "unknown", 0);
    audit.origin = audit.createOrigin(PEER);
    return audit;
  }

  boolean isEnabled() {
    return log.isEnabled();
  }

  /** Sets the principal, and logs it if it has changed: each HTTP request authenticates. */
  public void logAuthentication(String principal) {
    if (!principal.equals(origin.principal())) {
      origin = createOrigin(principal);
      counts = log.getCounts(principal);
      lastRequest = null;
      log.addEvent(origin, new Event("auth", OK, null), Limit.REQUESTS);
    }
  }

  /** {@code principal} is that of the refused token, or {@link AuditLog#ANONYMOUS}. */
  public void logAuthenticationFailure(String principal, String result) {
    log.addEvent(createOrigin(principal), new Event("auth", result, null), Limit.REFUSALS);
  }

  /** Logs a request of a client that has presented no token, although the node requires one. */
  public void logMissingToken() {
    logAuthenticationFailure(AuditLog.ANONYMOUS, "MISSING_TOKEN");
  }

  private Origin createOrigin(String principal) {
    return new Origin(principal, origin.interfaceName(), origin.host(), origin.port());
  }

  /** Logs a request that the role does not allow, with its key if that is known. */
  public void logForbidden(String action, byte @Nullable [] key) {
    // The length of this key may be unchecked.
    byte[] loggedKey = key == null || key.length > Limits.MAX_KEY_BYTES ? null : key;
    log.addEvent(origin, new Event(action, FORBIDDEN, null, loggedKey, null), Limit.REFUSALS);
  }

  /**
   * Logs a request without a key. A scan has many pages, and an operator's command polls, so a
   * request that equals the connection's previous one is logged once a minute.
   *
   * @param isDistinct whether it is known to begin a scan or complete a command, and so is always
   *     logged
   */
  public void logRequest(
      String action, String result, @Nullable String target, boolean isDistinct) {
    var event = new Event(action, result, truncateTarget(target));
    long nowMillis = AuditLog.getMonotonicMillis();
    if (isDistinct
        || !event.equals(lastRequest)
        || nowMillis - lastRequestMillis >= REPETITION_INTERVAL_MILLIS) {
      lastRequest = event;
      lastRequestMillis = nowMillis;
      log.addEvent(origin, event, Limit.REQUESTS);
    }
  }

  private static @Nullable String truncateTarget(@Nullable String target) {
    return target == null ? null : target.substring(0, Math.min(target.length(), MAX_TARGET_CHARS));
  }

  /** Call it before an administrative command is executed. */
  PendingRequest beginCommand(String action, @Nullable String target) {
    return log.addPendingRequest(
        origin, new Event(action, PENDING, truncateTarget(target)), Limit.REQUESTS);
  }

  /** Call it when a delete or reset begins; the arguments are those of {@link #logTombstone}. */
  public PendingRequest beginTombstone(byte[] key, KeyVersion version) {
    return log.addPendingRequest(origin, createEvent(key, version, PENDING), Limit.RECORD_CHANGES);
  }

  /** Logs a delete up to {@code version}, or a reset if that has no sequence. */
  public void logTombstone(byte[] key, KeyVersion version, Outcome outcome) {
    Outcome result = isReset(version) ? RecordLifeCycle.convertResetOutcome(outcome) : outcome;
    logTombstone(key, version, result.name());
  }

  /** The same, for a result that is no {@link Outcome}. */
  public void logTombstone(byte[] key, KeyVersion version, String result) {
    log.addEvent(origin, createEvent(key, version, result), Limit.RECORD_CHANGES);
  }

  void logRaisedGeneration(byte[] key, KeyVersion version, @Nullable String forwarderName) {
    var event =
        new Event("raise-generation", Outcome.SAVED.name(), forwarderName, key, version.toString());
    log.addEvent(origin, event, Limit.RECORD_CHANGES);
  }

  /** Logs a delete that has found no reading, and so has no version. */
  void logAbsentDelete(byte @Nullable [] key) {
    var event = new Event("delete", Outcome.SAVED.name(), null, key, null);
    log.addEvent(origin, event, Limit.RECORD_CHANGES);
  }

  private static Event createEvent(byte[] key, KeyVersion version, String result) {
    return new Event(getAction(version), result, null, key, version.toString());
  }

  static String getAction(KeyVersion tombstone) {
    return isReset(tombstone) ? "reset" : "delete";
  }

  private static boolean isReset(KeyVersion tombstone) {
    return tombstone.sequence() == Records.ABSENT;
  }

  public void countWrites(int recordCount) {
    getCounts().writeCount += recordCount;
  }

  public void countReads(int keyCount) {
    getCounts().readCount += keyCount;
  }

  private RecordCounts getCounts() {
    if (counts == null) {
      counts = log.getCounts(origin.principal());
    }
    return counts;
  }
}
