package io.lumen.network;

import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import org.jspecify.annotations.Nullable;

/** Receives the result of one request on a {@link Link}, exactly once and never reentrantly. */
public interface ReplyHandler {
  /** {@code reply} is null if the connection failed; the request may have been handled. */
  void onReply(Link link, @Nullable Frame reply);

  /** Returns whether the request has the status {@link io.lumen.protocol.Status#AWAITED}. */
  default boolean isAwaited() {
    return false;
  }

  /** Receives a reply that precedes the result. Only a forwarded or relayed request gets one. */
  default void onPartialReply(Frame reply, long nowNanos) {
    throw new ProtocolException("Unexpected partial reply: requestId=" + reply.requestId());
  }
}
