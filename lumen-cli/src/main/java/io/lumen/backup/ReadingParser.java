package io.lumen.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a file in bounded memory.
 *
 * @param sourceName names the file in error messages
 * @param charset applies unless the file starts with a byte order mark
 * @param mapping null for a file with the columns key, sequence and value
 */
public record ReadingParser(
    String sourceName, FileFormat format, Charset charset, @Nullable ColumnMapping mapping) {
  /**
   * Replaces undecodable bytes. No valid text has an unpaired surrogate, so the cell is rejected,
   * with its line; the decoder itself runs ahead of the parser and cannot name the line.
   */
  static final String UNDECODABLE = "\uDC80";

  /** Jackson's advice to enable one of its features, which no option of the import does. */
  private static final Pattern PARSER_ADVICE =
      Pattern.compile("(: enable `| \\(not recognized as one since Feature).*");

  /** Remembers whether the last character that was read ends a line. */
  private static final class LineEndReader extends FilterReader {
    boolean isAtLineEnd;
    long totalCharCount;

    LineEndReader(Reader source) {
      super(source);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      int charCount = super.read(buffer, offset, length);
      if (charCount > 0) {
        char lastChar = buffer[offset + charCount - 1];
        isAtLineEnd = lastChar == '\n' || lastChar == '\r';
        totalCharCount += charCount;
      }
      return charCount;
    }
  }

  /**
   * Passes each record and its line number to {@code consumer}. The parser is one row ahead, so a
   * row is passed on only once it is known to be complete.
   *
   * @return whether the file is one unchanged export, which has each key once
   * @throws BackupException at the first malformed row, or if the file is truncated, naming the
   *     line
   */
  boolean parse(InputStream input, Consumer<String> notices, ObjLongConsumer<BackupRecord> consumer)
      throws IOException {
    var source = new LineEndReader(openReader(input, charset));
    RowParser rows = createRowParser(new BufferedReader(source), notices);
    var truncationCheck = new TruncationCheck(rows.hasHeaderColumn(Column.LUMEN_EXPORT));
    var totalsFilter = new TotalsRowFilter();
    boolean isPlainCsv =
        mapping == null && format == FileFormat.CSV && !rows.hasHeaderColumn(Column.KEY_ENCODING);
    var prefetcher = new RowPrefetcher(rows, () -> source.totalCharCount);
    long lineNumber = 1;
    try {
      for (Row next = readRow(prefetcher, rows); next != null; ) {
        Row row = next;
        next = readRow(prefetcher, rows);
        lineNumber = row.lineNumber;
        if (next == null && !source.isAtLineEnd) {
          truncationCheck.checkUnterminatedRow(row);
        }
        if (isPlainCsv && totalsFilter.isTotalsRow(row, next == null)) {
          notices.accept(TotalsRowFilter.formatNotice(lineNumber));
          continue;
        }
        BackupRecord record = row.getRecord();
        if (isPlainCsv) {
          ColumnMapping.checkNotRounded(
              Column.KEY.label, Objects.requireNonNull(row.findCell(Column.KEY)));
        }
        totalsFilter.addSequence(record.reading().sequence());
        truncationCheck.addRow(row);
        if (!record.isAbsentKey()) {
          consumer.accept(record, lineNumber);
        }
      }
      if (source.totalCharCount == 0) {
        throw new IllegalArgumentException("the file is truncated: it has 0 bytes");
      }
      truncationCheck.checkTotals(rows.getExportHeaderCount());
      return truncationCheck.isSingleCheckedExport();
    } catch (IllegalArgumentException e) {
      throw createFailure(lineNumber, e);
    }
  }

  private RowParser createRowParser(BufferedReader reader, Consumer<String> notices)
      throws IOException {
    try {
      if (format == FileFormat.JSONL) {
        return new JsonRowParser(reader, mapping);
      }
      return mapping == null
          ? new ParallelCsvParser(reader, notices, ParallelCsvParser.CHUNK_CHARS)
          : new MappedCsvRowParser(reader, mapping, notices);
    } catch (IllegalArgumentException e) {
      throw createFailure(1, e);
    }
  }

  private @Nullable Row readRow(RowPrefetcher prefetcher, RowParser rows) throws IOException {
    try {
      return prefetcher.readRow();
    } catch (IllegalArgumentException | JsonProcessingException e) {
      throw createFailure(rows.getLineNumber(), e);
    }
  }

  private BackupException createFailure(long lineNumber, Exception cause) {
    return new BackupException(
        "%s, line %d: %s".formatted(sourceName, lineNumber, explain(cause)), cause);
  }

  private static String explain(Exception failure) {
    return switch (failure) {
      case StreamConstraintsException _ ->
          "a cell is too long or too deeply nested; check for a quote that is never closed";
      case JsonProcessingException e ->
          PARSER_ADVICE.matcher(String.valueOf(e.getOriginalMessage())).replaceAll("");
      default -> String.valueOf(failure.getMessage());
    };
  }

  /** {@code charset} applies unless the input has a byte order mark. */
  static Reader openReader(InputStream input, Charset charset) throws IOException {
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
    return new InputStreamReader(unmarked, decoder);
  }
}
