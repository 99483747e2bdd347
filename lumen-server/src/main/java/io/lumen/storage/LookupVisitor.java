package io.lumen.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Receives the stored version of each key of a batch. It must not modify the store. */
@FunctionalInterface
public interface LookupVisitor {
  /**
   * Receives the record for key {@code index}, which is valid only during the call.
   *
   * @param buffer null if the key is absent
   * @param commit a commit number that makes this version durable; 0 if the key is absent
   */
  void visit(int index, @Nullable ByteBuffer buffer, int offset, long commit);
}
