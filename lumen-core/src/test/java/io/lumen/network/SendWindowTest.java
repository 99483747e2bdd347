package io.lumen.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The available credit from which a sender with a standing queue sends again. */
class SendWindowTest {
  @ParameterizedTest(name = "creditBytes={0}, pendingBytes={1}, expectedBytes={2}")
  @CsvSource({
    // Only a full frame is unanswered.
    "105000, 61600, 43400",
    "128000, 61600, 66400",
    // The remainder is smaller than an efficient packet.
    "70000, 61600, 0",
    // More or less than a full frame is unanswered, so half is required.
    "105000, 70000, 0",
    "105000, 55000, 0",
    "60000, 31000, 0",
    "400000, 201000, 0",
    "400000, 200000, 200000"
  })
  void sendRequiresHalfOfTheCreditOrItsRemainderAfterOneFullFrame(
      int creditBytes, int pendingBytes, int expectedBytes) {
    var window = new SendWindow(() -> creditBytes, () -> 0);
    window.addPendingBytes(pendingBytes);

    assertThat(window.getAvailableBytes(Long.MAX_VALUE, 0)).isEqualTo(expectedBytes);
  }
}
