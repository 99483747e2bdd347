package io.lumen.bench;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The protocol through which one load thread reaches the cluster. A call blocks only under the Java
 * client's backpressure, and every future completes by a deadline.
 */
public interface Transport extends AutoCloseable {
  /** Writes the records; the future has one outcome for each. */
  CompletableFuture<List<Outcome>> write(RecordList records);

  /** Reads the keys; the future has one record for each, or fails with {@link LumenException}. */
  CompletableFuture<RecordList> read(RecordList keys);

  /** Adds the causes of all its failures so far to {@code causes}. */
  default void addErrorCauses(ErrorCauses causes) {}

  @Override
  void close();
}
