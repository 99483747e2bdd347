package io.lumen.bench;

import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Load through the Java client. */
public final class ClientTransport implements Transport {
  private final LumenClient client;

  /** Connects to the cluster. */
  public ClientTransport(ClientOptions options) {
    client = LumenClient.connect(options);
  }

  /** Connects a client that never blocks, so that load continues while a fault delays answers. */
  public static ClientTransport connectNonBlocking(ClientOptions options) {
    return new ClientTransport(
        options.withBackpressure(LoadWorker.MAX_PENDING_BYTES, Duration.ZERO));
  }

  @Override
  public CompletableFuture<List<Outcome>> write(RecordList records) {
    return client.putAllAsync(records);
  }

  @Override
  public CompletableFuture<RecordList> read(RecordList keys) {
    return client.getAllAsync(keys);
  }

  @Override
  public void addErrorCauses(ErrorCauses causes) {
    client.countFailures().forEach(causes::addFailures);
  }

  @Override
  public void close() {
    client.close();
  }
}
