package io.lumen.http;

import io.lumen.gateway.RecordGateway;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Role;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One endpoint. Its role and body limit are checked before any of the body is buffered.
 *
 * @param path the exact path, or one with {@code {key}} between a prefix and an optional suffix
 * @param headerNames the {@code Lumen-} headers that a request may have
 * @param handler runs on the event loop; it may throw, or complete the future on any thread
 */
record Route(
    HttpMethod method,
    String path,
    Role requiredRole,
    int maxBodyBytes,
    List<AsciiString> headerNames,
    Function<Request, CompletableFuture<Response>> handler) {
  static final String KEY_PARAMETER = "{key}";
  private static final String HEADER_PREFIX = "Lumen";

  /** A client may send these with every request, and they cannot change what a read means. */
  private static final List<AsciiString> VERSION_HEADERS =
      List.of(AsciiString.of("Lumen-Sequence"), AsciiString.of("Lumen-Generation"));

  Route(
      HttpMethod method,
      String path,
      Role requiredRole,
      int maxBodyBytes,
      Function<Request, CompletableFuture<Response>> handler) {
    this(
        method,
        path,
        requiredRole,
        maxBodyBytes,
        requiredRole == Role.WRITE ? List.of() : VERSION_HEADERS,
        handler);
  }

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

  /**
   * Calls the handler, or throws {@link IllegalArgumentException} for input that it would ignore: a
   * {@code Lumen-} header that is not in {@link #headerNames}, or the query of a write.
   */
  CompletableFuture<Response> handleRequest(Request request) {
    if (requiredRole == Role.WRITE) {
      new Query(request.head()).checkAllTaken();
    }
    for (var headers = request.head().headers().iteratorCharSequence(); headers.hasNext(); ) {
      checkHeaderName(headers.next().getKey());
    }
    return handler.apply(request);
  }

  private void checkHeaderName(CharSequence name) {
    if (isLumenHeader(name)
        && headerNames.stream().noneMatch(it -> it.contentEqualsIgnoreCase(name))) {
      throw new IllegalArgumentException(
          "the header %s is %s".formatted(name, describeHeader(name.toString())));
    }
  }

  /** Includes a name with an underscore, whose sender expects the same effect. */
  static boolean isLumenHeader(CharSequence name) {
    int length = HEADER_PREFIX.length();
    return name.length() > length
        && AsciiString.regionMatchesAscii(name, true, 0, HEADER_PREFIX, 0, length)
        && (name.charAt(length) == '-' || name.charAt(length) == '_');
  }

  private static String describeHeader(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "lumen-generation" ->
          "only for a reset; send Lumen-Sequence: GENERATION:SEQUENCE, or in a batch the field generation";
      case "lumen-time" -> "only for a reading in a PUT; a batch has the field time";
      case "lumen-sequence" -> "only for a PUT or a DELETE; a batch has the field sequence";
      case "lumen-version" ->
          "only for responses; Lumen-Generation is required for a reset, and Lumen-Sequence for another write";
      default -> "not a request header";
    };
  }

  boolean matchesPath(String requestPath) {
    int keyIndex = path.indexOf(KEY_PARAMETER);
    return keyIndex < 0
        ? requestPath.equals(path)
        : requestPath.regionMatches(0, path, 0, keyIndex)
            && requestPath.endsWith(path.substring(keyIndex + KEY_PARAMETER.length()));
  }
}
