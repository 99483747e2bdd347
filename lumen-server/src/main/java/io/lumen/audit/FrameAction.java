package io.lumen.audit;

import io.lumen.protocol.ByteSource;
import io.lumen.protocol.CutoffScan;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Role;
import io.lumen.protocol.SilenceFilter;
import io.lumen.protocol.Status;
import io.lumen.protocol.TrafficClass;
import io.lumen.ring.CutoffRequest;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How the audit log shows a request of the peer port that is no write or read of records.
 *
 * @param name that of the command which sends the request
 * @param isDistinct see {@link ConnectionAudit#logRequest}
 */
record FrameAction(FrameType type, String name, @Nullable String target, boolean isDistinct) {
  /** Returns null if the request is not logged. Every request above the write role is. */
  static @Nullable FrameAction forRequest(Frame request) {
    FrameType type = request.type();
    if (type.getTrafficClass() != TrafficClass.CONTROL) {
      return null;
    }
    var body = new ByteSource(request.body());
    if (type == FrameType.QUERY) {
      type = body.getEnum(FrameType.values());
    }
    String name = getName(type);
    return switch (type) {
      case LIST_VERSIONS, LIST_SILENT -> {
        long from = body.getLong();
        body.getLong();
        body.getInt();
        if (type == FrameType.LIST_SILENT) {
          SilenceFilter.decode(body);
        }
        boolean isExport = body.hasRemaining() && body.getBoolean();
        boolean isStart = (body.hasRemaining() && body.getBoolean()) || from == 0;
        yield new FrameAction(type, isExport ? "export" : name, null, isStart);
      }
      case GET_DIGESTS,
          GET_KEYED_DIGESTS,
          LIST_KEYED_VERSIONS,
          START_SCRUB,
          SUMMARIZE_SILENT,
          COUNT_SILENT ->
          new FrameAction(type, name, null, false);
      case LIST_CHANGES, REQUEST_ERASURE -> new FrameAction(type, name, null, false);
      case REMOVE, CHECK_STOP -> new FrameAction(type, name, request.decodeText(), false);
      case SET_MAINTENANCE -> {
        String nodeName = body.getString();
        String target = body.getLong() == 0 ? nodeName + " --end" : nodeName;
        yield new FrameAction(type, name, target, false);
      }
      case SCAN_CUTOFF -> {
        CutoffScan scan = CutoffScan.decode(body);
        String target = "--cutoff " + scan.time();
        yield new FrameAction(
            type, scan.isExport() ? "export" : name, target, scan.isStart() || scan.from() == 0);
      }
      case CHANGE_CUTOFFS ->
          new FrameAction(type, name, CutoffRequest.decode(body).describe(), false);
      case GOSSIP, OFFER_VALUE -> null; // Requests of a node outside the ring.
      default ->
          type.getRequiredRole().includes(Role.ADMIN)
              ? new FrameAction(type, name, null, false)
              : null;
    };
  }

  static String getName(FrameType type) {
    return switch (type) {
      case LIST_VERSIONS -> "scan";
      case LIST_SILENT, SUMMARIZE_SILENT, COUNT_SILENT -> "silent";
      case GET_DIGESTS, GET_KEYED_DIGESTS, LIST_KEYED_VERSIONS -> "verify";
      case SCAN_CUTOFF -> "scan";
      case CHANGE_CUTOFFS -> "cutoff";
      case LIST_CHANGES -> "watch";
      case START_SCRUB -> "scrub";
      case INITIALIZE -> "init";
      case SET_MAINTENANCE -> "maintenance";
      default -> type.name().toLowerCase(Locale.ROOT).replace('_', '-');
    };
  }

  static boolean isWrite(FrameType type) {
    return type.isReplication() || type == FrameType.WRITE || type == FrameType.RELAY_WRITE;
  }

  /** The reply to an operator's request has the wait reason, until the request is complete. */
  void logResult(ConnectionAudit audit, Frame reply) {
    if (type.getRequiredRole() == Role.ADMIN && reply.status() == Status.OK) {
      boolean isComplete = !reply.body().hasRemaining();
      audit.logRequest(
          name, isComplete ? ConnectionAudit.OK : ConnectionAudit.PENDING, target, isComplete);
    } else {
      audit.logRequest(name, reply.status().name(), target, isDistinct);
    }
  }
}
