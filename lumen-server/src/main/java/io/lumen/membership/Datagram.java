package io.lumen.membership;

import io.lumen.membership.Message.Heartbeat;
import io.lumen.membership.Message.LeaseGrant;
import io.lumen.membership.Message.LeaseRequest;
import io.lumen.membership.Message.Origin;
import io.lumen.membership.Message.ProbeReport;
import io.lumen.membership.Message.ProbeRequest;
import io.lumen.membership.Message.ReportAnswer;
import io.lumen.membership.Message.ReportRequest;
import io.lumen.membership.Message.SyncRequest;
import io.lumen.membership.Message.Update;
import io.lumen.membership.Message.WrongCluster;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Versions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * One membership datagram and its encoding. Each carries the sender's whole record, so any datagram
 * introduces its sender, and shows the receiver whether the sender has something to refute.
 *
 * @param clusterId 0 until the sender has a ring or has heard from a node of a cluster
 * @param epoch the epoch of the sender's ring, or 0
 */
record Datagram(long clusterId, int epoch, long durableCommit, NodeRecord sender, Message message) {
  /** A 1,400-byte MTU, less 48 bytes of IPv6 and UDP headers and 48 for authentication. */
  static final int MAX_BYTES = 1_304;

  /** Every release after 0.1.0 begins with its highest and lowest protocol version and MAGIC. */
  static final int VERSION_BYTES = 4;

  private static final int MAGIC = 0x4D4C;

  private static final int HEARTBEAT = 0;
  private static final int UPDATE = 1;
  private static final int SYNC_REQUEST = 2;
  private static final int PROBE_REQUEST = 3;
  private static final int PROBE_REPORT = 4;
  private static final int WRONG_CLUSTER = 5;
  private static final int REPORT_REQUEST = 6;
  // Type 7 was the answer of release 0.2.0.
  private static final int REPORT_ANSWER = 8;
  private static final int HEARTBEAT_WITH_VOTE_COUNT = 9;
  private static final int REPORT_ANSWER_WITH_TIMING = 10;
  private static final int HEARTBEAT_WITH_DELETE_EPOCH = 11;
  private static final int LEASE_REQUEST = 12;
  private static final int LEASE_GRANT = 13;
  private static final int PROBE_REPORT_WITH_VOTE_COUNT = 14;

  /** Decodes the header. It has no feature levels, so only the handshake compares them. */
  static Versions decodeVersions(ByteSource source) {
    int highest = source.getUnsignedByte();
    if (highest == Versions.PROTOCOL_1.highestProtocol()) {
      return Versions.PROTOCOL_1;
    }
    int lowest = source.getUnsignedByte();
    int magic = source.getUnsignedShort();
    if (magic != MAGIC) {
      throw new ProtocolException("Not a gossip datagram: magic=%04x".formatted(magic));
    }
    return Versions.CURRENT.withProtocols(lowest, highest);
  }

  static ByteSink encodeVersions(ByteSink sink, Versions versions) {
    return sink.putByte(versions.highestProtocol())
        .putByte(versions.lowestProtocol())
        .putShort(MAGIC);
  }

  /** Decodes a whole datagram, or throws {@link ProtocolException}. */
  static Datagram decode(ByteBuffer buffer) {
    ByteSource source = new ByteSource(buffer);
    Versions versions = decodeVersions(source);
    if (!Versions.CURRENT.isCompatibleWith(versions) || buffer.remaining() > MAX_BYTES) {
      throw new ProtocolException(
          "Unsupported datagram: highestProtocol=%d, byteCount=%d"
              .formatted(versions.highestProtocol(), buffer.remaining()));
    }
    Datagram datagram;
    try {
      datagram =
          new Datagram(
              source.getLong(),
              source.getInt(),
              source.getLong(),
              NodeRecord.decode(source),
              decodeMessage(source));
    } catch (IllegalArgumentException e) {
      throw new ProtocolException("Invalid node record: " + e.getMessage());
    }
    if (source.hasRemaining()) {
      throw new ProtocolException("Datagram has trailing bytes: byteCount=" + buffer.remaining());
    }
    if (datagram.sender.isPlaceholder()) {
      throw new ProtocolException("Sender's incarnation must be positive, but is 0");
    }
    return datagram;
  }

