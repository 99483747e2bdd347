package io.lumen.ring;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.ProtocolException;
import io.lumen.ring.ChangeBackoff.Run;
import io.lumen.ring.ChangeBackoff.Scope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The encoding of a {@link Ring}, on the wire and on disk. */
@SuppressWarnings("EnumOrdinal") // Ordinals are the stored codes.
public final class RingCodec {
  /**
   * Format 1 lacks the feature level and the backoffs. Format 2 lacks the maintenance windows and
   * the forced epochs, and its backoffs have one run and no scope. Format 3 lacks the cut-offs, and
   * is written for a ring that has none.
   */
  private static final int FORMAT_VERSION = 4;

  private RingCodec() {}

  public static byte[] encode(Ring ring) {
    boolean hasCutoffs = !ring.getCutoffs().equals(CutoffList.EMPTY);
    var sink = new ByteSink().putByte(hasCutoffs ? FORMAT_VERSION : 3);
    sink.putLong(ring.getClusterId()).putInt(ring.getEpoch()).putByte(ring.getKind().ordinal());
    RingMetadata metadata = ring.getMetadata();
    sink.putShort(metadata.featureLevel());
    encodeList(sink, metadata.backoffs(), it -> encodeBackoff(sink, it));
    encodeList(
        sink,
        metadata.maintenanceWindows(),
        it -> sink.putString(it.name()).putLong(it.endUnixMillis()));
    encodeList(
        sink, metadata.forcedEpochs(), it -> sink.putInt(it.parentEpoch()).putInt(it.epoch()));
    if (hasCutoffs) {
      metadata.cutoffs().encode(sink);
    }
    encodeList(sink, ring.getMembers(), it -> encodeMember(sink, it));
    encodeList(sink, metadata.formerMembers(), it -> encodeMember(sink, it));
    for (Ring.Arc arc : ring.getArcs()) {
      sink.putShort(arc.range().last()).putInt(arc.changeEpoch());
      arc.oldHomes().forEach(sink::putShort);
      if (!ring.isStable()) {
        arc.newHomes().forEach(sink::putShort);
      }
    }
    return sink.toArray();
  }

  /** Decodes a ring; throws {@link ProtocolException} if the bytes are not one. */
  public static Ring decode(ByteSource source) {
    int version = source.getUnsignedByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new ProtocolException(
          "Unsupported ring format: version=%d, highestSupportedVersion=%d"
              .formatted(version, FORMAT_VERSION));
    }
    long clusterId = source.getLong();
    int epoch = source.getInt();
    Ring.Kind kind = source.getEnum(Ring.Kind.values());
    int featureLevel = version == 1 ? Ring.INITIAL_FEATURE_LEVEL : source.getUnsignedShort();
    List<ChangeBackoff> backoffs =
        version == 1 ? List.of() : decodeList(source, () -> decodeBackoff(source, version));
    List<MaintenanceWindow> windows =
        version < 3
            ? List.of()
            : decodeList(source, () -> new MaintenanceWindow(source.getString(), source.getLong()));
    List<ForcedEpoch> forcedEpochs =
        version < 3
            ? List.of()
            : decodeList(source, () -> new ForcedEpoch(source.getInt(), source.getInt()));
    CutoffList cutoffs = version < 4 ? CutoffList.EMPTY : CutoffList.decode(source);
    List<Member> members = decodeList(source, () -> decodeMember(source));
    List<Member> formerMembers = decodeList(source, () -> decodeMember(source));
    var metadata =
        new RingMetadata(featureLevel, formerMembers, backoffs, windows, forcedEpochs, cutoffs);
    return new Ring(
        clusterId, epoch, kind, metadata, members, decodeArcs(source, kind, members.size()));
  }

  private static List<Ring.Arc> decodeArcs(ByteSource source, Ring.Kind kind, int memberCount) {
    List<Ring.Arc> arcs = new ArrayList<>();
    for (int first = 0;
        first < Partitions.COUNT;
        first = arcs.get(arcs.size() - 1).range().last() + 1) {
      int last = source.getUnsignedShort();
      if (last < first || last >= Partitions.COUNT) {
        throw new ProtocolException("Invalid ring arc: first=%d, last=%d".formatted(first, last));
      }
      int changeEpoch = source.getInt();
      List<Integer> oldHomes = decodeHomes(source, memberCount);
      List<Integer> newHomes =
          kind == Ring.Kind.STABLE ? oldHomes : decodeHomes(source, memberCount);
      arcs.add(new Ring.Arc(new PartitionRange(first, last), oldHomes, newHomes, changeEpoch));
    }
    return arcs;
  }

  private static void encodeBackoff(ByteSink sink, ChangeBackoff backoff) {
    sink.putLong(backoff.diskId()).putByte(backoff.scope().ordinal());
    encodeList(sink, backoff.runs(), run -> sink.putLong(run.diskId()).putLong(run.runId()));
    sink.putInt(backoff.epoch()).putInt(backoff.delaySeconds()).putString(backoff.cause());
  }

  private static ChangeBackoff decodeBackoff(ByteSource source, int version) {
    long diskId = source.getLong();
    Scope scope = version < 3 ? Scope.AUTOMATIC_CHANGES : source.getEnum(Scope.values());
    List<Run> runs =
        version < 3
            ? List.of(new Run(diskId, source.getLong()))
            : decodeList(source, () -> new Run(source.getLong(), source.getLong()));
    return new ChangeBackoff(
        diskId, scope, runs, source.getInt(), source.getInt(), source.getString());
  }

  private static void encodeMember(ByteSink sink, Member member) {
    sink.putString(member.name()).putString(member.rack()).putLong(member.diskId());
    sink.putByte(member.transition().ordinal());
  }

  private static Member decodeMember(ByteSource source) {
    return new Member(
        source.getString(),
        source.getString(),
        source.getLong(),
        source.getEnum(Member.Transition.values()));
  }

  private static <T> void encodeList(ByteSink sink, List<T> elements, Consumer<T> encoder) {
    sink.putInt(elements.size());
    elements.forEach(encoder);
  }

  private static <T> List<T> decodeList(ByteSource source, Supplier<T> decoder) {
    return Stream.generate(decoder).limit(source.getCount()).toList();
  }

  private static List<Integer> decodeHomes(ByteSource source, int memberCount) {
    List<Integer> homes =
        List.of(source.getUnsignedShort(), source.getUnsignedShort(), source.getUnsignedShort());
    if (new HashSet<>(homes).size() != Ring.RACK_COUNT
        || homes.stream().anyMatch(index -> index >= memberCount)) {
      throw new ProtocolException(
          "Invalid homes: indexes=%s, memberCount=%d".formatted(homes, memberCount));
    }
    return homes;
  }
}
