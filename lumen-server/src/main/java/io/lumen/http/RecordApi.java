package io.lumen.http;

import static io.lumen.protocol.Limits.MAX_REQUEST_BYTES;
import static io.lumen.protocol.Limits.MAX_VALUE_BYTES;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import io.lumen.audit.ConnectionAudit;
import io.lumen.client.RecordList;
import io.lumen.gateway.Backend;
import io.lumen.gateway.Quota;
import io.lumen.gateway.ReadLimit;
import io.lumen.gateway.RecordGateway;
import io.lumen.http.Route.Request;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.protocol.Role;
import io.lumen.protocol.SilenceFilter;
import io.lumen.protocol.WriterTimes;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.ReadResult;
import io.lumen.status.JsonWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The endpoints under {@code /v1/meters}. */
final class RecordApi {
  private static final String RECORD_PATH_PREFIX = "/v1/meters/";
  private static final AsciiString SEQUENCE_HEADER = AsciiString.of("Lumen-Sequence");
  private static final AsciiString RECEIVED_AT_HEADER = AsciiString.of("Lumen-Received-At");
  private static final AsciiString GENERATION_HEADER = AsciiString.of("Lumen-Generation");
  private static final AsciiString TIME_HEADER = AsciiString.of("Lumen-Time");
  private static final String RESET_SUFFIX = ":reset";
  private static final int DEFAULT_SCAN_COUNT = 1_000;
  private static final long REQUEST_OVERHEAD_BYTES = 1 << 10;

  /** Larger JSON is parsed and written by the worker, so that it does not delay the event loop. */
  private static final int MAX_INLINE_JSON_BYTES = 128 << 10;

  private final RecordGateway gateway;
  private final Executor eventLoop;
  private final Executor worker;

  RecordApi(RecordGateway gateway, Executor eventLoop, Executor worker) {
    this.gateway = gateway;
    this.eventLoop = eventLoop;
    this.worker = worker;
  }

  List<Route> createRoutes() {
    String recordPath = RECORD_PATH_PREFIX + Route.KEY_PARAMETER;
    return List.of(
        new Route(GET, recordPath, Role.READ, 0, this::getRecord),
        new Route(
            PUT,
            recordPath,
            Role.WRITE,
            MAX_VALUE_BYTES,
            List.of(SEQUENCE_HEADER, TIME_HEADER),
            this::putRecord),
        new Route(
            HttpMethod.DELETE,
            recordPath,
            Role.WRITE,
            0,
            List.of(SEQUENCE_HEADER),
            this::deleteRecord),
        new Route(
            POST,
            recordPath + RESET_SUFFIX,
            Role.WRITE,
            0,
            List.of(GENERATION_HEADER),
            this::resetRecord),
        new Route(GET, "/v1/meters:locate", Role.READ, 0, this::locateKey),
        new Route(GET, "/v1/meters:silent", Role.READ, 0, this::scanSilent),
        new Route(POST, "/v1/meters:batchGet", Role.READ, MAX_REQUEST_BYTES, this::getBatch),
        new Route(POST, "/v1/meters:batchPut", Role.WRITE, MAX_REQUEST_BYTES, this::putBatch),
        new Route(GET, "/v1/meters", Role.READ, 0, this::scanRecords));
  }

  /** Logs a request that requires a higher role. */
  static void auditForbiddenWrite(HttpRequest head, ConnectionAudit audit) {
    String path = new QueryStringDecoder(head.uri()).rawPath();
    if (head.method().equals(HttpMethod.DELETE)) {
      audit.logForbidden("delete", decodeKey(path, ""));
    } else if (head.method().equals(POST) && path.endsWith(RESET_SUFFIX)) {
      audit.logForbidden("reset", decodeKey(path, RESET_SUFFIX));
    } else {
      audit.logForbidden("put", null);
    }
  }

  private CompletableFuture<Response> getRecord(Request request) {
    return readRecords(request, new RecordList().addKey(decodeKey(request.path(), "")))
        .thenApply(ReadResult::getRecordsOrThrow)
        .thenApply(
            records -> {
              long sequence = records.getSequence(0);
              KeyVersion version = records.getVersion(0);
              if (sequence == Records.ABSENT) {
                return Response.createError(HttpResponseStatus.NOT_FOUND, "key has no reading")
                    .setHeader(Response.VERSION_HEADER, version);
              }
              long receiveTime = records.getReceiveTime(0);
              ByteBuffer value = RecordJson.sliceValue(records, 0);
              ByteBuf content =
                  ByteBufAllocator.DEFAULT.ioBuffer(value.remaining()).writeBytes(value);
              records.release();
              return new Response(
                      HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_OCTET_STREAM, content)
                  .setHeader(SEQUENCE_HEADER, sequence)
                  .setHeader(RECEIVED_AT_HEADER, receiveTime)
                  .setHeader(Response.VERSION_HEADER, version);
            });
  }

