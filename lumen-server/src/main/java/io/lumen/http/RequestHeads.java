package io.lumen.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The rules of HTTP that hold for the head of every request. */
final class RequestHeads {
  private static final Pattern ABSOLUTE_TARGET =
      Pattern.compile("https?://([^/?]*)/?(.*)", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private static final List<AsciiString> PRECONDITION_HEADERS =
      List.of(
          HttpHeaderNames.IF_MATCH,
          HttpHeaderNames.IF_NONE_MATCH,
          HttpHeaderNames.IF_UNMODIFIED_SINCE);

  private RequestHeads() {}

  /** Throws {@link HttpException} if the target has a '#', at which Netty would truncate a key. */
  static void checkNoFragment(HttpRequest head) {
    if (head.uri().indexOf('#') >= 0) {
      throw new HttpException(
          HttpResponseStatus.BAD_REQUEST,
          "the request target must not contain '#'; encode it as %23");
    }
  }

  /** Throws {@link HttpException} if a request that can write has a precondition. */
  static void checkNoPrecondition(HttpRequest head) {
    if (head.method().equals(HttpMethod.GET) || head.method().equals(HttpMethod.HEAD)) {
      return;
    }
    for (AsciiString name : PRECONDITION_HEADERS) {
      if (head.headers().contains(name)) {
        // Status 412 would claim that the condition was evaluated, and is false.
        throw new HttpException(
            HttpResponseStatus.BAD_REQUEST,
            "header %s is not supported; only sequences order the writes of a key".formatted(name));
      }
    }
  }

  /** Splits a target such as {@code http://host/path} into the Host header and the path. */
  static void convertToOriginForm(HttpRequest head) {
    Matcher target = ABSOLUTE_TARGET.matcher(head.uri());
    if (target.matches()) {
      head.headers().set(HttpHeaderNames.HOST, target.group(1));
      head.setUri("/" + target.group(2));
    }
  }

  /** Throws {@link HttpException} if the body is a fragment or is compressed. */
  static void checkBodyEncoding(HttpRequest head) {
    if (head.headers().contains(HttpHeaderNames.CONTENT_RANGE)) {
      throw new HttpException(
          HttpResponseStatus.BAD_REQUEST, "Content-Range is not supported; send the whole value");
    }
    checkHeader(
        head,
        HttpHeaderNames.CONTENT_ENCODING,
        HttpHeaderValues.IDENTITY,
        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE);
    checkHeader(
        head,
        HttpHeaderNames.TRANSFER_ENCODING,
        HttpHeaderValues.CHUNKED,
        HttpResponseStatus.NOT_IMPLEMENTED);
  }

  /** Throws {@link HttpException} for a trailer that would have had an effect as a header. */
  static void checkTrailers(HttpHeaders trailers) {
    for (Map.Entry<String, String> trailer : trailers) {
      if (Route.isLumenHeader(trailer.getKey())) {
        throw new HttpException(
            HttpResponseStatus.BAD_REQUEST,
            "%s must be a header, but is a trailer".formatted(trailer.getKey()));
      }
    }
  }

  private static void checkHeader(
      HttpRequest head, AsciiString name, AsciiString supportedValue, HttpResponseStatus status) {
    for (String value : head.headers().getAll(name)) {
      if (!value.isEmpty() && !supportedValue.contentEqualsIgnoreCase(value)) {
        throw new HttpException(
            status,
            "header %s must be absent or %s, but is %s".formatted(name, supportedValue, value));
      }
    }
  }
}
