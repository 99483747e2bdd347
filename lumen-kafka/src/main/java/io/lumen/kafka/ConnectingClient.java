package io.lumen.kafka;

import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.connect.errors.ConnectException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client that connects in the background, so that a task that starts during an outage retries
 * instead of failing for good. Not thread-safe.
 */
final class ConnectingClient implements SinkClient, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectingClient.class);

  private final ClientOptions options;
  private CompletableFuture<LumenClient> connection;

  ConnectingClient(ClientOptions options) {
    this.options = options;
    connection = connectAsync(options);
  }

  @Override
  public boolean pollConnection() {
    try {
      return connection.getNow(null) != null;
    } catch (CompletionException e) {
      Throwable cause = LumenException.unwrap(e);
      String message =
          "Cannot connect to Lumen: %s. %s=%s must be peer ports; %s is %s"
              .formatted(
                  cause.getMessage(),
                  SinkConfig.SEEDS,
                  options.seeds(),
                  SinkConfig.CREDENTIALS_DIRECTORY,
                  options.credentials() == null ? "not set, so TLS is off" : "set");
      if (!(cause instanceof LumenException)) {
        throw new ConnectException(message, cause);
      }
      LOG.warn("{}. Retrying.", message);
      connection = connectAsync(options);
      return false;
    }
  }

  @Override
  public long getClusterId() {
    return connection.join().getClusterId();
  }

  @Override
  public long getUnixMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public int[] getReplicaSetIndexes() {
    return connection.join().getReplicaSetIndexes();
  }

  @Override
  public CompletableFuture<List<Outcome>> writeRecords(RecordList records) {
    return connection.join().putAllAsync(records);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A failed attempt leaves nothing to close.
  public void close() {
    connection.thenAccept(LumenClient::close);
  }

  private static CompletableFuture<LumenClient> connectAsync(ClientOptions options) {
    return CompletableFuture.supplyAsync(
        () -> LumenClient.connect(options), task -> new Thread(task, "lumen-sink-connect").start());
  }
}