  private static Message decodeMessage(ByteSource source) {
    int type = source.getUnsignedByte();
    return switch (type) {
      case HEARTBEAT, HEARTBEAT_WITH_VOTE_COUNT, HEARTBEAT_WITH_DELETE_EPOCH ->
          new Heartbeat(
              source.getBoolean(),
              source.getBoolean(),
              new LoadReport(source.getLong(), source.getLong(), source.getLong()),
              new CopyReport(source.getLong(), source.getLong()),
              VersionedTotals.decode(source),
              source.getLong(),
              type == HEARTBEAT ? OptionalLong.empty() : OptionalLong.of(source.getLong()),
              type == HEARTBEAT_WITH_DELETE_EPOCH ? source.getInt() : 0);
      case UPDATE -> {
        Origin origin = source.getEnum(Origin.values());
        List<NodeRecord> records = new ArrayList<>();
        for (int remaining = source.getUnsignedByte(); remaining > 0; remaining--) {
          records.add(NodeRecord.decode(source));
        }
        yield new Update(origin, records);
      }
      case SYNC_REQUEST ->
          new SyncRequest(Stream.generate(source::getInt).limit(NodeTable.BUCKET_COUNT).toList());
      case PROBE_REQUEST -> new ProbeRequest(source.getLong());
      case PROBE_REPORT, PROBE_REPORT_WITH_VOTE_COUNT ->
          new ProbeReport(
              source.getLong(),
              source.getEnum(Evidence.values()),
              type == PROBE_REPORT
                  ? null
                  : new VoteReport.Count(source.getLong(), source.getLong()));
      case WRONG_CLUSTER -> new WrongCluster();
      case REPORT_REQUEST -> new ReportRequest(source.getLong());
      case REPORT_ANSWER, REPORT_ANSWER_WITH_TIMING ->
          new ReportAnswer(source.getLong(), NodeReport.decode(source, type != REPORT_ANSWER));
      case LEASE_REQUEST -> new LeaseRequest(source.getLong());
      case LEASE_GRANT -> new LeaseGrant(source.getLong());
      default -> throw new ProtocolException("Unknown message: type=" + type);
    };
  }

  private static int selectType(Heartbeat heartbeat) {
    if (heartbeat.voteCount().isEmpty()) {
      return HEARTBEAT;
    }
    return heartbeat.deleteEpoch() == 0 ? HEARTBEAT_WITH_VOTE_COUNT : HEARTBEAT_WITH_DELETE_EPOCH;
  }

  void encode(ByteSink sink) {
    encodeVersions(sink, Versions.CURRENT).putLong(clusterId).putInt(epoch).putLong(durableCommit);
    sender.encode(sink);
    switch (message) {
      case Heartbeat heartbeat -> {
        LoadReport load = heartbeat.load();
        int type = selectType(heartbeat);
        sink.putByte(type);
        sink.putBoolean(heartbeat.isPeriodic());
        sink.putBoolean(heartbeat.isSubscribing()).putLong(load.eventLoopLagNanos());
        sink.putLong(load.pendingCommitAgeNanos()).putLong(load.queuedBytes());
        sink.putLong(heartbeat.copies().copyCount()).putLong(heartbeat.copies().saturatedNanos());
        heartbeat.totals().encode(sink);
        sink.putLong(heartbeat.viewDigest());
        heartbeat.voteCount().ifPresent(sink::putLong);
        if (type == HEARTBEAT_WITH_DELETE_EPOCH) {
          sink.putInt(heartbeat.deleteEpoch());
        }
      }
      case Update update -> {
        sink.putByte(UPDATE).putByte(update.origin().ordinal()).putByte(update.records().size());
        update.records().forEach(record -> record.encode(sink));
      }
      case SyncRequest request -> {
        sink.putByte(SYNC_REQUEST);
        request.bucketDigests().forEach(sink::putInt);
      }
      case ProbeRequest request -> sink.putByte(PROBE_REQUEST).putLong(request.subjectDiskId());
      case ProbeReport report -> {
        VoteReport.Count count = report.voteCount();
        sink.putByte(count == null ? PROBE_REPORT : PROBE_REPORT_WITH_VOTE_COUNT);
        sink.putLong(report.subjectDiskId()).putByte(report.evidence().ordinal());
        if (count != null) {
          sink.putLong(count.runId()).putLong(count.value());
        }
      }
      case LeaseRequest request -> sink.putByte(LEASE_REQUEST).putLong(request.requestId());
      case LeaseGrant grant -> sink.putByte(LEASE_GRANT).putLong(grant.requestId());
      case WrongCluster _ -> sink.putByte(WRONG_CLUSTER);
      case ReportRequest request -> sink.putByte(REPORT_REQUEST).putLong(request.surveyId());
      case ReportAnswer answer -> {
        sink.putByte(answer.report().timing() == null ? REPORT_ANSWER : REPORT_ANSWER_WITH_TIMING);
        answer.report().encode(sink.putLong(answer.surveyId()));
      }
    }
  }
}
