package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lumen.client.Reading;
import java.io.IOException;
import java.io.OutputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Writes records as the lines of an export file. No CSV cell ever starts a formula.
 *
 * @param isForSpreadsheet puts an apostrophe before every CSV cell, so that a spreadsheet does not
 *     turn keys such as 007 into numbers or dates either
 */
public record RecordEncoder(FileFormat format, boolean isForSpreadsheet) {
  void writeHeader(boolean isUnconverted, OutputStream output) throws IOException {
    if (format == FileFormat.CSV) {
      Column lastColumn = isUnconverted ? Column.LUMEN_ORIGIN : Column.LUMEN_GENERATION;
      output.write(formatHeader(EnumSet.range(Column.KEY, lastColumn)).getBytes(UTF_8));
    }
  }

  /** With no row to carry an end mark, an export is one complete line of a plain file. */
  void writeEmptyExport(OutputStream output) throws IOException {
    Set<Column> columns = EnumSet.range(Column.KEY, Column.LUMEN_GENERATION);
    columns.remove(Column.LUMEN_EXPORT);
    output.write((format == FileFormat.CSV ? formatHeader(columns) : "\n").getBytes(UTF_8));
  }

  private String formatHeader(Set<Column> columns) {
    return columns.stream()
        .map(column -> column.label)
        .collect(Collectors.joining(",", isForSpreadsheet ? "\uFEFF" : "", "\n"));
  }

  /** Writes each record with {@code mark}, which may be empty, as its lumen_export cell. */
  void writeRecords(List<BackupRecord> records, String mark, OutputStream output)
      throws IOException {
    try (JsonGenerator generator = format.createGenerator(output)) {
      generator.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
      for (BackupRecord record : records) {
        if (format == FileFormat.CSV) {
          writeRow(record, mark, generator);
        } else {
          writeObject(record, mark, generator);
        }
      }
    }
  }

  private void writeRow(BackupRecord record, String mark, JsonGenerator generator)
      throws IOException {
    Reading reading = record.reading();
    generator.writeStartArray();
    CellEncoding keyEncoding = writeCell(reading.key(), generator);
    writeNumber(reading.sequence(), generator);
    String valueEncoding;
    if (record.isTombstone()) {
      generator.writeString("");
      valueEncoding = record.getTombstoneLabel();
    } else {
      valueEncoding = writeCell(reading.value(), generator).label;
    }
    generator.writeString(keyEncoding.label);
    generator.writeString(valueEncoding);
    generator.writeString(mark);
    writeNumber(record.receiveTime(), generator);
    if (record.generation() > 0) {
      writeNumber(record.generation(), generator);
    } else {
      generator.writeString("");
    }
    if (record.isUnconverted()) {
      generator.writeString(BackupRecord.UNCONVERTED_LABEL);
    }
    generator.writeEndArray();
  }

  private void writeNumber(long number, JsonGenerator generator) throws IOException {
    if (isForSpreadsheet) {
      generator.writeString("'" + number);
    } else {
      generator.writeNumber(number);
    }
  }

  private CellEncoding writeCell(byte[] bytes, JsonGenerator generator) throws IOException {
    CellEncoding encoding = CellEncoding.choose(bytes, format);
    String cell = encoding.encode(bytes);
    if (isForSpreadsheet || encoding == CellEncoding.APOSTROPHE || cell.startsWith("+")) {
      generator.writeString("'" + cell);
      return encoding == CellEncoding.TEXT ? CellEncoding.APOSTROPHE : encoding;
    }
    generator.writeString(cell);
    return encoding;
  }

  private void writeObject(BackupRecord record, String mark, JsonGenerator generator)
      throws IOException {
    Reading reading = record.reading();
    generator.writeStartObject();
    writeField(Column.KEY, Column.KEY_ENCODING, reading.key(), generator);
    generator.writeNumberField(Column.SEQUENCE.label, reading.sequence());
    if (record.isTombstone()) {
      generator.writeStringField(Column.VALUE_ENCODING.label, record.getTombstoneLabel());
    } else {
      writeField(Column.VALUE, Column.VALUE_ENCODING, reading.value(), generator);
    }
    // Also an empty mark identifies an export, of which a sort and a cut have removed the others.
    generator.writeStringField(Column.LUMEN_EXPORT.label, mark);
    generator.writeNumberField(Column.LUMEN_RECEIVED_AT.label, record.receiveTime());
    if (record.generation() > 0) {
      generator.writeNumberField(Column.LUMEN_GENERATION.label, record.generation());
    }
    if (record.isUnconverted()) {
      generator.writeStringField(Column.LUMEN_ORIGIN.label, BackupRecord.UNCONVERTED_LABEL);
    }
    generator.writeEndObject();
    generator.writeRaw('\n');
  }

  private void writeField(
      Column column, Column encodingColumn, byte[] bytes, JsonGenerator generator)
      throws IOException {
    CellEncoding encoding = CellEncoding.choose(bytes, format);
    generator.writeStringField(column.label, encoding.encode(bytes));
    if (encoding != CellEncoding.TEXT) {
      generator.writeStringField(encodingColumn.label, encoding.label);
    }
  }
}
