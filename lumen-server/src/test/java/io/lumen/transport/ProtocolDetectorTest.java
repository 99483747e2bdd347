package io.lumen.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProtocolDetectorTest {
  @ParameterizedTest
  @ValueSource(strings = {"*", "*1\r\n$4\r\nPING\r\n", "PING\r\n", "get key\n", "G\0\0\0\1"})
  void detectsArraysInlineCommandsAndPeerFrames(String input) {
    assertThat(isResp(input)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "G",
        "NONSENSE\r\n\r\n",
        "GET /v1/me",
        "GET / HTTP/1.1\r\nHost: a\r\n",
        "\r\nGET / HTTP/1.1"
      })
  void takesOtherInputForHttp(String input) {
    assertThat(isResp(input)).isFalse();
  }

  private static boolean isResp(String input) {
    var detector = new ProtocolDetector();
    var channel = new EmbeddedChannel(detector);
    channel.writeInbound(Unpooled.copiedBuffer(input, ISO_8859_1));
    channel.finishAndReleaseAll();
    return detector.isResp();
  }
}
