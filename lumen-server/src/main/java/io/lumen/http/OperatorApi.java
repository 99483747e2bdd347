package io.lumen.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lumen.http.Route.Request;
import io.lumen.metrics.Metric;
import io.lumen.metrics.ProcessMetrics;
import io.lumen.metrics.PrometheusText;
import io.lumen.protocol.Role;
import io.lumen.status.JsonWriter;
import io.lumen.status.NodeMetrics;
import io.lumen.status.StatusJson;
import io.lumen.status.StatusSource;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The endpoints for operators: status, readiness, metrics and the static files. */
final class OperatorApi {
  private final StatusSource node;
  private final Executor worker;

  OperatorApi(StatusSource node, Executor worker) {
    this.node = node;
    this.worker = worker;
  }

  List<Route> createRoutes() {
    return List.of(
        new Route(GET, "/v1/status", Role.READ, 0, this::getStatus),
        new Route(GET, "/health/ready", Role.NONE, 0, request -> completedFuture(getReadiness())),
        new Route(GET, "/metrics", Role.READ, 0, request -> getMetrics()),
        createFileRoute("/v1/openapi.yaml", "openapi.yaml", "application/yaml"));
  }

  private CompletableFuture<Response> getStatus(Request request) {
    byte[] body = StatusJson.encode(node);
    request.account().reserve(body.length);
    return completedFuture(Response.createJson(body));
  }

  /** Needs no token, so it tells nothing but the answer. */
  private Response getReadiness() {
    boolean isReady = node.isVoting();
    return Response.createJson(
        isReady ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
        JsonWriter.encodeObject(json -> json.writeBooleanField("ready", isReady)));
  }

  private CompletableFuture<Response> getMetrics() {
    List<Metric> metrics = new ArrayList<>(NodeMetrics.collect(node));
    return CompletableFuture.supplyAsync(
        () -> {
          metrics.addAll(ProcessMetrics.collect());
          byte[] body = PrometheusText.format(metrics);
          return new Response(HttpResponseStatus.OK, PrometheusText.CONTENT_TYPE, body);
        },
        worker);
  }

  private Route createFileRoute(String path, String resourceName, String contentType) {
    return new Route(
        GET,
        path,
        Role.NONE,
        0,
        request -> CompletableFuture.supplyAsync(() -> readFile(resourceName, contentType), worker));
  }

  private static Response readFile(String resourceName, String contentType) {
    try (InputStream input = requireNonNull(OperatorApi.class.getResourceAsStream(resourceName))) {
      return new Response(HttpResponseStatus.OK, contentType, input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
