package io.lumen.storage;

import java.nio.ByteBuffer;

/** Stores replayed records in their tables, in the order of the calls. */
interface RecordLoader extends AutoCloseable {
  /**
   * Takes all of {@code records}, which are valid only during the call. See {@link
   * SpaceChange#isMerge}.
   */
  void loadRecords(RecordTable table, ByteBuffer records, long commit, boolean isMerge);

  /** Stores every record that it has taken. Only then may the caller access the tables. */
  default void flush() {}

  @Override
  default void close() {}
}
