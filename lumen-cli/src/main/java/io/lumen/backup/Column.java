package io.lumen.backup;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The columns of a CSV file and the fields of a JSON Lines file, in export order. */
enum Column {
  KEY,
  SEQUENCE,
  VALUE,
  KEY_ENCODING,
  VALUE_ENCODING,
  /** Identifies an export, and holds the marks of {@link ExportTotals}. */
  LUMEN_EXPORT,
  LUMEN_RECEIVED_AT,
  LUMEN_GENERATION,
  /** Only in the export of an unconverted directory. */
  LUMEN_ORIGIN,
  /** Never exported: the name that the other interfaces give the generation. */
  GENERATION,
  /** Never exported: the name that the other interfaces give a writer's time. */
  TIME;

  private static final Column[] ALL = values();
  static final int COUNT = ALL.length;
  private static final Map<String, Column> COLUMNS_BY_LABEL =
      Arrays.stream(ALL).collect(Collectors.toMap(column -> column.label, column -> column));

  final String label = name().toLowerCase(Locale.ROOT);

  /**
   * Returns the column with this label, or null. It ignores case and surrounding spaces, and takes
   * a space or a hyphen for an underscore.
   */
  static @Nullable Column find(String text) {
    Column exactMatch = COLUMNS_BY_LABEL.get(text);
    if (exactMatch != null) {
      return exactMatch;
    }
    String name = Row.trim(text).replace(' ', '_').replace('-', '_');
    for (Column column : ALL) {
      if (column.label.equalsIgnoreCase(name)) {
        return column;
      }
    }
    return null;
  }
}
