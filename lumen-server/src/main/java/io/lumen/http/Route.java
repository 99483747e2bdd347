package io.lumen.http;

import io.lumen.gateway.RecordGateway;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Role;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One endpoint. Its role and body limit are checked before any of the body is buffered.
 *
 * @param path the exact path, or one with {@code {key}} between a prefix and an optional suffix
 * @param handler runs on the event loop; it may throw, or complete the future on any thread
 */
record Route(
    HttpMethod method,
    String path,
    Role requiredRole,
    int maxBodyBytes,
    Function<Request, CompletableFuture<Response>> handler) {
  static final String KEY_PARAMETER = "{key}";

  /**
   * A complete request. What a handler acquires through {@code admission} is released with the
   * response.
   */
  record Request(
      HttpRequest head,
      String path,
      ByteSink body,
      RecordGateway.Account account,
      RequestAdmission admission) {}

  boolean matchesPath(String requestPath) {
    int keyIndex = path.indexOf(KEY_PARAMETER);
    return keyIndex < 0
        ? requestPath.equals(path)
        : requestPath.regionMatches(0, path, 0, keyIndex)
            && requestPath.endsWith(path.substring(keyIndex + KEY_PARAMETER.length()));
  }
}
