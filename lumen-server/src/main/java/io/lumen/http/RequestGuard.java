package io.lumen.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.regex.Pattern;

/** Decides from a request's headers whether it may use a route. */
final class RequestGuard {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile(
          "(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d{1,5})?", Pattern.CASE_INSENSITIVE);

  /** Throws {@link HttpException} unless the request is allowed. */
  void checkRequest(HttpRequest head) {
    String host = head.headers().get(HttpHeaderNames.HOST);
    String origin = head.headers().get(HttpHeaderNames.ORIGIN);
    // A browser names the page's origin in every request that can write.
    if (origin != null && !origin.equals("http://" + host) && !origin.equals("https://" + host)) {
      throw new HttpException(
          HttpResponseStatus.FORBIDDEN, "cross-origin requests are refused: Origin=" + origin);
    }
    // After DNS rebinding a page has this node's origin, but still sends its own host name.
    if (host != null && !LOOPBACK_HOST.matcher(host).matches()) {
      throw new HttpException(
          HttpResponseStatus.FORBIDDEN,
          "without credentials, Host must be localhost or a loopback address, but is " + host);
    }
  }
}
