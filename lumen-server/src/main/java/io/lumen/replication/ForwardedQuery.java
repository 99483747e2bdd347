package io.lumen.replication;

import io.lumen.outage.SilentQuery;
import io.lumen.peer.Call;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.SilenceFilter;
import io.lumen.protocol.Status;
import io.lumen.routing.IntervalQuery;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The replies of a quorum to a {@link FrameType#QUERY}, which its sender merges. */
final class ForwardedQuery implements IntervalQuery.Collector {
  private final List<ByteBuffer> replies = new ArrayList<>();

  /**
   * Decodes a request, or throws {@link ProtocolException}. It checks the parameters too: a
   * co-replica would close its link to this node for invalid ones.
   */
  static IntervalQuery<ForwardedQuery> decode(Frame request) {
    var source = new ByteSource(request.copy().body());
    FrameType type = source.getEnum(FrameType.values());
    long from = source.getLong();
    long to = source.getLong();
    Positions.checkInterval(from, to);
    ByteBuffer parameters = source.getRemainder();
    var checked = new ByteSource(parameters.duplicate().order(parameters.order()));
    int skippedHomeMask = 0;
    switch (type) {
      case LIST_VERSIONS -> checked.getInt();
      case LIST_SILENT -> {
        checked.getInt();
        SilenceFilter.decode(checked);
      }
      case SUMMARIZE_SILENT -> SilentQuery.decode(checked);
      case SUMMARIZE_KEYS -> skippedHomeMask = checked.getUnsignedByte();
      default -> throw new ProtocolException("A QUERY cannot forward this request: type=" + type);
    }
    return new IntervalQuery<>(
        type,
        from,
        to,
        parameters,
        request.body().remaining(),
        _ -> new ForwardedQuery(),
        skippedHomeMask);
  }

  @Override
  public void addReply(long end, ByteSource reply) {
    replies.add(new ByteSink().putLong(end).put(reply.getRemainder()).toBuffer());
  }

  /** Sends each reply in a frame of its own, because two could exceed the limit of one. */
  void answer(Call call) {
    replies.forEach(call::answerPart);
    call.replyPaced(Status.OK);
  }
}
