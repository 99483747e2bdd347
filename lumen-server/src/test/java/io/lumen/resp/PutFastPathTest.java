package io.lumen.resp;

import static io.lumen.resp.RespFixture.encode;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ProtocolException;
import io.lumen.resp.RequestParser.Result;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PutFastPathTest {
  private static final int[] LENGTHS = {0, 1, 9, 10, 32, 33, 256, 257, 65_536, 65_537};
  private static final String SYNTAX_BYTES = "$*\r\n09-:";

  private static ByteBuffer wrap(String input) {
    return ByteBuffer.wrap(input.getBytes(ISO_8859_1)).order(ByteOrder.LITTLE_ENDIAN);
  }

  @Example
  void matchesTheLargestRequest() {
    String request = encode("METER.PUT", "k".repeat(256), "1".repeat(32), "v".repeat(65_536));

    assertThat(PutFastPath.parse(wrap(request), new Arguments())).isEqualTo(request.length());
  }

  @Property(tries = 3000, seed = "1")
  void agreesWithTheGeneralParser(@ForAll long seed) {
    var random = new Random(seed);
    var request =
        new StringBuilder(
            encode(
                "METER.PUT", createText(random, 8), createText(random, 6), createText(random, 10)));
    if (random.nextBoolean()) {
      // Counting from the end reaches the last terminator of a long request too.
      int distance = random.nextInt(Math.min(request.length(), 64));
      request.setCharAt(
          random.nextBoolean() ? distance : request.length() - 1 - distance,
          SYNTAX_BYTES.charAt(random.nextInt(SYNTAX_BYTES.length())));
    }
    request.setLength(request.length() - random.nextInt(8) / 5);
    String input = request.toString();

    // The fast path does not match a name in lower case.
    assertThat(describeParse(input))
        .isEqualToIgnoringCase(describeParse(input.replace("METER", "mETER")));
  }

  private static String createText(Random random, int choiceCount) {
    return "7".repeat(LENGTHS[random.nextInt(choiceCount)]);
  }

  private static String describeParse(String input) {
    var parser = new RequestParser(command -> null);
    ByteBuffer bytes = wrap(input);
    try {
      Result result = parser.parse(bytes);
      Arguments arguments = parser.getArguments();
      String description =
          "%s %s %d %s"
              .formatted(
                  result,
                  parser.getError(),
                  parser.getPayloadByteCount(),
                  IntStream.range(0, arguments.getCount()).mapToObj(arguments::getText).toList());
      parser.finishRequest(bytes);
      return description + " " + bytes.position();
    } catch (ProtocolException e) {
      return e.getMessage().replace("0x4d", "0x6d");
    }
  }
}
