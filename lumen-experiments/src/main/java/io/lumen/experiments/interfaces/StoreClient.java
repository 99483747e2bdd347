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

  /** Lists all keys of the partitions that have been silent for 0 s, and returns their number. */
  int countSilentKeys(PartitionRange partitions) throws IOException;

  /** Returns the number of homes in the key's location. */
  int countHomes(byte[] key) throws IOException;

  /** Returns the outcome's name. */
  String deleteKey(byte[] key, long sequence) throws IOException;

  /** Resets a key that was never written. */
  void resetKey(byte[] key) throws IOException;

  @Override
  default void close() {}
}
