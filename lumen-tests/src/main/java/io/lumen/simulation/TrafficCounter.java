package io.lumen.simulation;

/** Counts messages and their encoded bytes, without TCP, UDP or IP headers. */
public final class TrafficCounter {
  private long messageCount;
  private long byteCount;

  public long getMessageCount() {
    return messageCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  void recordMessage(int size) {
    messageCount++;
    byteCount += size;
  }
}
