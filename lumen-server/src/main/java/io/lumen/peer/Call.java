package io.lumen.peer;

import io.lumen.network.Connection;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import java.nio.ByteBuffer;

/** The way back to the sender of one request. Every reply carries the epoch and durable commit. */
public record Call(NodeContext context, Connection connection, long requestId) {
  public void reply(ByteBuffer body) {
    send(FrameType.REPLY, Status.OK, body);
  }

  public void reply(Status status) {
    send(FrameType.REPLY, status, Frame.EMPTY_BODY);
  }

  public void refuse(String reason) {
    send(FrameType.REPLY, Status.REFUSED, Frame.encodeText(reason));
  }

  public void send(FrameType type, Status status, ByteBuffer body) {
    long durableCommit = context.committer.getDurableCommit();
    connection.send(new Frame(type, status, requestId, context.getEpoch(), 0, durableCommit, body));
  }
}
