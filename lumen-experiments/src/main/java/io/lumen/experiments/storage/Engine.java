package io.lumen.experiments.storage;

import io.lumen.protocol.RecordBatch;
import io.lumen.storage.LookupVisitor;
import java.io.IOException;

/** One replica's storage, as far as the benchmark needs it. */
interface Engine extends AutoCloseable {
  /** Keeps each record whose sequence is higher than the stored one. */
  void write(RecordBatch batch) throws IOException;

  void lookUp(RecordBatch keys, LookupVisitor visitor) throws IOException;

  /** Starts or performs a commit. */
  void commit() throws IOException;

  /** Blocks until the engine can take {@code bytes} more. */
  default void waitForCapacity(int bytes) {}

  /** Makes everything durable. */
  default void flush() throws IOException {
    commit();
  }

  @Override
  void close() throws IOException;
}
