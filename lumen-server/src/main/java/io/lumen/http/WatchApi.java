package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lumen.client.ChangePage;
import io.lumen.client.LumenException;
import io.lumen.client.RecoveredException;
import io.lumen.feed.FeedFilter;
import io.lumen.gateway.Quota;
import io.lumen.gateway.RecordGateway;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Role;
import io.lumen.protocol.SilenceFilter;
import io.lumen.status.JsonWriter;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The endpoints of the change feed and of silence events. */
final class WatchApi {
  private static final int DEFAULT_COUNT = 1_000;

  private final RecordGateway gateway;
  private final Executor worker;

  WatchApi(RecordGateway gateway, Executor worker) {
    this.gateway = gateway;
    this.worker = worker;
  }

  /** A cursor is in the body, because that of a large cluster exceeds a request line. */
  List<Route> createRoutes() {
    return List.of(
        new Route(HttpMethod.GET, "/v1/meters:watchSilent", Role.READ, 0, WatchApi::watchSilent),
        new Route(
            HttpMethod.POST,
            "/v1/meters:changes",
            Role.READ,
            Limits.MAX_VALUE_BYTES,
            this::readChanges));
  }

  private static CompletableFuture<Response> watchSilent(Route.Request request) {
    var query = new Query(request.head());
    SilenceFilter filter = query.takeSilenceFilter();
    query.checkAllTaken();
    return CompletableFuture.completedFuture(
        Response.createStream(
            SilenceEventStream.CONTENT_TYPE,
            new SilenceEventStream(request.head(), request.account().backend.watchSilent(filter))));
  }

  private CompletableFuture<Response> readChanges(Route.Request request) {
    var query = new Query(request.head());
    int count = query.takeInteger("count", DEFAULT_COUNT);
    var filter = FeedFilter.create(query.takePartitions(), query.takeBytes("match"));
    query.checkAllTaken();
    String cursor = UTF_8.decode(request.body().toBuffer()).toString().strip();
    return request
        .admission()
        .acquire(
            request.account().reads,
            gateway.computeResultBytes(Limits.MAX_REQUEST_RECORDS),
            Quota.MIXED_SETS)
        .thenCompose(_ -> request.account().backend.readChanges(cursor, filter, count))
        .thenApplyAsync(
            page ->
                Response.encodeJson(
                    RecordJson.estimateBytes(page.records()), json -> writePage(json, page)),
            worker)
        .exceptionallyCompose(WatchApi::reportRecovery);
  }

  private static void writePage(JsonGenerator json, ChangePage page) throws IOException {
    json.writeStringField("cursor", page.cursor());
    json.writeBooleanField("round_ended", page.isRoundEnded());
    RecordJson.writeChanges(json, page.records());
    page.records().release();
  }

  private static CompletableFuture<Response> reportRecovery(Throwable failure) {
    if (!(LumenException.unwrap(failure) instanceof RecoveredException recovered)) {
      return CompletableFuture.failedFuture(failure);
    }
    JsonWriter body =
        json -> {
          json.writeStringField("error", recovered.getMessage());
          json.writeStringField("cursor", recovered.getCursor());
        };
    return CompletableFuture.completedFuture(
        Response.createJson(HttpResponseStatus.GONE, JsonWriter.encodeObject(body)));
  }
}
