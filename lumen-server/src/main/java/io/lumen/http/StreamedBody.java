package io.lumen.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;

/** The body of a response that lasts until either side ends it. */
interface StreamedBody {
  /** One part of the body, which is never empty. */
  record Chunk(ByteBuf content, boolean isLast) {}

  /** Returns the request, whose token must stay valid. */
  HttpRequest getRequest();

  /** It is called again once the kernel has accepted the chunk. The future does not fail. */
  CompletableFuture<Chunk> takeChunk();

  /** It is called once, however the response ends. */
  void close();
}
