package io.lumen.simulation;

/** Counts the encoded bytes of messages, without TCP, UDP or IP headers. */
public final class TrafficCounter {
  private long byteCount;

  public long getByteCount() {
    return byteCount;
  }

  void recordMessage(int size) {
    byteCount += size;
  }
}
