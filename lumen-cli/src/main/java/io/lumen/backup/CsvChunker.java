package io.lumen.backup;

import java.io.CharArrayReader;
import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits CSV text into chunks of whole lines, which probably are whole rows. */
final class CsvChunker {
  /** {@code text[0, length)} follows {@code precedingLineCount} lines of the file. */
  @SuppressWarnings("ArrayRecordComponent")
  record Chunk(char[] text, int length, long precedingLineCount) {
    Reader openReader() {
      return new CharArrayReader(text, 0, length);
    }
  }

  private static final int MAX_CARRIED_CHARS = 1 << 20;

  private final Reader reader;
  private final int chunkChars;

  /** What was read after the last chunk. */
  private char[] carriedText = {};

  private long lineCount;
  private boolean isAtEnd;

  CsvChunker(Reader reader, long precedingLineCount, int chunkChars) {
    this.reader = reader;
    this.chunkChars = chunkChars;
    lineCount = precedingLineCount;
  }

  long getLineCount() {
    return lineCount;
  }

  /** Returns whether {@link #readChunk} finds input without waiting for it. */
  boolean isReady() throws IOException {
    return reader.ready();
  }

  /** Returns null if no row ends in the remaining text, or in a bounded part of it. */
  @Nullable Chunk readChunk() throws IOException {
    while (!isAtEnd && carriedText.length < MAX_CARRIED_CHARS) {
      var buffer = CharBuffer.allocate(2 * carriedText.length + chunkChars).put(carriedText);
      while (!isAtEnd && buffer.hasRemaining()) {
        isAtEnd = reader.read(buffer) < 0;
      }
      Chunk chunk = splitText(buffer.array(), buffer.position());
      if (chunk.length() > 0) {
        return chunk;
      }
    }
    return null;
  }

  /**
   * Ends the chunk at the last line feed that follows an even number of quotes. A quote within an
   * unquoted cell can make that a position within a quoted one.
   */
  private Chunk splitText(char[] text, int length) {
    int end = 0;
    int endLineCount = 0;
    int textLineCount = 0;
    boolean isQuoted = false;
    for (int index = 0; index < length; index++) {
      char next = text[index];
      if (next > '"') {
        continue;
      }
      isQuoted ^= next == '"';
      if (next == '\r' || (next == '\n' && (index == 0 || text[index - 1] != '\r'))) {
        textLineCount++;
      }
      if (next == '\n' && !isQuoted) {
        end = index + 1;
        endLineCount = textLineCount;
      }
    }
    var chunk = new Chunk(text, end, lineCount);
    lineCount += endLineCount;
    carriedText = Arrays.copyOfRange(text, end, length);
    return chunk;
  }

  /** Returns the latest chunks, {@code unreadChunks}, and all text after them. */
  Reader openRemainder(List<Chunk> unreadChunks) throws IOException {
    int charCount = carriedText.length + unreadChunks.stream().mapToInt(Chunk::length).sum();
    var remainder = new PushbackReader(isAtEnd ? Reader.nullReader() : reader, charCount + 1);
    remainder.unread(carriedText);
    for (Chunk chunk : unreadChunks.reversed()) {
      remainder.unread(chunk.text(), 0, chunk.length());
    }
    return remainder;
  }
}
