package io.lumen.protocol;

import java.nio.ByteBuffer;

/**
 * Asks that {@code marker} replace its key, unless the key has a version above {@code expected}.
 *
 * @param expected a version in a generation that a complete read has returned
 * @param marker a reset marker of a later generation, at offset 0; it must stay unchanged
 * @param isRestore whether it repeats an earlier reset, whose time {@code marker} has if known. A
 *     version that cancels it takes that reset time.
 */
public record ResetRequest(KeyVersion expected, ByteBuffer marker, boolean isRestore) {
  /** Copies the marker, so the result outlives {@code source}. */
  public static ResetRequest decode(ByteSource source) {
    KeyVersion expected = KeyVersion.decode(source);
    ByteBuffer marker = new ByteSink().put(source.getRecord()).toBuffer();
    if (!Records.isResetMarker(marker, 0)
        || Records.getGeneration(marker, 0) <= expected.generation()) {
      throw new ProtocolException(
          "Invalid reset: expected=%s, marker=%s"
              .formatted(expected, KeyVersion.fromRecord(marker, 0)));
    }
    return new ResetRequest(expected, marker, source.getBoolean());
  }

  public ByteSink encode(ByteSink sink) {
    Records.appendCopy(expected.encode(sink), marker, 0);
    return sink.putBoolean(isRestore);
  }

  /** Returns the generation that the reset ends. */
  public int getGeneration() {
    return expected.generation();
  }

  public int computePartition() {
    return Records.computePartition(marker, 0);
  }
}
