package io.lumen.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.protocol.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Load through {@code batchPut} and {@code batchGet}, each on the next idle connection, as behind a
 * load balancer.
 */
public final class HttpTransport implements Transport {
  // A connection serves one request at a time.
  private static final int CONNECTIONS_PER_NODE = 2;
  private static final int MIN_CONNECTIONS = 128;

  private static final int MAX_RESPONSE_BYTES = 64 << 20;
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Map<HttpResponseStatus, Outcome> FAILURES =
      Map.of(
          HttpResponseStatus.TOO_MANY_REQUESTS, Outcome.OVERLOADED,
          HttpResponseStatus.SERVICE_UNAVAILABLE, Outcome.UNAVAILABLE,
          HttpResponseStatus.REQUEST_TIMEOUT, Outcome.TIMEOUT,
          HttpResponseStatus.GATEWAY_TIMEOUT, Outcome.TIMEOUT);

  private record Response(HttpResponseStatus status, String body) {
    String describe() {
      return "HTTP " + status + ": " + body;
    }
  }

  record PutResponse(List<Outcome> outcomes) {}

  record GetResponse(List<@Nullable StoredRecord> records) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record StoredRecord(
      String key, long generation, long sequence, @JsonProperty("value_base64") String value) {}

  private final String hostHeader;
  private final String authorizationHeader;
  private final ConnectionPool pool;

  /** Connects to the HTTP ports of the nodes with these peer addresses. */
  public HttpTransport(
      List<Address> nodes, Duration timeout, @Nullable GatewayCredentials credentials) {
    this(nodes, MIN_CONNECTIONS, timeout, credentials);
  }

  /** The same, with at least {@code minConnectionCount} connections in all. */
  public HttpTransport(
      List<Address> nodes,
      int minConnectionCount,
      Duration timeout,
      @Nullable GatewayCredentials credentials) {
    // Like a load balancer's name, the same host is named to every node.
    hostHeader = "Host: " + new Address(nodes.getFirst().host(), nodes.getFirst().getHttpPort());
    authorizationHeader =
        credentials == null ? "" : "\r\nAuthorization: Bearer " + credentials.token;
    pool = new ConnectionPool(new HttpCodec(), false, timeout, credentials);
    pool.open(
        IntStream.range(0, Math.max(minConnectionCount, CONNECTIONS_PER_NODE * nodes.size()))
            .mapToObj(index -> nodes.get(index % nodes.size()))
            .map(node -> new InetSocketAddress(node.host(), node.getHttpPort()))
            .toList());
  }

  @Override
  public CompletableFuture<List<Outcome>> write(RecordList records) {
    return postBatch("batchPut", records.size(), encodeBody(records, true), PutResponse.class)
        .thenApply(PutResponse::outcomes);
  }

  @Override
  public CompletableFuture<RecordList> read(RecordList keys) {
    if (keys.size() == 0) {
      return CompletableFuture.completedFuture(new RecordList());
    }
    return postBatch("batchGet", keys.size(), encodeBody(keys, false), GetResponse.class)
        .thenApply(response -> toAnswers(keys, response));
  }

  private <T> CompletableFuture<T> postBatch(
      String method, int recordCount, byte[] body, Class<T> responseType) {
    return pool.send(
            1,
            recordCount,
            body.length,
            _ -> pool.chooseNext(),
            (output, _) -> encodeRequest(method, body, output))
        .thenApply(replies -> decodeResponse(replies.getFirst(), responseType));
  }

  private void encodeRequest(String method, byte[] body, ByteBuf output) {
    String head =
        "POST /v1/meters:"
            + method
            + " HTTP/1.1\r\n"
            + hostHeader
            + authorizationHeader
            + "\r\nContent-Type: application/json\r\nContent-Length: "
            + body.length
            + "\r\n\r\n";
    output.writeBytes(head.getBytes(UTF_8)).writeBytes(body);
  }

  private static byte[] encodeBody(RecordList records, boolean isWrite) {
    var body = new ByteArrayOutputStream(2 * records.getByteCount());
    try (JsonGenerator json = MAPPER.createGenerator(body)) {
      json.writeStartObject();
      json.writeArrayFieldStart(isWrite ? "records" : "keys");
      for (int index = 0; index < records.size(); index++) {
        json.writeStartObject();
        json.writeStringField("key", new String(records.getKey(index), UTF_8));
        if (isWrite) {
          if (records.getGeneration(index) != 0) {
            json.writeNumberField("generation", records.getGeneration(index));
          }
          json.writeNumberField("sequence", records.getSequence(index));
          json.writeBinaryField("value_base64", records.getValue(index));
        }
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return body.toByteArray();
  }

  private static <T> T decodeResponse(Object reply, Class<T> responseType) {
    if (!(reply instanceof Response response)) {
      throw new LumenException((Outcome) reply);
    }
    Outcome failure = FAILURES.get(response.status());
    if (failure != null) {
      throw new LumenException(failure);
    }
    if (!response.status().equals(HttpResponseStatus.OK)) {
      throw new IllegalStateException("The response names no outcome: " + response.describe());
    }
    try {
      return MAPPER.readValue(response.body(), responseType);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static RecordList toAnswers(RecordList keys, GetResponse response) {
    var answers = new RecordList();
    for (int index = 0; index < keys.size(); index++) {
      StoredRecord stored = response.records().get(index);
      if (stored == null) {
        answers.addKey(keys.getKey(index));
      } else {
        byte[] value = Base64.getDecoder().decode(stored.value());
        answers.add(stored.key().getBytes(UTF_8), stored.generation(), stored.sequence(), value);
      }
    }
    return answers;
  }

  @Override
  public void addErrorCauses(ErrorCauses causes) {
    causes.addCauses(pool.errorCauses);
  }

  @Override
  public void close() {
    pool.close();
  }

  private final class HttpCodec implements ConnectionPool.Protocol {
    @Override
    public void addDecoders(ChannelPipeline pipeline) {
      pipeline.addLast(
          new HttpResponseDecoder(),
          new HttpObjectAggregator(MAX_RESPONSE_BYTES),
          new MessageToMessageDecoder<FullHttpResponse>() {
            @Override
            protected void decode(
                ChannelHandlerContext context, FullHttpResponse response, List<Object> replies) {
              replies.add(
                  response.decoderResult().isSuccess()
                      ? new Response(response.status(), response.content().toString(UTF_8))
                      : Outcome.TIMEOUT);
            }
          });
    }

    @Override
    public void encodeHandshake(String token, ByteBuf output) {
      // An empty read tests the token.
      encodeRequest("batchGet", encodeBody(new RecordList(), false), output);
    }

    @Override
    public @Nullable String checkHandshake(Object reply) {
      var response = (Response) reply;
      return response.status().equals(HttpResponseStatus.UNAUTHORIZED) ? response.describe() : null;
    }
  }
}
