package io.lumen.experiments.peers.fleet;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * A write or a read of one key.
 *
 * @param payload the big-endian sequence followed by the value, or null for a read
 * @param result the payload that was read; null for a write or an absent key
 */
record Request(byte[] key, byte[] payload, long startNanos, CompletableFuture<byte[]> result) {
  Request(byte[] key, byte[] payload) {
    this(key, payload, System.nanoTime(), new CompletableFuture<>());
  }

  boolean isWrite() {
    return payload != null;
  }

  long getSequence() {
    return ByteBuffer.wrap(payload).getLong();
  }
}