  private CompletableFuture<Response> locateKey(Request request) {
    var query = new Query(request.head());
    byte[] key = requireNonNullElse(query.takeBytes("key"), new byte[0]);
    query.checkAllTaken();
    Limits.checkKeyLength(key.length);
    return reserveResult(request, 1, Quota.MIXED_SETS)
        .thenCompose(_ -> request.account().backend.locate(key))
        .thenApply(
            homes ->
                Response.createJson(
                    JsonWriter.encodeObject(json -> RecordJson.writeHomes(json, homes))));
  }

  private CompletableFuture<Response> putRecord(Request request) {
    KeyVersion version = parseVersion(request);
    byte[] key = decodeKey(request.path(), "");
    long time = parseTime(request);
    ByteSink value = request.body();
    RecordList records =
        RecordList.createPooled(
                1, Records.computeSize(key.length, version.generation(), time, value.getSize()))
            .add(
                ByteBuffer.wrap(key),
                0,
                key.length,
                version.generation(),
                version.sequence(),
                time,
                value.getBuffer(),
                0,
                value.getSize());
    value.release();
    return writeAndRelease(request, records, it -> request.admission().getBackend().writeRecord(it))
        .thenApply(Response::forResult);
  }

  private static long parseTime(Request request) {
    List<String> values = request.head().headers().getAll(TIME_HEADER);
    return values.isEmpty()
        ? WriterTimes.NONE
        : RecordJson.parseTime("header " + TIME_HEADER, String.join(",", values));
  }

  private static KeyVersion parseVersion(Request request) {
    String usage = "send Lumen-Sequence: SEQUENCE or GENERATION:SEQUENCE";
    return KeyVersion.parseWritten(
        "header " + SEQUENCE_HEADER, getRequiredHeader(request, SEQUENCE_HEADER, usage));
  }

  private static String getRequiredHeader(Request request, AsciiString name, String usage) {
    List<String> values = request.head().headers().getAll(name);
    if (values.isEmpty()) {
      throw new IllegalArgumentException("the header %s is required; %s".formatted(name, usage));
    }
    return String.join(",", values);
  }

  private CompletableFuture<Response> deleteRecord(Request request) {
    KeyVersion deletion = parseVersion(request);
    byte[] key = decodeKey(request.path(), "");
    return reserveResult(request, 1, gateway.getBackend().findSetIndex(Partitions.compute(key)))
        .thenCompose(_ -> request.admission().getBackend().deleteKey(key, deletion))
        .thenApply(Response::forResult);
  }

  private CompletableFuture<Response> resetRecord(Request request) {
    String usage =
        "send the time of the reset in Unix milliseconds, and then write with Lumen-Sequence: GENERATION:SEQUENCE";
    long generation =
        RecordJson.parseNonNegative(
            "header " + GENERATION_HEADER, getRequiredHeader(request, GENERATION_HEADER, usage));
    byte[] key = decodeKey(request.path(), RESET_SUFFIX);
    return reserveResult(request, 1, gateway.getBackend().findSetIndex(Partitions.compute(key)))
        .thenCompose(_ -> request.admission().getBackend().resetKey(key, generation))
        .thenApply(Response::forResult);
  }

  private <T> CompletableFuture<T> writeAndRelease(
      Request request, RecordList records, Function<RecordList, CompletableFuture<T>> write) {
    return request
        .admission()
        .acquire(
            request.account().writes,
            RecordGateway.computeWriteBytes(records.size(), records.getByteCount())
                + REQUEST_OVERHEAD_BYTES,
            findSetIndex(records),
            records.size())
        .thenCompose(_ -> write.apply(records))
        .whenComplete((_, _) -> records.release());
  }

  private CompletableFuture<Outcome[]> writeBatch(Request request, RecordList records) {
    for (int index = 0; index < records.size(); index++) {
      try {
        request
            .account()
            .backend
            .checkWritable(records.getGeneration(index), records.getWriterTime(index));
      } catch (IllegalArgumentException e) {
        throw RecordJson.createElementError("records", index, e);
      }
    }
    return request.admission().getBackend().write(records, new Outcome[records.size()]);
  }

  private CompletableFuture<ReadResult> readRecords(Request request, RecordList keys) {
    long cutoffTime = parseCutoffTime(request);
    RecordGateway.Account account = request.account();
    return cutoffTime < 0
        ? readLiveRecords(
            request, keys, account.readLimit.getValueBytes(), request.admission()::getBackend)
        : reserveResult(request, keys.size(), findSetIndex(keys))
            .thenCompose(_ -> account.backend.readCutoff(cutoffTime, keys));
  }

  /** A truncated result is read again, without a limit and without counting it again. */
  private CompletableFuture<ReadResult> readLiveRecords(
      Request request, RecordList keys, int valueLimit, Supplier<Backend> backend) {
    ReadLimit.applyLimit(keys, valueLimit);
    return reserveResult(request, keys.size(), valueLimit, findSetIndex(keys))
        .thenCompose(_ -> backend.get().readEach(keys))
        .thenCompose(
            read -> {
              if (!request.account().readLimit.recordResult(read.records(), valueLimit)) {
                return CompletableFuture.completedFuture(read);
              }
              read.records().release();
              request.account().reads.shrinkTo(0);
              return readLiveRecords(request, keys, ReadLimit.NONE, gateway::getBackend);
            });
  }

