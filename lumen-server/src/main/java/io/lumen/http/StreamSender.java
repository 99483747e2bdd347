package io.lumen.http;

import io.lumen.gateway.Failures;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;

/** Sends a {@link StreamedBody}, one chunk at a time, and then closes the connection. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in the close future.
final class StreamSender {
  private final Channel channel;
  private final StreamedBody body;
  private final Owner owner;

  interface Owner {
    /** Returns false if the client may no longer make the request. */
    boolean isAuthorized();

    /** Charges the chunk until {@code write} ends, and closes the connection if that is late. */
    void trackWrite(int byteCount, ChannelFuture write);
  }

  StreamSender(Channel channel, StreamedBody body, Owner owner) {
    this.channel = channel;
    this.body = body;
    this.owner = owner;
  }

  /** {@code hasBody} is false for HEAD. */
  void start(HttpResponse response, boolean hasBody) {
    channel.closeFuture().addListener(_ -> body.close());
    var head =
        new DefaultHttpResponse(response.protocolVersion(), response.status(), response.headers());
    HttpUtil.setKeepAlive(head, false);
    sendMessage(head, 0, !hasBody);
  }

  private void sendMessage(HttpObject message, int byteCount, boolean isLast) {
    ChannelFuture write = channel.writeAndFlush(message);
    owner.trackWrite(byteCount, write);
    write.addListener(
        written -> {
          if (isLast || !written.isSuccess()) {
            channel.close();
          } else {
            Failures.requireSuccess(
                body.takeChunk().thenAcceptAsync(this::sendChunk, channel.eventLoop()));
          }
        });
  }

  private void sendChunk(StreamedBody.Chunk chunk) {
    if (owner.isAuthorized()) {
      sendMessage(
          new DefaultHttpContent(chunk.content()), chunk.content().readableBytes(), chunk.isLast());
    } else {
      chunk.content().release();
      channel.close();
    }
  }
}
