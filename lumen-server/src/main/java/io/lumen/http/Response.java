package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenException;
import io.lumen.gateway.WriteResult;
import io.lumen.network.NettyScheduler;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.routing.LifeCycleException;
import io.lumen.status.JsonWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** One HTTP response, and the mapping from outcomes and failures to status codes. */
final class Response {
  static final AsciiString VERSION_HEADER = AsciiString.of("Lumen-Version");

  private static final int MAX_MESSAGE_CHARS = 400;
  private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.of("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.of("nosniff");

  private static final byte[] SAVED_BODY = "{\"outcome\":\"SAVED\"}".getBytes(UTF_8);

  private final FullHttpResponse message;
  private @Nullable StreamedBody streamedBody;

  Response(HttpResponseStatus status, CharSequence contentType, byte[] body) {
    this(status, contentType, Unpooled.wrappedBuffer(body));
  }

  /** Takes ownership of {@code content}, which the write of the response releases. */
  Response(HttpResponseStatus status, CharSequence contentType, ByteBuf content) {
    message = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, content);
    message
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, contentType)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes())
        .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .add(CONTENT_TYPE_OPTIONS, NO_SNIFF);
  }

  /** Encodes a large body straight into pooled direct memory, from which the kernel takes it. */
  static Response encodeJson(int expectedBytes, JsonWriter body) {
    ByteBuf content = ByteBufAllocator.DEFAULT.ioBuffer(expectedBytes);
    JsonWriter.writeObject(new ByteBufOutputStream(content), body);
    return new Response(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, content);
  }

  /** The end of the connection delimits the body. */
  static Response createStream(CharSequence contentType, StreamedBody body) {
    var response = new Response(HttpResponseStatus.OK, contentType, Unpooled.EMPTY_BUFFER);
    response.message.headers().remove(HttpHeaderNames.CONTENT_LENGTH);
    response.message.headers().set("X-Accel-Buffering", "no"); // nginx would await a full buffer.
    response.streamedBody = body;
    return response;
  }

  @Nullable StreamedBody getStreamedBody() {
    return streamedBody;
  }

  static Response createJson(byte[] body) {
    return createJson(HttpResponseStatus.OK, body);
  }

  static Response createJson(HttpResponseStatus status, byte[] body) {
    return new Response(status, HttpHeaderValues.APPLICATION_JSON, body);
  }

  /** Messages may quote the request, so they are truncated. */
  static Response createError(HttpResponseStatus status, String message) {
    String text =
        message.length() > MAX_MESSAGE_CHARS
            ? message.substring(0, MAX_MESSAGE_CHARS) + "..."
            : message;
    return createJson(
        status, JsonWriter.encodeObject(json -> json.writeStringField("error", text)));
  }

  static Response forResult(WriteResult result) {
    return result.outcome() == Outcome.SAVED
        ? createJson(SAVED_BODY)
        : forResult(result, result.formatError());
  }

  private static Response forResult(WriteResult result, String message) {
    Outcome outcome = result.outcome();
    KeyVersion storedVersion = result.storedVersion();
    HttpResponseStatus status =
        switch (outcome) {
          case SAVED, SUPERSEDED -> HttpResponseStatus.OK;
          case CONFLICT, STALE_GENERATION -> HttpResponseStatus.CONFLICT;
          case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
          case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
          case TIMEOUT -> HttpResponseStatus.GATEWAY_TIMEOUT;
        };
    JsonWriter body =
        json -> {
          json.writeStringField("outcome", outcome.name());
          if (!outcome.isAcknowledged()) {
            json.writeStringField("error", message);
          }
        };
    Response response = createJson(status, JsonWriter.encodeObject(body));
    return storedVersion == null ? response : response.setHeader(VERSION_HEADER, storedVersion);
  }

  /** An exception that is neither a refusal nor invalid input is an invariant violation. */
  static Response forFailure(Throwable failure) {
    Throwable cause = LumenException.unwrap(failure);
    String message = String.valueOf(cause.getMessage());
    return switch (cause) {
      case HttpException refusal -> refusal.getResponse();
      case LumenException failed -> forResult(new WriteResult(failed.getOutcome(), null), message);
      case LifeCycleException _ -> createError(HttpResponseStatus.CONFLICT, message);
      case IllegalArgumentException _ -> createError(HttpResponseStatus.BAD_REQUEST, message);
      default -> {
        NettyScheduler.reportUncaught(cause);
        yield createError(HttpResponseStatus.INTERNAL_SERVER_ERROR, "see the node's log");
      }
    };
  }

  Response setHeader(CharSequence name, Object value) {
    message.headers().set(name, value);
    return this;
  }

  HttpResponseStatus getStatus() {
    return message.status();
  }

  FullHttpResponse getMessage() {
    return message;
  }
}