  /** Returns -1 without one. A read ignores other parameters, unless they misspell this one. */
  private static long parseCutoffTime(Request request) {
    return request.head().uri().indexOf('?') < 0 ? -1 : new Query(request.head()).takeCutoffTime();
  }

  private int findSetIndex(RecordList records) {
    return gateway.findSetIndex(
        records.size(),
        index -> Records.computePartition(records.getBuffer(), records.getOffset(index)));
  }

  private CompletableFuture<Boolean> reserveResult(Request request, int keyCount, int setIndex) {
    return reserveResult(request, keyCount, ReadLimit.NONE, setIndex);
  }

  /** Base64 makes the response a third larger than the result. */
  private CompletableFuture<Boolean> reserveResult(
      Request request, int keyCount, int valueLimit, int setIndex) {
    long byteCount = gateway.computeResultBytes(keyCount, valueLimit) / 3 * 4;
    return request.admission().acquire(request.account().reads, byteCount, setIndex, keyCount);
  }

  private CompletableFuture<Response> getBatch(Request request) {
    return parseBody(request, RecordJson::parseKeys)
        .thenComposeAsync(keys -> readRecords(request, keys), eventLoop)
        .thenCompose(read -> encodeRecords(request, read.getVersionsOrThrow(), true, json -> {}));
  }

  private CompletableFuture<Response> putBatch(Request request) {
    return parseBody(request, RecordJson::parseRecords)
        .thenComposeAsync(
            records -> writeAndRelease(request, records, batch -> writeBatch(request, batch)),
            eventLoop)
        .thenApply(RecordApi::encodeOutcomes);
  }

  private CompletableFuture<Response> scanRecords(Request request) {
    return scanPage(request, new Query(request.head()), null);
  }

  private CompletableFuture<Response> scanSilent(Request request) {
    var query = new Query(request.head());
    return scanPage(request, query, query.takeSilenceFilter());
  }

  /** Returns a page of records, or with a {@code filter} one of silent keys. */
  private CompletableFuture<Response> scanPage(
      Request request, Query query, @Nullable SilenceFilter filter) {
    long cursor = query.takeNumber("cursor", 0);
    int count = query.takeInteger("count", DEFAULT_SCAN_COUNT);
    PartitionRange partitions = query.takePartitions();
    long cutoffTime = filter == null ? query.takeCutoffTime() : -1;
    byte[] pattern = cutoffTime < 0 ? null : query.takeBytes("match");
    query.checkAllTaken();
    Backend backend = request.account().backend;
    return reserveResult(request, Limits.MAX_REQUEST_RECORDS, Quota.MIXED_SETS)
        .thenCompose(
            _ -> {
              if (cutoffTime >= 0) {
                return backend.scanCutoff(cutoffTime, cursor, partitions, count, pattern);
              }
              return filter == null
                  ? backend.scan(cursor, partitions, count)
                  : backend.scanSilent(cursor, partitions, count, filter);
            })
        .thenCompose(
            page ->
                encodeRecords(
                    request,
                    page.records(),
                    filter == null,
                    json -> json.writeStringField("cursor", Long.toString(page.cursor()))));
  }

  /** Percent-decodes to bytes: ISO 8859-1 maps each byte to one character and back. */
  private static byte[] decodeKey(String rawPath, String suffix) {
    String path = new QueryStringDecoder(rawPath, ISO_8859_1).path();
    return path.substring(RECORD_PATH_PREFIX.length(), path.length() - suffix.length())
        .getBytes(ISO_8859_1);
  }

  private CompletableFuture<RecordList> parseBody(
      Request request, Function<ByteSink, RecordList> parser) {
    return CompletableFuture.supplyAsync(
        () -> {
          request.admission().checkOpen();
          HeapHeadroom.checkAllocation(request.body().getSize());
          RecordList records = parser.apply(request.body());
          request.body().release();
          return records;
        },
        selectExecutor(request.body().getSize()));
  }

  private CompletableFuture<Response> encodeRecords(
      Request request, RecordList records, boolean hasValues, JsonWriter otherFields) {
    int byteCount = RecordJson.estimateBytes(records);
    request.account().reads.shrinkTo((long) records.getBuffer().capacity() + byteCount);
    JsonWriter body =
        json -> {
          otherFields.writeFields(json);
          RecordJson.writeRecords(json, records, hasValues);
          records.release();
        };
    return CompletableFuture.supplyAsync(
        () -> Response.encodeJson(byteCount, body), selectExecutor(byteCount));
  }

  private Executor selectExecutor(int jsonBytes) {
    return jsonBytes <= MAX_INLINE_JSON_BYTES ? Runnable::run : worker;
  }

  private static Response encodeOutcomes(Outcome[] outcomes) {
    JsonWriter body =
        json -> {
          json.writeArrayFieldStart("outcomes");
          for (Outcome outcome : outcomes) {
            json.writeString(outcome.name());
          }
          json.writeEndArray();
        };
    return Response.createJson(JsonWriter.encodeObject(body));
  }
}
