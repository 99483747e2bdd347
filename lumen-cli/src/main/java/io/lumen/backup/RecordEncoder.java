package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lumen.client.RecordList;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * Writes records as the lines of an export file. No CSV cell ever starts a formula.
 *
 * @param isForSpreadsheet puts an apostrophe before every CSV cell, so that a spreadsheet does not
 *     turn keys such as 007 into numbers or dates either
 */
public record RecordEncoder(FileFormat format, boolean isForSpreadsheet) {
  void writeHeader(OutputStream output) throws IOException {
    if (format == FileFormat.CSV) {
      String header =
          Arrays.stream(Column.values())
              .map(column -> column.label)
              .collect(Collectors.joining(",", isForSpreadsheet ? "\uFEFF" : "", "\n"));
      output.write(header.getBytes(UTF_8));
    }
  }

  void writeRecords(RecordList records, OutputStream output) throws IOException {
    try (JsonGenerator generator = format.createGenerator(output)) {
      generator.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
      for (int index = 0; index < records.size(); index++) {
        if (format == FileFormat.CSV) {
          writeRow(records, index, generator);
        } else {
          writeObject(records, index, generator);
        }
      }
    }
  }

  private void writeRow(RecordList records, int index, JsonGenerator generator) throws IOException {
    generator.writeStartArray();
    CellEncoding keyEncoding = writeCell(records.getKey(index), generator);
    if (isForSpreadsheet) {
      generator.writeString("'" + records.getSequence(index));
    } else {
      generator.writeNumber(records.getSequence(index));
    }
    CellEncoding valueEncoding = writeCell(records.getValue(index), generator);
    generator.writeString(keyEncoding.label);
    generator.writeString(valueEncoding.label);
    generator.writeEndArray();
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

  private void writeObject(RecordList records, int index, JsonGenerator generator)
      throws IOException {
    generator.writeStartObject();
    writeField(Column.KEY, Column.KEY_ENCODING, records.getKey(index), generator);
    generator.writeNumberField(Column.SEQUENCE.label, records.getSequence(index));
    writeField(Column.VALUE, Column.VALUE_ENCODING, records.getValue(index), generator);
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
