package io.lumen.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.lumen.client.Reading;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * Reads the records of a file in bounded memory.
 *
 * @param sourceName names the file in error messages
 * @param charset applies unless the file starts with a byte order mark
 */
public record ReadingParser(String sourceName, FileFormat format, Charset charset) {
  /**
   * Replaces undecodable bytes. No valid text has an unpaired surrogate, so the cell is rejected,
   * with its line; the decoder itself runs ahead of the parser and cannot name the line.
   */
  private static final String UNDECODABLE = "\uDC80";

  /**
   * Passes each reading and its line number to {@code consumer}.
   *
   * @throws BackupException at the first malformed row, naming its line
   */
  public void parse(InputStream input, Consumer<String> notices, ObjLongConsumer<Reading> consumer)
      throws IOException {
    RowParser rows = null;
    try {
      BufferedReader reader = openReader(input);
      rows =
          format == FileFormat.CSV ? new CsvRowParser(reader, notices) : new JsonRowParser(reader);

      for (Row row = rows.readRow(); row != null; row = rows.readRow()) {
        consumer.accept(row.toReading(), row.lineNumber);
      }

    } catch (IllegalArgumentException | JsonProcessingException e) {
      long lineNumber = rows == null ? 1 : rows.getLineNumber();
      throw new BackupException("%s, line %d: %s".formatted(sourceName, lineNumber, explain(e)), e);
    }
  }

  private static String explain(Exception failure) {
    return switch (failure) {
      case StreamConstraintsException _ ->
          "a cell is too long or too deeply nested; check for a quote that is never closed";
      case JsonProcessingException e -> String.valueOf(e.getOriginalMessage());
      default -> String.valueOf(failure.getMessage());
    };
  }

  private BufferedReader openReader(InputStream input) throws IOException {
    BOMInputStream unmarked =
        BOMInputStream.builder()
            .setInputStream(input)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    CharsetDecoder decoder =
        (unmarked.hasBOM() ? Charset.forName(unmarked.getBOMCharsetName()) : charset)
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE)
            .replaceWith(UNDECODABLE);
    return new BufferedReader(new InputStreamReader(unmarked, decoder));
  }
}
