package io.lumen.routing;

/**
 * Limits the memory of the results that a relay holds for other routers. A relay stores none of the
 * keys, so it cannot reserve a result in advance, and charges it as it grows.
 */
final class ResultQuota {
  private long freeBytes;

  ResultQuota(long limitBytes) {
    freeBytes = limitBytes;
  }

  boolean hasRoom(int byteCount) {
    return byteCount <= freeBytes;
  }

  /** A negative {@code byteCount} releases memory. */
  void addBytes(int byteCount) {
    freeBytes -= byteCount;
  }
}
