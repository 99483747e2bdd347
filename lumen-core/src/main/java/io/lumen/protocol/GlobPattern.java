package io.lumen.protocol;

import java.nio.ByteBuffer;

/**
 * The MATCH patterns of Redis, over bytes: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a]} and
 * backslash escapes. Matching takes time proportional to pattern length times key length at most.
 */
public final class GlobPattern {
  private static final int MISMATCH = -1;

  private final byte[] pattern;

  /** Throws {@link IllegalArgumentException} if {@code pattern} is longer than the longest key. */
  public GlobPattern(byte[] pattern) {
    checkLength(pattern);
    this.pattern = pattern;
  }

  /** Throws as the constructor does. */
  public static void checkLength(byte[] pattern) {
    if (pattern.length > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "pattern must be at most %d bytes, but is %d bytes"
              .formatted(Limits.MAX_KEY_BYTES, pattern.length));
    }
  }

  /** Returns whether the key of the encoded record matches. */
  public boolean matchesRecord(ByteBuffer buffer, int offset) {
    return (pattern.length == 1 && pattern[0] == '*') || matches(Records.copyKey(buffer, offset));
  }

  public boolean matches(byte[] key) {
    int patternIndex = 0;
    int keyIndex = 0;
    // Only the last star is ever retried, with one more byte of the key.
    int retryPatternIndex = MISMATCH;
    int retryKeyIndex = 0;
    while (keyIndex < key.length || patternIndex < pattern.length) {
      if (patternIndex < pattern.length && pattern[patternIndex] == '*') {
        retryPatternIndex = ++patternIndex;
        retryKeyIndex = keyIndex;
        continue;
      }
      boolean hasBoth = patternIndex < pattern.length && keyIndex < key.length;
      patternIndex = hasBoth ? matchByte(patternIndex, key[keyIndex++]) : MISMATCH;
      if (patternIndex == MISMATCH) {
        if (retryPatternIndex == MISMATCH || retryKeyIndex == key.length) {
          return false;
        }
        patternIndex = retryPatternIndex;
        keyIndex = ++retryKeyIndex;
      }
    }
    return true;
  }

  /** Returns the index after the pattern element at {@code index}, or {@link #MISMATCH}. */
  private int matchByte(int index, byte actual) {
    if (pattern[index] == '[') {
      return matchClass(index + 1, Byte.toUnsignedInt(actual));
    }
    int literalIndex = skipEscape(index);
    return pattern[index] == '?' || pattern[literalIndex] == actual ? literalIndex + 1 : MISMATCH;
  }

  private int matchClass(int start, int actual) {
    boolean isNegated = start < pattern.length && pattern[start] == '^';
    boolean isMember = false;
    int index = isNegated ? start + 1 : start;
    while (index < pattern.length && pattern[index] != ']') {
      index = skipEscape(index);
      int first = Byte.toUnsignedInt(pattern[index++]);
      int last = first;
      if (index + 1 < pattern.length && pattern[index] == '-' && pattern[index + 1] != ']') {
        last = Byte.toUnsignedInt(pattern[index + 1]);
        index += 2;
      }
      isMember |= actual >= Math.min(first, last) && actual <= Math.max(first, last);
    }
    return isMember == isNegated ? MISMATCH : Math.min(index + 1, pattern.length);
  }

  private int skipEscape(int index) {
    return pattern[index] == '\\' && index + 1 < pattern.length ? index + 1 : index;
  }
}
