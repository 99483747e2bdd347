package io.lumen.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lumen.gateway.ConnectionRegistry;
import io.lumen.gateway.FakeBackend;
import io.lumen.gateway.GatewayLimits;
import io.lumen.gateway.ManualScheduler;
import io.lumen.gateway.RecordGateway;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;

/**
 * The record endpoints over a {@link FakeBackend} and in-memory channels. Until it is closed, it
 * collects the current thread's uncaught exceptions, each of which would stop a node.
 */
final class HttpFixture implements AutoCloseable {
  static final int MEMORY_BYTES = 4 << 20;

  final List<Throwable> uncaughtExceptions = new ArrayList<>();
  final ConnectionRegistry connections = new ConnectionRegistry();
  final FakeBackend backend = new FakeBackend();
  final ManualScheduler scheduler = new ManualScheduler();
  final RecordGateway gateway =
      new RecordGateway(
          backend,
          scheduler,
          new GatewayLimits(MEMORY_BYTES, MEMORY_BYTES, MEMORY_BYTES, 64 << 20, MEMORY_BYTES / 2));
  boolean isAuthorized = true;
  final List<Route> routes =
      new ArrayList<>(
          new RecordApi(gateway, scheduler::execute, scheduler::execute).createRoutes());

  HttpFixture() {
    Thread.currentThread().setUncaughtExceptionHandler((thread, e) -> uncaughtExceptions.add(e));
  }

  @Override
  public void close() {
    Thread.currentThread().setUncaughtExceptionHandler(null);
  }

  static String encodePost(String operation, String body) {
    return "POST /v1/meters:%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(operation, body.length(), body);
  }

  Client connect() {
    var client = new Client();
    var connection = new HttpConnection(client, scheduler, this::selectRoute, gateway);
    connection.addHandlers();
    connections.addConnection(client, connection::endAfterNextResponse);
    return client;
  }

  private Route selectRoute(HttpRequest head, String path) {
    if (!isAuthorized) {
      throw new HttpException(HttpResponseStatus.UNAUTHORIZED, "the token is revoked");
    }
    HttpMethod method = head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
    return routes.stream()
        .filter(route -> route.method().equals(method) && route.matchesPath(path))
        .findFirst()
        .orElseThrow(() -> new HttpException(HttpResponseStatus.NOT_FOUND, path));
  }

  /** One connection, seen from its client. Text is ISO 8859-1. */
  final class Client extends EmbeddedChannel {
    void send(String input) {
      writeInbound(Unpooled.wrappedBuffer(input.getBytes(ISO_8859_1)));
    }

    /** Completes every request, oldest first, and returns the responses. */
    String receiveAll() {
      do {
        if (!backend.pendingRequests.isEmpty()) {
          backend.pendingRequests.removeFirst().run();
        }
        runPendingTasks();
      } while (scheduler.runTasks() || !backend.pendingRequests.isEmpty());
      var responses = new StringBuilder();
      for (ByteBuf piece = readOutbound(); piece != null; piece = readOutbound()) {
        responses.append(piece.toString(ISO_8859_1));
        piece.release();
      }
      return responses.toString();
    }
  }
}
