package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.regex.Pattern;

/** Reads a list of keys, one on each line, as an editor or a spreadsheet saves it. */
public final class KeyFile {
  private static final Pattern PADDING = Pattern.compile("^[\\h\\uFEFF]++|(?<![\\h,;])[\\h,;]++$");

  /** A string and its entry in the set. */
  private static final int HEAP_BYTES_PER_KEY = 100;

  private KeyFile() {}

  /**
   * Returns the distinct keys in order. It takes UTF-8, or UTF-16 with a byte order mark, and any
   * line ends. It skips empty lines, and strips white space and trailing separators, except within
   * double quotes. {@code ="0042"} is the key 0042.
   *
   * @param name for errors
   */
  public static SequencedSet<String> readKeys(InputStream input, String name) throws IOException {
    SequencedSet<String> keys = new LinkedHashSet<>();
    var reader = new BufferedReader(ReadingParser.openReader(input, UTF_8));
    int lineNumber = 1;
    long heapBytes = 0;
    for (String line; (line = reader.readLine()) != null; lineNumber++) {
      String cell = unquoteKey(PADDING.matcher(line).replaceAll(""));
      String key = ColumnMapping.removeTextFormula(cell);
      heapBytes += HEAP_BYTES_PER_KEY + key.length();
      if (heapBytes > Runtime.getRuntime().maxMemory() / 2) {
        throw new BackupException(
            "%s has more keys than the heap holds: lineNumber=%d; split it, or raise -Xmx in LUMEN_JAVA_OPTIONS"
                .formatted(name, lineNumber));
      }
      if (!key.isEmpty()) {
        try {
          ColumnMapping.checkNotRounded("1", cell);
          checkKey(key);
        } catch (IllegalArgumentException e) {
          throw new BackupException(
              "%s, line %d: %s".formatted(name, lineNumber, e.getMessage()), e);
        }
        keys.add(key);
      }
    }
    return keys;
  }

  private static String unquoteKey(String text) {
    return text.length() > 1 && text.startsWith("\"") && text.endsWith("\"")
        ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
        : text;
  }

  private static void checkKey(String key) {
    if (key.contains(ReadingParser.UNDECODABLE)) {
      throw new IllegalArgumentException("the key is not valid UTF-8; save the file as UTF-8");
    }
    Limits.checkKeyLength(Limits.encodeText("key", key).length);
  }
}
