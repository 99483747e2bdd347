package io.lumen.resp;

import io.lumen.protocol.ProtocolException;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * Splits the line of an inline command into words, with the quoting rules of redis-cli. Each word
 * is unescaped in place, which is safe because it never grows.
 */
final class InlineSplitter {
  private final ByteBuffer line;
  private final int end;
  private int readOffset;
  private int wordOffset;
  private int writeOffset;

  /** The line is {@code [start, end)}, without its terminator. */
  InlineSplitter(ByteBuffer line, int start, int end) {
    this.line = line;
    this.end = end;
    readOffset = start;
  }

  /** Moves to the next word, and returns false if there is none. */
  boolean readWord() {
    while (readOffset < end && isBlank(line.get(readOffset))) {
      readOffset++;
    }
    if (readOffset == end) {
      return false;
    }
    wordOffset = readOffset;
    writeOffset = readOffset;
    byte first = line.get(readOffset);
    if (first == '"' || first == '\'') {
      readOffset++;
      readQuoted(first);
    } else {
      while (readOffset < end && !isBlank(line.get(readOffset))) {
        readOffset++;
      }
      writeOffset = readOffset;
    }
    return true;
  }

  int getWordOffset() {
    return wordOffset;
  }

  int getWordLength() {
    return writeOffset - wordOffset;
  }

  private void readQuoted(byte quote) {
    for (byte next = readQuotedByte(); next != quote; next = readQuotedByte()) {
      if (next == '\\' && quote == '"') {
        next = readEscape();
      } else if (next == '\\' && readOffset < end && line.get(readOffset) == quote) {
        next = readQuotedByte();
      }
      line.put(writeOffset++, next);
    }
    if (readOffset < end && !isBlank(line.get(readOffset))) {
      throw new ProtocolException("a closing quote must be followed by a space");
    }
  }

  private byte readEscape() {
    byte code = readQuotedByte();
    if (code == 'x'
        && end - readOffset >= 2
        && HexFormat.isHexDigit(line.get(readOffset))
        && HexFormat.isHexDigit(line.get(readOffset + 1))) {
      int high = HexFormat.fromHexDigit(readQuotedByte());
      return (byte) (high << 4 | HexFormat.fromHexDigit(readQuotedByte()));
    }
    int index = "nrtba".indexOf(code);
    return index < 0 ? code : (byte) "\n\r\t\b\u0007".charAt(index);
  }

  private byte readQuotedByte() {
    if (readOffset == end) {
      throw new ProtocolException("unbalanced quotes in request");
    }
    return line.get(readOffset++);
  }

  private static boolean isBlank(byte value) {
    return value == ' ' || value == '\t';
  }
}
