package io.lumen.peer;

import io.lumen.network.Connection;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.protocol.TrafficClass;
import java.nio.ByteBuffer;

/**
 * One request that is owed a reply.
 *
 * @param byteCount its size, which earns the caller credit if the request is served
 */
public record Call(Caller caller, long requestId, TrafficClass trafficClass, int byteCount) {
  public Connection connection() {
    return caller.getConnection();
  }

  public void reply(ByteBuffer body) {
    reply(Status.OK, body);
  }

  public void reply(Status status) {
    reply(status, Frame.EMPTY_BODY);
  }

  public void reply(Status status, ByteBuffer body) {
    connection().send(createFrame(FrameType.REPLY, status, body));
  }

  public void refuse(String reason) {
    reply(Status.REFUSED, Frame.encodeText(reason));
  }

  /** Answers a request of the data path, with the connection's next packet. Votes take this way. */
  public void replyPaced(Status status, ByteBuffer body) {
    caller.sendPaced(createFrame(FrameType.REPLY, status, body));
  }

  public void replyPaced(Status status) {
    replyPaced(status, Frame.EMPTY_BODY);
  }

  /** Answers a forwarded or relayed request. */
  public void answer(ByteBuffer body) {
    caller.sendAnswer(createFrame(FrameType.REPLY, Status.OK, body));
  }

  /** Sends results of a forwarded or relayed request ahead of its answer. */
  public void answerPart(ByteBuffer body) {
    caller.sendAnswer(withByteCount(0).createFrame(FrameType.PARTIAL_REPLY, Status.OK, body));
  }

  /** Votes on this write, and on every earlier one of the connection that has no answer yet. */
  public void acknowledge(ByteBuffer exceptions) {
    caller.sendPaced(createFrame(FrameType.ACKNOWLEDGE, Status.OK, exceptions));
  }

  public Call withByteCount(int newByteCount) {
    return new Call(caller, requestId, trafficClass, newByteCount);
  }

  private Frame createFrame(FrameType type, Status status, ByteBuffer body) {
    boolean isServed =
        status == Status.OK
            || (status == Status.NOT_VOTING && trafficClass == TrafficClass.REPLICA_WRITE);
    return caller.createFrame(
        type, status, requestId, caller.grantCredit(trafficClass, isServed ? byteCount : 0), body);
  }
}
