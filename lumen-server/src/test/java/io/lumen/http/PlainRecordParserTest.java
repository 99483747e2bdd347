package io.lumen.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PlainRecordParserTest {
  private static final String MUTATION_CHARACTERS = "\"\\{}[],: \t\0\u00e9\u00ff019-+.eE=/a";

  @Property(tries = 500, seed = "1")
  void acceptsPlainBodyAndEqualsFullParser(@ForAll long seed, @ForAll boolean hasValues) {
    String body = createBody(new Random(seed), hasValues);

    assertThat(compareParsers(body, hasValues)).as(body).isTrue();
  }

  @Property(tries = 500, seed = "1")
  void acceptsChangedBodyOnlyIfFullParserAgrees(@ForAll long seed, @ForAll boolean hasValues) {
    var random = new Random(seed);
    String body = createBody(random, hasValues);
    for (int round = 0; round < 200; round++) {
      int start = random.nextInt(body.length());
      int end = Math.min(body.length(), start + random.nextInt(round % 2 == 0 ? 2 : 30));
      int characterIndex = random.nextInt(MUTATION_CHARACTERS.length());
      String replacement =
          switch (random.nextInt(3)) {
            case 0 -> "";
            case 1 -> body.substring(start, end).repeat(2);
            default -> MUTATION_CHARACTERS.substring(characterIndex, characterIndex + 1);
          };
      compareParsers(body.substring(0, start) + replacement + body.substring(end), hasValues);
    }
  }

  /**
   * Returns whether the fast path accepts {@code text}, in which case the results must be equal.
   */
  private static boolean compareParsers(String text, boolean hasValues) {
    ByteSink body = new ByteSink().put(ByteBuffer.wrap(text.getBytes(ISO_8859_1)));
    var actual = new RecordList();
    if (!PlainRecordParser.tryParse(body, hasValues, actual)) {
      assertThat(actual.size()).isZero();
      return false;
    }
    var expected = new RecordList();
    RecordJson.parseAnyBody(body, hasValues, expected);
    assertThat(actual.getBuffer().slice(0, actual.getByteCount()))
        .as(text)
        .isEqualTo(expected.getBuffer().slice(0, expected.getByteCount()));
    return true;
  }

  private static String createBody(Random random, boolean hasValues) {
    String elements =
        Stream.generate(() -> hasValues ? createRecord(random) : createKey(random))
            .limit(1 + random.nextInt(3))
            .collect(Collectors.joining(",_"));
    return "_{_\"%s\"_:_[_%s_]_}_"
        .formatted(hasValues ? "records" : "keys", elements)
        .replace("\"value_base64\"", "\"value#base64\"")
        .replace("_", random.nextBoolean() ? "" : " \r\n\t")
        .replace('#', '_');
  }

  private static String createKey(Random random) {
    return (random.nextBoolean() ? "\"m%d\"" : "{_\"key\":_\"m%d\"_}").formatted(random.nextInt());
  }

  private static String createRecord(Random random) {
    byte[] value = new byte[random.nextInt(20)];
    random.nextBytes(value);
    List<String> fields = new ArrayList<>();
    fields.add("\"key\":_\"m%d\"".formatted(random.nextInt()));
    fields.add(
        "\"%s\":_\"%s\""
            .formatted(
                random.nextBoolean() ? "value" : "value_base64",
                Base64.getEncoder().encodeToString(value)));
    fields.add(
        createNumberField(random, "sequence", random.nextLong() >>> (1 + random.nextInt(63))));
    if (random.nextBoolean()) {
      fields.add(createNumberField(random, "generation", random.nextInt(100)));
    }
    if (random.nextBoolean()) {
      fields.add(createNumberField(random, "time", 1_800_000_000L + random.nextInt(100)));
    }
    Collections.shuffle(fields, random);
    return "{_" + String.join("_,_", fields) + "_}";
  }

  private static String createNumberField(Random random, String name, long number) {
    return (random.nextBoolean() ? "\"%s\":_%d" : "\"%s\"_:\"%d\"").formatted(name, number);
  }
}
