package io.lumen.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Limits;
import io.lumen.protocol.Records;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.junit.jupiter.api.Test;

class NativeRecordsTest {
  private static final int RECORD_BYTES = Records.HEADER_BYTES + Limits.MAX_KEY_BYTES + Long.BYTES;

  @Test
  void comparesExactlyTheBytesOfTheKey() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment left = arena.allocate(RECORD_BYTES);
      MemorySegment right = arena.allocate(RECORD_BYTES);
      for (int keyLength = 1; keyLength <= Limits.MAX_KEY_BYTES; keyLength++) {
        for (int offset = 0; offset < RECORD_BYTES; offset++) {
          right.fill((byte) 0).set(ValueLayout.JAVA_BYTE, offset, (byte) 1);

          assertThat(NativeRecords.haveSameKey(left.address(), right.address(), keyLength))
              .as("keyLength=%d, offset=%d", keyLength, offset)
              .isEqualTo(
                  offset < Records.HEADER_BYTES || offset >= Records.HEADER_BYTES + keyLength);
        }
      }
    }
  }
}
