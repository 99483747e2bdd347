package io.lumen.storage;

import java.nio.ByteBuffer;

/** Receives the records of an interval. It must not modify the store. */
@FunctionalInterface
public interface RecordVisitor {
  /**
   * Receives one record, which is valid only during the call.
   *
   * @param commit a commit number that makes this version durable
   */
  void visit(ByteBuffer buffer, int offset, long commit);
}
