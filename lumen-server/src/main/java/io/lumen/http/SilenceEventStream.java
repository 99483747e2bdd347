package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.outage.SharedWatches;
import io.lumen.outage.SilenceEvents;
import io.lumen.ring.PartitionRange;
import io.lumen.status.JsonWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpRequest;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;

/** The events of a watch, as server-sent events. A comment ends each round, and shows liveness. */
final class SilenceEventStream implements StreamedBody, SilenceEvents.Listener {
  static final String CONTENT_TYPE = "text/event-stream";

  private final HttpRequest request;
  private final SharedWatches.Viewer viewer;

  /** Replaced after each chunk, so that a stream does not keep its largest one. */
  private ByteArrayOutputStream output = new ByteArrayOutputStream();

  SilenceEventStream(HttpRequest request, SharedWatches.Viewer viewer) {
    this.request = request;
    this.viewer = viewer;
  }

  @Override
  public HttpRequest getRequest() {
    return request;
  }

  @Override
  public CompletableFuture<Chunk> takeChunk() {
    return viewer
        .runStep(this)
        .handle(
            (isRoundEnded, failure) -> {
              if (failure != null) {
                writeEvent(
                    "error",
                    json ->
                        json.writeStringField(
                            "error", LumenException.unwrap(failure).getMessage()));
              } else if (isRoundEnded || output.size() == 0) {
                output.writeBytes(":\n\n".getBytes(UTF_8));
              }
              // The plan counts unsent replies outside the heap.
              ByteBuf content = ByteBufAllocator.DEFAULT.ioBuffer(output.size());
              var chunk = new Chunk(content.writeBytes(output.toByteArray()), failure != null);
              output = new ByteArrayOutputStream();
              return chunk;
            });
  }

  @Override
  public void close() {
    viewer.close();
  }

  @Override
  public void onSilent(RecordList versions, int index) {
    writeEvent("silent", json -> RecordJson.writeVersionFields(json, versions, index));
  }

  @Override
  public void onReturned(RecordList versions, int index) {
    writeEvent("returned", json -> RecordJson.writeVersionFields(json, versions, index));
  }

  @Override
  public void onRemoved(RecordList versions, int index) {
    writeEvent("removed", json -> RecordJson.writeKey(json, versions.getKey(index)));
  }

  @Override
  public void onUnknown(PartitionRange partitions) {
    writeEvent(
        "unknown",
        json -> {
          json.writeNumberField("first_partition", partitions.first());
          json.writeNumberField("last_partition", partitions.last());
        });
  }

  /** JSON escapes a key's line ends, which would otherwise end the event. */
  private void writeEvent(String name, JsonWriter fields) {
    output.writeBytes(("event: " + name + "\ndata: ").getBytes(UTF_8));
    output.writeBytes(
        JsonWriter.encodeObject(
            json -> {
              json.writeStringField("event", name);
              fields.writeFields(json);
            }));
    output.writeBytes("\n\n".getBytes(UTF_8));
  }
}
