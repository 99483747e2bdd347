package io.lumen.http;

import static io.netty.handler.codec.http.HttpMethod.GET;

import io.lumen.gateway.Quota;
import io.lumen.http.Route.Request;
import io.lumen.metrics.Metric;
import io.lumen.metrics.PrometheusText;
import io.lumen.outage.PrefixCounts;
import io.lumen.outage.SilentQuery;
import io.lumen.protocol.Role;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The counts of silent meters, as JSON and for Prometheus. A failed count fails the request. */
final class SilentCountApi {
  private static final int DEFAULT_METRICS_MAX_AGE_SECONDS = 30;

  /** A line of the metrics is at most this many times as long as a prefix's JSON. */
  private static final int METRICS_SIZE_FACTOR = 4;

  private final Executor worker;

  SilentCountApi(Executor worker) {
    this.worker = worker;
  }

  List<Route> createRoutes() {
    return List.of(
        new Route(GET, "/v1/meters:silentCount", Role.READ, 0, this::getJson),
        new Route(GET, "/metrics/silent", Role.READ, 0, this::getMetrics));
  }

  private CompletableFuture<Response> getJson(Request request) {
    return countSilent(request, 0)
        .thenCompose(
            counts -> {
              int byteCount = RecordJson.estimateBytes(counts);
              return encodeResponse(
                  request,
                  byteCount,
                  () ->
                      Response.encodeJson(byteCount, json -> RecordJson.writeCounts(json, counts)));
            });
  }

  private CompletableFuture<Response> getMetrics(Request request) {
    return countSilent(request, DEFAULT_METRICS_MAX_AGE_SECONDS)
        .thenCompose(
            counts ->
                encodeResponse(
                    request,
                    METRICS_SIZE_FACTOR * RecordJson.estimateBytes(counts),
                    () -> formatMetrics(counts)));
  }

  private static CompletableFuture<PrefixCounts> countSilent(
      Request request, int defaultMaxAgeSeconds) {
    var query = new Query(request.head());
    var silentQuery =
        new SilentQuery(
            query.takeSilenceFilter(),
            query.takeInteger("prefix_length", 0),
            query.takeInteger("max_age", defaultMaxAgeSeconds));
    query.checkAllTaken();
    return request.account().backend.countSilent(silentQuery);
  }

  /** The viewers share the counts, so only the reply needs memory. */
  private CompletableFuture<Response> encodeResponse(
      Request request, int byteCount, Supplier<Response> encoder) {
    return request
        .admission()
        .acquire(request.account().reads, byteCount, Quota.MIXED_SETS)
        .thenApplyAsync(_ -> encoder.get(), worker);
  }

  private static Response formatMetrics(PrefixCounts counts) {
    Map<String, Double> countsByLabel = new LinkedHashMap<>();
    counts
        .getCountsByPrefix()
        .forEach((prefix, count) -> countsByLabel.put(formatLabel(prefix), (double) count));
    countsByLabel.remove("");
    byte[] body =
        PrometheusText.format(
            List.of(
                Metric.createGauge(
                    "lumen_silent_meters",
                    "Silent meters of the whole cluster",
                    (double) counts.sumCounts()),
                new Metric.Labeled(
                    "lumen_silent_meters_by_prefix",
                    "The same for each percent-encoded key prefix that has one",
                    false,
                    "prefix",
                    countsByLabel)));
    return new Response(HttpResponseStatus.OK, PrometheusText.CONTENT_TYPE, body);
  }

  /** A prefix can end within a UTF-8 character, and different prefixes need different labels. */
  private static String formatLabel(byte[] prefix) {
    var label = new StringBuilder();
    for (byte next : prefix) {
      if (next >= ' ' && next <= '~' && next != '%') {
        label.append((char) next);
      } else {
        label.append('%').append(HexFormat.of().withUpperCase().toHexDigits(next));
      }
    }
    return label.toString();
  }
}
