package io.lumen.backup;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.Reader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads JSON Lines, or an array of the same objects. Other fields are skipped. */
final class JsonRowParser implements RowParser {
  private final JsonParser parser;
  private final @Nullable ColumnMapping mapping;
  private final List<String> selectors;
  private final UnselectedColumns unselectedColumns = new UnselectedColumns();
  private long lineNumber;
  private boolean isInsideRow;

  JsonRowParser(Reader reader, @Nullable ColumnMapping mapping) throws IOException {
    this.mapping = mapping;
    selectors = mapping == null ? List.of() : mapping.listSelectors();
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
    return mapping == null ? readStandardFields() : readMappedFields(mapping);
  }

  private Row readStandardFields() throws IOException {
    var row = new Row(lineNumber);
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      Column column = Column.find(name);
      parser.nextToken();
      String text = readValue(column == null ? null : column.label);
      if (column != null && text != null) {
        row.setCell(column, text);
      }
    }
    return row;
  }

  private Row readMappedFields(ColumnMapping fieldMapping) throws IOException {
    var row = new Row(lineNumber);
    Map<String, String> cells = new HashMap<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      ColumnMapping.checkLabel(name);
      String selector = findSelector(name);
      Column column = selector == null ? UnselectedColumns.findColumn(fieldMapping, name) : null;
      boolean isOtherData = parser.nextToken().isStructStart() && column == Column.TIME;
      String text = readValue(column == null || isOtherData ? selector : name);
      if (text != null && selector != null && cells.put(selector, text) != null) {
        throw new IllegalArgumentException(selector + " appears twice");
      } else if (text != null && column != null) {
        unselectedColumns.setCell(row, column, text);
      }
    }
    fieldMapping.setSelectedCells(row, selector -> getRequiredCell(cells, selector));
    return row;
  }

  private @Nullable String findSelector(String name) {
    return selectors.stream()
        .filter(it -> ColumnMapping.matchesLabel(it, name))
        .findFirst()
        .orElse(null);
  }

  private static String getRequiredCell(Map<String, String> cells, String selector) {
    String cell = cells.get(selector);
    if (cell == null) {
      throw new IllegalArgumentException(
          "the field named %s is missing or null".formatted(Row.quote(selector)));
    }
    return cell;
  }

  /**
   * Returns the text of the current value, or null for a null. Without a label it skips the value.
   */
  private @Nullable String readValue(@Nullable String label) throws IOException {
    JsonToken value = parser.currentToken();
    if (label == null || value == JsonToken.VALUE_NULL) {
      parser.skipChildren();
      return null;
    }
    if (!value.isScalarValue()) {
      throw new IllegalArgumentException(
          label + " must be a string or a number, but is an object or an array");
    }
    // A number keeps its spelling, so no digit is rounded.
    String text = parser.getText();
    if (value.isNumeric() && !Character.isDigit(text.charAt(text.length() - 1))) {
      throw new IllegalArgumentException(
          "%s is %s, which is no JSON number; delete the record, or put it in quotes to import it as text"
              .formatted(label, text));
    }
    return text;
  }

  @Override
  public long getLineNumber() {
    return isInsideRow ? lineNumber : parser.currentLocation().getLineNr();
  }
}
