package io.lumen.experiments.interfaces;

import io.lumen.client.Reading;
import io.lumen.ring.PartitionRange;
import java.io.IOException;
import java.util.List;

/** One thread's blocking access through one interface. A request that fails throws IOException. */
interface StoreClient extends AutoCloseable {
  record Page(List<Reading> readings, long cursor) {}

  /** Uses the interface's single-record call if there is one reading. */
  void putReadings(List<Reading> readings) throws IOException;

  /** Uses the interface's single-record call if there is one key. Every key exists. */
  List<Reading> getReadings(List<byte[]> keys) throws IOException;

  Page scanPage(long cursor, PartitionRange partitions, int count) throws IOException;

  @Override
  default void close() {}
}
