package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Pipelines requests on one HTTP connection, which serves them one at a time. */
final class HttpClient implements PortConnection {
  private static final Pattern OUTCOME = Pattern.compile("\"outcomes?\":\\[?\"(\\w+)\"");

  /** The node parses a much larger JSON body on a real thread. */
  private static final int MAX_JSON_VALUE_BYTES = 8 << 10;

  private final SimulatedCluster cluster;
  private final Gateway gateway;
  private final RandomGenerator random;
  private final PortChannel channel;
  private final EmbeddedChannel decoder =
      new EmbeddedChannel(
          new HttpResponseDecoder(), new HttpObjectAggregator(Limits.MAX_REQUEST_BYTES));
  private final ArrayDeque<Consumer<FullHttpResponse>> handlers = new ArrayDeque<>();

  HttpClient(SimulatedCluster cluster, Gateway gateway, RandomGenerator random) {
    this.cluster = cluster;
    this.gateway = gateway;
    this.random = random;
    channel = new PortChannel(gateway.thread(), random, this::receiveResponses);
  }

  @Override
  public PortChannel getChannel() {
    return channel;
  }

  @Override
  public boolean isIdle() {
    return handlers.isEmpty();
  }

  @Override
  public void sendWrite(Version version) {
    CheckedRequests.Write write =
        cluster.getRequests().beginWrite(gateway, this, List.of(version.toRow()));
    sendRequest(
        encodeWrite(version),
        response -> {
          cluster.incrementCounter("HTTP writes");
          write.finish(List.of(Objects.requireNonNull(findOutcome(response), "outcome")));
        });
  }

  private String encodeWrite(Version version) {
    KeyVersion written = version.keyVersion;
    String path = encodePath(version.meter);
    String headers =
        "Lumen-Sequence: %d:%d\r\n".formatted(written.generation(), written.sequence());
    if (written.isDeleted()) {
      return encodeRequest("DELETE " + path, headers, "");
    } else if (!written.hasReading()) {
      return encodeRequest(
          "POST " + path + ":reset", "Lumen-Generation: " + written.generation() + "\r\n", "");
    } else if (version.value.length <= MAX_JSON_VALUE_BYTES && random.nextBoolean()) {
      return encodeRequest("POST /v1/meters:batchPut", "", encodeJson(version));
    }
    String time = version.hasWriterTime ? "Lumen-Time: " + version.foreignReceiveTime + "\r\n" : "";
    return encodeRequest("PUT " + path, headers + time, new String(version.value, ISO_8859_1));
  }

  private static String encodeJson(Version version) {
    return """
        {"records":[{"key_base64":"%s","generation":"%d","sequence":"%d",%s"value_base64":"%s"}]}"""
        .formatted(
            Base64.getEncoder().encodeToString(version.meter.key),
            version.keyVersion.generation(),
            version.keyVersion.sequence(),
            version.hasWriterTime ? "\"time\":%d,".formatted(version.foreignReceiveTime) : "",
            Base64.getEncoder().encodeToString(version.value));
  }

  @Override
  public void sendRead(Meter meter) {
    CheckedRequests.KeyRead read = cluster.getRequests().beginRead(gateway, this, meter);
    sendRequest(
        encodeRequest("GET " + encodePath(meter), "", ""),
        response -> {
          cluster.incrementCounter("HTTP reads");
          String text = response.headers().get("Lumen-Version");
          if (text == null) {
            read.fail(requireNonNull(findOutcome(response)));
            return;
          }
          KeyVersion version = KeyVersion.parseText("Lumen-Version", text);
          boolean hasValue = response.status().equals(HttpResponseStatus.OK);
          read.finish(
              it -> it.equals(version) && it.hasReading() == hasValue,
              hasValue ? ByteBufUtil.getBytes(response.content()) : null);
        });
  }

  private static @Nullable Outcome findOutcome(FullHttpResponse response) {
    Matcher matcher = OUTCOME.matcher(response.content().toString(ISO_8859_1));
    return matcher.find() ? Outcome.valueOf(matcher.group(1)) : null;
  }

  private static String encodePath(Meter meter) {
    return "/v1/meters/" + HexFormat.of().withPrefix("%").formatHex(meter.key);
  }

  private static String encodeRequest(String target, String headers, String body) {
    return "%s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(target, headers, body.length(), body);
  }

  private void sendRequest(String request, Consumer<FullHttpResponse> handler) {
    handlers.add(handler);
    channel.sendBytes(request.getBytes(ISO_8859_1));
  }

  private void receiveResponses(ByteBuf output) {
    decoder.writeInbound(output);
    for (FullHttpResponse response = decoder.readInbound();
        response != null;
        response = decoder.readInbound()) {
      handlers.remove().accept(response);
      response.release();
    }
  }
}
