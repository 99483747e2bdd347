package io.lumen.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ParallelCsvParserTest {
  private static final List<String> HEADERS =
      List.of("key,sequence,value", "value,sequence,key,lumen_export", "key, sequence, value");
  private static final List<String> LINE_ENDS = List.of("\n", "\n", "\r\n", "\r", "\n\n", "\r\r\n");
  private static final List<String> CELLS =
      List.of(
          "a",
          "",
          " b ",
          "5\" pipe",
          "\"c,d\"",
          "\"e\"\"f\"",
          "\"g\nh,1,i\n\"",
          "\"j\r\nk\rl\"",
          "\"\nkey,sequence,value\n\"");
  private static final List<String> MALFORMED_CELLS = List.of("\"open", "\"m\"n", "o,p,q,r");

  @Test
  void returnsTheRowsLineNumbersAndFailuresOfOneParser() throws IOException {
    int failureCount = 0;
    for (int seed = 0; seed < 3000; seed++) {
      var random = new Random(seed);
      String text = createFile(random);

      List<String> expected = listResults(new CsvRowParser(openReader(text), _ -> {}));
      List<String> actual =
          listResults(new ParallelCsvParser(openReader(text), _ -> {}, 1 + random.nextInt(100)));

      assertThat(actual).as("seed %d: %s", seed, text).isEqualTo(expected);
      failureCount += expected.getLast().startsWith("failure") ? 1 : 0;
    }
    assertThat(failureCount).isBetween(300, 2700);
  }

  private static String createFile(Random random) {
    var text = new StringBuilder("a title\n".repeat(random.nextInt(2)));
    text.append(selectElement(random, HEADERS)).append('\n');
    for (int rowIndex = random.nextInt(40); rowIndex > 0; rowIndex--) {
      if (random.nextInt(20) == 0) {
        text.append(selectElement(random, HEADERS));
      } else {
        text.append(selectElement(random, CELLS)).append(',').append(rowIndex).append(',');
        text.append(selectElement(random, random.nextInt(60) == 0 ? MALFORMED_CELLS : CELLS));
      }
      text.append(selectElement(random, LINE_ENDS));
    }
    return text.append("last,1,unterminated".repeat(random.nextInt(2))).toString();
  }

  private static String selectElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static BufferedReader openReader(String text) {
    return new BufferedReader(new StringReader(text));
  }

  private static List<String> listResults(RowParser parser) throws IOException {
    List<String> results = new ArrayList<>();
    try {
      for (Row row = parser.readRow(); row != null; row = parser.readRow()) {
        results.add(
            row.lineNumber + " " + Arrays.stream(Column.values()).map(row::findCell).toList());
      }
      results.add("exportHeaderCount=" + parser.getExportHeaderCount());
    } catch (JsonProcessingException e) {
      results.add("failure " + parser.getLineNumber() + " " + e.getOriginalMessage());
    } catch (IllegalArgumentException e) {
      results.add("failure " + parser.getLineNumber() + " " + e.getMessage());
    }
    return results;
  }
}
