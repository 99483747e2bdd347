package io.lumen.backup;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/** Reads JSON Lines, or an array of the same objects. Other fields are skipped. */
final class JsonRowParser implements RowParser {
  private final JsonParser parser;
  private long lineNumber;
  private boolean isInsideRow;

  JsonRowParser(Reader reader) throws IOException {
    parser = FileFormat.JSON_FACTORY.createParser(reader);
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    isInsideRow = false;
    JsonToken token = parser.nextToken();
    while (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY) {
      token = parser.nextToken();
    }
    if (token == null) {
      return null;
    }
    isInsideRow = true;
    lineNumber = parser.currentTokenLocation().getLineNr();
    if (token != JsonToken.START_OBJECT) {
      throw new IllegalArgumentException(
          "expected an object with key, sequence and value, but found "
              + Row.quote(parser.getText()));
    }
    var row = new Row(lineNumber);
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      Column column = Column.find(name);
      JsonToken value = parser.nextToken();
      if (column == null || value == JsonToken.VALUE_NULL) {
        parser.skipChildren();
      } else if (value.isScalarValue()) {
        // A number keeps its spelling, so no digit is rounded.
        row.setCell(column, parser.getText());
      } else {
        throw new IllegalArgumentException(
            column.label + " must be a string or a number, but is an object or an array");
      }
    }
    return row;
  }

  @Override
  public long getLineNumber() {
    return isInsideRow ? lineNumber : parser.currentLocation().getLineNr();
  }
}
