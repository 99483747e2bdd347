package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * How a key or value is written in its cell. The encoding has its own column, so a file without
 * that column is literal text, and no text is ever mistaken for an encoding.
 */
enum CellEncoding {
  TEXT(""),
  /** Text after an apostrophe, which keeps a spreadsheet from reading it as a formula. */
  APOSTROPHE("apostrophe"),
  /** In CSV it may follow an apostrophe too, because its alphabet includes the plus sign. */
  BASE64("base64");

  private static final Pattern NEGATIVE_NUMBER = Pattern.compile("-[0-9]+(\\.[0-9]+)?");

  final String label;

  CellEncoding(String label) {
    this.label = label;
  }

  /** Throws {@link IllegalArgumentException} if the label is unknown. */
  static CellEncoding parse(String label, Column column) {
    return switch (Row.trimEnds(label).toLowerCase(Locale.ROOT)) {
      case "", "text" -> TEXT;
      case "apostrophe" -> APOSTROPHE;
      case "base64" -> BASE64;
      default ->
          throw new IllegalArgumentException(
              "%s must be empty, text, apostrophe or base64, but is %s"
                  .formatted(column.label, Row.quote(label)));
    };
  }

  /** Returns the most readable encoding that keeps the bytes, and keeps them from being code. */
  static CellEncoding choose(byte[] bytes, FileFormat format) {
    if (!isText(bytes)) {
      return BASE64;
    }
    if (format == FileFormat.JSONL) {
      return TEXT;
    }
    // A spreadsheet that expects another delimiter ignores the quotes and starts a cell here.
    for (int index = 0; index < bytes.length; index++) {
      byte next = bytes[index];
      boolean isDelimiter = next == ';' || next == '\t' || next == '\n' || next == '\r';
      if (isDelimiter && startsFormula(bytes, index + 1)) {
        return BASE64;
      }
    }
    boolean needsApostrophe =
        bytes.length > 0
            && (bytes[0] == '\t' || bytes[0] == '\r' || startsFormula(bytes, 0))
            && !NEGATIVE_NUMBER.matcher(new String(bytes, UTF_8)).matches();
    return needsApostrophe ? APOSTROPHE : TEXT;
  }

  /** Returns whether the bytes are UTF-8 with no control characters but tabs and line ends. */
  private static boolean isText(byte[] bytes) {
    boolean isAscii = true;
    for (byte next : bytes) {
      if (next >= 0 && next < ' ' && next != '\t' && next != '\n' && next != '\r') {
        return false;
      }
      isAscii &= next >= 0;
    }
    return isAscii || Arrays.equals(new String(bytes, UTF_8).getBytes(UTF_8), bytes);
  }

  private static boolean startsFormula(byte[] bytes, int start) {
    int index = start;
    while (index < bytes.length && (bytes[index] == ' ' || bytes[index] == '"')) {
      index++;
    }
    return index < bytes.length && "=+-@".indexOf(bytes[index]) >= 0;
  }

  /** Returns the cell without any apostrophe. */
  String encode(byte[] bytes) {
    return this == BASE64 ? Base64.getEncoder().encodeToString(bytes) : new String(bytes, UTF_8);
  }

  /** Throws {@link IllegalArgumentException} if the cell is not in this encoding. */
  byte[] decode(String cell, Column column) {
    // Some spreadsheets drop the apostrophe when they save.
    String text = this != TEXT && cell.startsWith("'") ? cell.substring(1) : cell;
    if (this == BASE64) {
      try {
        return Base64.getDecoder().decode(Row.trim(text));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s is marked as base64, but is %s".formatted(column.label, Row.quote(cell)), e);
      }
    }

    byte[] bytes = text.getBytes(UTF_8);
    if (hasSurrogate(text) && !new String(bytes, UTF_8).equals(text)) {
      throw new IllegalArgumentException(
          "%s is not valid text in the file's character set; save the file as UTF-8, or use"
                  .formatted(column.label)
              + " --charset, such as --charset windows-1252");
    }
    return bytes;
  }

  private static boolean hasSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return true;
      }
    }
    return false;
  }
}
