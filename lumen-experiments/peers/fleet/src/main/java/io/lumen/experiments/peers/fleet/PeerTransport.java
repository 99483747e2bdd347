package io.lumen.experiments.peers.fleet;

import io.lumen.bench.Transport;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Adapts a peer to the load generator of {@code lumen bench}. Each call has one record. Every
 * failure is a {@code TIMEOUT}, the outcome that promises nothing about what was stored.
 */
abstract class PeerTransport implements Transport {
  /** The default of Lumen's client. */
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Set<Class<?>> loggedFailureTypes = ConcurrentHashMap.newKeySet();

  abstract void sendRequest(Request request);

  @Override
  public CompletableFuture<List<Outcome>> write(RecordList records) {
    byte[] value = records.getValue(0);
    ByteBuffer payload = ByteBuffer.allocate(Long.BYTES + value.length);
    payload.putLong(records.getSequence(0)).put(value);
    return sendRecord(records, payload.array()).thenApply(_ -> List.of(Outcome.SAVED));
  }

  @Override
  public CompletableFuture<RecordList> read(RecordList keys) {
    return sendRecord(keys, null).thenApply(payload -> decodeAnswer(keys.getKey(0), payload));
  }

  private CompletableFuture<byte[]> sendRecord(RecordList records, byte[] payload) {
    if (records.size() != 1) {
      throw new IllegalArgumentException("--batch-size must be 1: recordCount=" + records.size());
    }
    var request = new Request(records.getKey(0), payload);
    sendRequest(request);
    return request.result().exceptionallyCompose(this::convertFailure);
  }

  private CompletableFuture<byte[]> convertFailure(Throwable failure) {
    if (loggedFailureTypes.add(failure.getClass())) {
      System.err.println("First failure of its type: " + failure);
    }
    return CompletableFuture.failedFuture(new LumenException(Outcome.TIMEOUT));
  }

  private static RecordList decodeAnswer(byte[] key, byte[] payload) {
    if (payload == null) {
      return new RecordList().addKey(key);
    }
    byte[] value = Arrays.copyOfRange(payload, Long.BYTES, payload.length);
    return new RecordList().add(key, ByteBuffer.wrap(payload).getLong(), value);
  }
}
