package io.lumen.routing;

import static io.lumen.routing.SequentialWriteDetector.MAX_AWAITED_RECORDS;
import static io.lumen.routing.SequentialWriteDetector.MIN_SEQUENTIAL_WRITES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SequentialWriteDetectorTest {
  private final SequentialWriteDetector detector = new SequentialWriteDetector();

  private boolean writeAndWait(int recordCount) {
    boolean isAwaited = detector.startWrite(recordCount);
    detector.finishWrite();
    return isAwaited;
  }

  @Test
  void findsSmallWritesOfSequentialSenderAwaited() {
    assertThat(writeAndWait(1)).isTrue();
    assertThat(writeAndWait(MAX_AWAITED_RECORDS + 1)).isFalse();
    assertThat(writeAndWait(MAX_AWAITED_RECORDS)).isTrue();
  }

  @Test
  void requiresSeveralSequentialWritesAfterAnOverlap() {
    assertThat(detector.startWrite(1)).isTrue();
    assertThat(writeAndWait(1)).isFalse();
    detector.finishWrite();

    for (int index = 1; index < MIN_SEQUENTIAL_WRITES; index++) {
      assertThat(writeAndWait(1)).isFalse();
    }
    assertThat(writeAndWait(1)).isTrue();
  }
}
