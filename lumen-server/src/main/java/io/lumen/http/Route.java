package io.lumen.http;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Role;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One endpoint. Its role and body limit are checked before any of the body is buffered.
 *
 * @param path the exact path, or a prefix followed by {@code {key}}
 * @param handler runs on the event loop; it may throw, or complete the future on any thread
 */
record Route(
    HttpMethod method,
    String path,
    Role requiredRole,
    int maxBodyBytes,
    Function<Request, CompletableFuture<Response>> handler) {
  static final String KEY_PARAMETER = "{key}";

  /** A complete request. A handler reserves a large response in {@code account} beforehand. */
  record Request(HttpRequest head, String path, ByteSink body, MemoryBudget.Account account) {}

  boolean matchesPath(String requestPath) {
    return path.endsWith(KEY_PARAMETER)
        ? requestPath.regionMatches(0, path, 0, path.length() - KEY_PARAMETER.length())
        : requestPath.equals(path);
  }
}
