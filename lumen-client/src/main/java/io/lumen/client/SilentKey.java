package io.lumen.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;

/** A key whose latest reading is older than the duration of {@link LumenClient#scanSilent}. */
public final class SilentKey {
  private final byte[] key;
  private final long generation;
  private final long sequence;
  private final long receiveTime;

  SilentKey(RecordList versions, int index) {
    key = versions.getKey(index);
    generation = versions.getGeneration(index);
    sequence = versions.getSequence(index);
    receiveTime = versions.getReceiveTime(index);
  }

  /** Returns the key. The array is not copied. */
  public byte[] getKey() {
    return key;
  }

  /** Returns the generation of the latest reading. */
  public long getGeneration() {
    return generation;
  }

  /** Returns the sequence of the latest reading. */
  public long getSequence() {
    return sequence;
  }

  /** Returns {@link Reading#receivedAt} of the latest reading. */
  public Instant getReceivedAt() {
    return Instant.ofEpochSecond(receiveTime);
  }

  @Override
  public String toString() {
    return "SilentKey[key=%s, sequence=%d, receivedAt=%s]"
        .formatted(new String(key, UTF_8), sequence, getReceivedAt());
  }
}
