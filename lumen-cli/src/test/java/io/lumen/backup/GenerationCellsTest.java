package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Generations in files that are no exports. A tilde is a line end. The selector is that of
 * --generation-column, "none" for other column options, or absent for no option.
 */
class GenerationCellsTest {
  private static List<String> parseVersions(String selector, String lines) throws IOException {
    ColumnMapping mapping =
        selector == null
            ? null
            : new ColumnMapping(
                List.of("key"),
                List.of("sequence"),
                "value",
                selector.equals("none") ? null : selector,
                SequenceFormat.INTEGER);
    FileFormat format = lines.startsWith("{") ? FileFormat.JSONL : FileFormat.CSV;
    List<String> versions = new ArrayList<>();
    new ReadingParser("input", format, UTF_8, mapping)
        .parse(
            new ByteArrayInputStream((lines.replace('~', '\n') + "\n").getBytes(UTF_8)),
            _ -> {},
            (record, _) -> versions.add(record.getVersion().toString()));
    return versions;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
               | key,sequence,value~a,1700000000000:42,v~b,0:42,v~c,7,v               | 1700000000000:42 0:42 0:7
          none | key,sequence,value~a,1700000000000:42,v~b,31:42,v                    | 1700000000000:42 31:42
               | key,sequence,value,lumen_generation~a,1,v,'32~b,2,v,~c,3:3,v,3       | 32:1 0:2 3:3
               | key,sequence,value,lumen_generation~a,1,v,2:00000000000000aa:17:0a1f | 2:1
          none | key,sequence,value,lumen_generation~a,1,v,5~b,2,v                    | 5:1 0:2
               | key,sequence,value,Generation~a,1,v,1700000000000.0~b,2,v,0          | 1700000000000:1 0:2
          none | key,sequence,value,generation~a,1,v,1700000000000~b,2,v,0            | 1700000000000:1 0:2
          none | key,sequence,value,generation~a,1,v,1.234567890123~b,2,v,12~c,3,v,-  | 0:1 0:2 0:3
          none | key,sequence,value,note~a,1,v,x~key,sequence,value,generation~a,2,v,1700000000000 | 0:1 1700000000000:2
               | Key,Sequence,Value,Lumen Generation~a,1,v,32                         | 32:1
          set  | key,sequence,value,set,generation~a,1,v,="3",1700000000000~b,2,v,,   | 3:1 0:2
               | {"key":"a","generation":"1700000000000","sequence":"1","value":"v"}  | 1700000000000:1
          none | {"key":"a","generation":1700000000000,"sequence":1,"value":"v"}      | 1700000000000:1
          set  | {"key":"a","set":32,"sequence":1,"value":"v"}                        | 32:1
          """)
  void readsTheGeneration(String selector, String lines, String expectedVersions)
      throws IOException {
    assertThat(String.join(" ", parseVersions(selector, lines))).isEqualTo(expectedVersions);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
               | lumen_generation | 1         | 1.79954E+12         | spreadsheet has rounded
               | generation       | 1         | 1,79954E+12         | spreadsheet has rounded
          none | generation       | 1         | 1.79954E+12         | spreadsheet has rounded
          none | generation       | 1         | 2E+12               | spreadsheet has rounded
          none | generation       | 1         | 1,700,000,000,000   | in plain digits
          none | generation       | 1         | 2026-01-01T00:00Z   | in plain digits
          none | generation       | 1         | 01.02.2026 10:00    | in plain digits
          set  | set              | 1         | 1.79954E+12         | spreadsheet has rounded
               | note             | 1.7E+12:5 | x                   | or GENERATION:SEQUENCE
               | note             | 1:42:00   | x                   | or GENERATION:SEQUENCE
               | lumen_generation | 1         | 32:0000000000000001 | in plain digits
               | lumen_generation | 1         | 1700000000000000    | in Unix milliseconds
               | lumen_generation | 1         | 8000000000000       | one day ahead
               | lumen_generation | 32:1      | 33                  | two generations
               | generation       | 1         | 12                  | --generation-column generation
          none | note             | 12:30     | x                   | may be a time of day
          """)
  void rejectsACellThatMayMeanAnotherGeneration(
      String selector, String label, String sequence, String cell, String expectedCause) {
    String lines = "key;sequence;value;%s~a;%s;v;%s".formatted(label, sequence, cell);

    assertThatThrownBy(() -> parseVersions(selector, lines))
        .isInstanceOf(BackupException.class)
        .hasMessageContainingAll("line 2: ", expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"1700000000000, n/a", "3, 1700000000000"})
  void rejectsAnUnselectedColumnWithTimesAndOtherData(String first, String second) {
    String lines = "key,sequence,value,generation~a,1,v,%s~b,1,v,%s".formatted(first, second);

    assertThatThrownBy(() -> parseVersions("none", lines))
        .hasMessageContainingAll("line 3: ", "--generation-column generation");
  }
}
