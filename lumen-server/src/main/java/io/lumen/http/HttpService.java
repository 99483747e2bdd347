package io.lumen.http;

import io.lumen.access.AccessControl;
import io.lumen.gateway.ConnectionRegistry;
import io.lumen.gateway.RecordGateway;
import io.lumen.network.Scheduler;
import io.lumen.status.StatusHistory;
import io.lumen.status.StatusSource;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's HTTP port; docs/clients/http.md describes it. It runs on the node's event loop, apart
 * from one worker thread, which formats metrics and converts large JSON bodies.
 */
public final class HttpService {
  private final RecordGateway gateway;
  private final StatusSource node;
  private final Scheduler scheduler;
  private final Executor worker;
  private final AccessControl access;
  private final StatusHistory history;
  private final ConnectionRegistry connections = new ConnectionRegistry();
  private @Nullable List<Route> routes;

  /**
   * Call it on the node's event loop. The request of each task of {@code worker} is charged to a
   * quota until it has ended, which bounds the queue.
   */
  public HttpService(
      RecordGateway gateway,
      StatusSource node,
      Scheduler scheduler,
      Executor worker,
      AccessControl access) {
    this.worker = worker;
    this.access = access;
    history = new StatusHistory(node, scheduler);
    this.gateway = gateway;
    this.node = node;
    this.scheduler = scheduler;
  }

  /** Makes an accepted channel serve HTTP. */
  public void initializeChannel(Channel channel) {
    var guard = new RequestGuard(access, channel);
    var connection =
        new HttpConnection(
            channel, scheduler, (head, path) -> selectRoute(head, path, guard), gateway);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    connection.addHandlers();
    connections.addConnection(channel, connection::endAfterNextResponse);
  }

  /** See {@link ConnectionRegistry#endConnections}. */
  public CompletableFuture<Boolean> endConnections() {
    return connections.endConnections();
  }

  /** Creates the routes at the first request, so that an unused port loads no HTTP classes. */
  private List<Route> getRoutes() {
    if (routes == null) {
      routes =
          Stream.of(
                  new RecordApi(gateway, scheduler::execute, worker).createRoutes(),
                  new SilentCountApi(worker).createRoutes(),
                  new WatchApi(gateway, worker).createRoutes(),
                  new OperatorApi(node, history, worker).createRoutes())
              .flatMap(List::stream)
              .toList();
    }
    return routes;
  }

  private Route selectRoute(HttpRequest head, String path, RequestGuard guard) {
    HttpMethod method = head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
    List<Route> otherMethods = new ArrayList<>();
    for (Route route : getRoutes()) {
      if (route.matchesPath(path)) {
        if (route.method().equals(method)) {
          guard.checkRequest(head, route.requiredRole());
          return route;
        }
        otherMethods.add(route);
      }
    }
    if (otherMethods.isEmpty()) {
      throw new HttpException(
          HttpResponseStatus.NOT_FOUND, "unknown path " + path + "; see /v1/openapi.yaml");
    }
    String allowed =
        otherMethods.stream().map(route -> route.method().name()).collect(Collectors.joining(", "));
    String message = "method must be one of %s, but is %s".formatted(allowed, method);
    throw new HttpException(
        Response.createError(HttpResponseStatus.METHOD_NOT_ALLOWED, message)
            .setHeader(HttpHeaderNames.ALLOW, allowed));
  }
}
