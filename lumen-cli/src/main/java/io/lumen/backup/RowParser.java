package io.lumen.backup;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Splits one file format into rows. Malformed input throws {@link IllegalArgumentException}. */
interface RowParser {
  /** Returns the next row that is not empty, or null at the end. */
  @Nullable Row readRow() throws IOException;

  /** Returns whether the file has a header that names {@code column}. */
  default boolean hasHeaderColumn(Column column) {
    return false;
  }

  /** Returns the line on which the row that was last read, or is being read, starts. */
  long getLineNumber();

  /** Returns how many headers so far had the column that marks an export. */
  default int getExportHeaderCount() {
    return 0;
  }
}
