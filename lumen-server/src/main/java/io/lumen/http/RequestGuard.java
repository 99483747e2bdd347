package io.lumen.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.access.AccessControl;
import io.lumen.access.Authentication;
import io.lumen.audit.ConnectionAudit;
import io.lumen.protocol.Role;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Decides from its headers whether a request of one connection may use a route. */
final class RequestGuard {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile(
          "(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d{1,5})?", Pattern.CASE_INSENSITIVE);

  private static final String BEARER_PREFIX = "Bearer ";

  private final AccessControl access;
  private final Channel channel;

  RequestGuard(AccessControl access, Channel channel) {
    this.channel = channel;
    this.access = access;
  }

  /** Throws {@link HttpException} unless the request is allowed. */
  void checkRequest(HttpRequest head, Role requiredRole) {
    if (access.isOpen()) {
      checkOrigin(head);
    } else if (requiredRole != Role.NONE) {
      Role role = authenticateRequest(head);
      if (!role.includes(requiredRole)) {
        RecordApi.auditForbiddenWrite(head, ConnectionAudit.forChannel(channel));
        throw new HttpException(
            HttpResponseStatus.FORBIDDEN,
            "this request requires role %s, but the token has role %s"
                .formatted(requiredRole, role));
      }
    }
  }

  /** A browser never adds a bearer token by itself, so a foreign page cannot pass this check. */
  private Role authenticateRequest(HttpRequest head) {
    String header = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    boolean hasToken = header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
    if (!hasToken) {
      ConnectionAudit.forChannel(channel).logMissingToken();
      throw createUnauthorized("this node requires the header Authorization: Bearer TOKEN");
    }
    String token = decodeToken(header.substring(BEARER_PREFIX.length())).strip();
    Authentication result = access.authenticateToken(channel, null, token);
    if (result.role() == Role.NONE) {
      throw createUnauthorized(result.failureMessage());
    }
    return result.role();
  }

  private static HttpException createUnauthorized(String message) {
    return new HttpException(
        Response.createError(HttpResponseStatus.UNAUTHORIZED, message)
            .setHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer"));
  }

  /** Netty decodes a header as Latin-1. Some clients send that encoding, and others UTF-8. */
  private static String decodeToken(String latin1Text) {
    byte[] bytes = latin1Text.getBytes(ISO_8859_1);
    var utf8Text = new String(bytes, UTF_8);
    return Arrays.equals(utf8Text.getBytes(UTF_8), bytes) ? utf8Text : latin1Text;
  }

  /** Without credentials, the only untrusted local client is a web page in a browser. */
  private static void checkOrigin(HttpRequest head) {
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
