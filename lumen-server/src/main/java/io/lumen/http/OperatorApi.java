package io.lumen.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lumen.gateway.Quota;
import io.lumen.http.Route.Request;
import io.lumen.metrics.Metric;
import io.lumen.metrics.ProcessMetrics;
import io.lumen.metrics.PrometheusText;
import io.lumen.protocol.Role;
import io.lumen.status.ClusterHealth;
import io.lumen.status.JsonWriter;
import io.lumen.status.NodeMetrics;
import io.lumen.status.RingJson;
import io.lumen.status.ScrapeTargets;
import io.lumen.status.StatusHistory;
import io.lumen.status.StatusJson;
import io.lumen.status.StatusSource;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** The endpoints for operators: status, readiness, metrics and the static files. */
final class OperatorApi {
  private static final String SCRIPT_TYPE = "text/javascript; charset=utf-8";
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  /** An estimate of what each node adds to the status, the history or the ring. */
  private static final long RESPONSE_BYTES_PER_NODE = 2 << 10;

  private final StatusSource node;
  private final StatusHistory history;
  private final Executor worker;

  OperatorApi(StatusSource node, StatusHistory history, Executor worker) {
    this.history = history;
    this.node = node;
    this.worker = worker;
  }

  List<Route> createRoutes() {
    return List.of(
        createClusterRoute("/v1/status", this::getStatus),
        new Route(GET, "/health/ready", Role.NONE, 0, request -> completedFuture(getReadiness())),
        new Route(GET, "/health/live", Role.NONE, 0, request -> completedFuture(getLiveness())),
        new Route(
            GET,
            "/metrics",
            Role.READ,
            0,
            request -> reserveResponse(request, 0).thenCompose(_ -> getMetrics())),
        createClusterRoute("/v1/status/history", this::getHistory),
        createClusterRoute("/v1/ring", this::getRing),
        createClusterRoute("/v1/prometheus/targets", this::getScrapeTargets),
        createFileRoute("/", "index.html", "text/html; charset=utf-8"),
        createFileRoute("/status.css", "status.css", "text/css; charset=utf-8"),
        createFileRoute("/status.js", "status.js", SCRIPT_TYPE),
        createFileRoute("/api.js", "api.js", SCRIPT_TYPE),
        createFileRoute("/lookup.js", "lookup.js", SCRIPT_TYPE),
        createFileRoute("/silent.js", "silent.js", SCRIPT_TYPE),
        createFileRoute("/notices.js", "notices.js", SCRIPT_TYPE),
        createFileRoute("/view.js", "view.js", SCRIPT_TYPE),
        createFileRoute("/graphics.js", "graphics.js", SCRIPT_TYPE),
        createFileRoute("/v1/openapi.yaml", "openapi.yaml", "application/yaml"));
  }

  /** Creates a route whose response grows with the number of nodes. */
  private Route createClusterRoute(
      String path, Function<Request, CompletableFuture<Response>> handler) {
    return new Route(
        GET,
        path,
        Role.READ,
        0,
        request ->
            reserveResponse(request, node.getMembership().getView().getNodes().size())
                .thenCompose(_ -> handler.apply(request)));
  }

  /** A request that waits for the worker or a survey can outlive its connection. */
  private static CompletableFuture<Boolean> reserveResponse(Request request, int nodeCount) {
    long byteCount = Math.max(Quota.SMALL_REQUEST_BYTES, nodeCount * RESPONSE_BYTES_PER_NODE);
    return request.admission().acquire(request.account().reads, byteCount, Quota.NO_SET);
  }

  private CompletableFuture<Response> getStatus(Request request) {
    var health = new CompletableFuture<ClusterHealth>();
    node.getClusterMonitor().surveyHealth(health::complete);
    return health.thenApply(result -> Response.createJson(StatusJson.encodeStatus(node, result)));
  }

  private CompletableFuture<Response> getHistory(Request request) {
    var query = new Query(request.head());
    long afterId = query.takeNumber("after", 0);
    query.checkAllTaken();
    return encodeOnWorker(history.captureSamples(afterId));
  }

  private CompletableFuture<Response> getRing(Request request) {
    return encodeOnWorker(new RingJson(node.getDirectory().getRing()));
  }

  /** Prometheus keeps its last list after an error, but would adopt one that lacks the members. */
  private CompletableFuture<Response> getScrapeTargets(Request request) {
    if (node.getDirectory().getRing() == null) {
      return completedFuture(
          Response.createError(
              HttpResponseStatus.SERVICE_UNAVAILABLE, "this node has no ring yet"));
    }
    var targets = new ScrapeTargets(node);
    return CompletableFuture.supplyAsync(() -> Response.createJson(targets.encodeJson()), worker);
  }

  private CompletableFuture<Response> encodeOnWorker(JsonWriter writer) {
    return CompletableFuture.supplyAsync(
        () -> Response.createJson(JsonWriter.encodeObject(writer)), worker);
  }

  /** Needs no token, so it tells nothing but the answer. */
  private Response getReadiness() {
    boolean isReady = node.isReady();
    return Response.createJson(
        isReady ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
        JsonWriter.encodeObject(json -> json.writeBooleanField("ready", isReady)));
  }

  /** Any answer shows that the event loop runs. A restart would not cure the other problems. */
  private static Response getLiveness() {
    return Response.createJson(
        JsonWriter.encodeObject(json -> json.writeBooleanField("live", true)));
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
        request ->
            reserveResponse(request, 0)
                .thenApplyAsync(_ -> readFile(resourceName, contentType), worker));
  }

  private static Response readFile(String resourceName, String contentType) {
    try (InputStream input = requireNonNull(OperatorApi.class.getResourceAsStream(resourceName))) {
      return new Response(HttpResponseStatus.OK, contentType, input.readAllBytes())
          .setHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
