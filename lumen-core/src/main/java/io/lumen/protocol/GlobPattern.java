package io.lumen.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The MATCH patterns of Redis, over bytes: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a]} and
 * backslash escapes. Matching takes time proportional to pattern length times key length at most.
 */
public final class GlobPattern {
  private static final int MISMATCH = -1;

  private final byte[] pattern;

  /** The index after the last star, or 0, and the index of each element from there. */
  private final int suffixIndex;

  private final int[] suffixElements;

  /** Throws {@link IllegalArgumentException} if {@code pattern} is longer than the longest key. */
  public GlobPattern(byte[] pattern) {
    checkLength(pattern);
    this.pattern = pattern;
    int start = 0;
    int length = 0;
    int[] elements = new int[pattern.length];
    for (int index = 0; index < pattern.length; index = Math.abs(matchByte(index, (byte) 0))) {
      elements[length] = index;
      start = pattern[index] == '*' ? index + 1 : start;
      length = pattern[index] == '*' ? 0 : length + 1;
    }
    suffixIndex = start;
    suffixElements = Arrays.copyOf(elements, length);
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
    return (pattern.length == 1 && pattern[0] == '*')
        || matchesKey(buffer, offset + Records.HEADER_BYTES, Records.getKeyLength(buffer, offset));
  }

  public boolean matches(byte[] key) {
    return matchesKey(ByteBuffer.wrap(key), 0, key.length);
  }

  private boolean matchesKey(ByteBuffer buffer, int keyOffset, int keyLength) {
    int patternIndex = 0;
    int keyIndex = 0;
    // Only the latest star is ever retried, with one more byte of the key.
    int retryPatternIndex = MISMATCH;
    int retryKeyIndex = 0;
    while (keyIndex < keyLength || patternIndex < pattern.length) {
      if (patternIndex < pattern.length && pattern[patternIndex] == '*') {
        retryPatternIndex = ++patternIndex;
        if (patternIndex == suffixIndex) {
          return keyLength - keyIndex >= suffixElements.length
              && matchesSuffix(buffer, keyOffset + keyLength);
        }
        retryKeyIndex = keyIndex;
        continue;
      }
      boolean hasBoth = patternIndex < pattern.length && keyIndex < keyLength;
      patternIndex =
          hasBoth ? matchByte(patternIndex, buffer.get(keyOffset + keyIndex++)) : MISMATCH;
      if (patternIndex < 0) {
        if (retryPatternIndex == MISMATCH || retryKeyIndex == keyLength) {
          return false;
        }
        patternIndex = retryPatternIndex;
        keyIndex = ++retryKeyIndex;
      }
    }
    return true;
  }

  /** Compares backwards, because numbered keys differ most in their last bytes. */
  private boolean matchesSuffix(ByteBuffer buffer, int keyEnd) {
    int start = keyEnd - suffixElements.length;
    for (int index = suffixElements.length - 1; index >= 0; index--) {
      if (matchByte(suffixElements[index], buffer.get(start + index)) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the index after the pattern element at {@code index}, negated on a mismatch. */
  private int matchByte(int index, byte actual) {
    if (pattern[index] == '[') {
      return matchClass(index + 1, Byte.toUnsignedInt(actual));
    }
    int literalIndex = skipEscape(index);
    return (pattern[index] == '?' || pattern[literalIndex] == actual ? 1 : -1) * (literalIndex + 1);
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
    return (isMember == isNegated ? -1 : 1) * Math.min(index + 1, pattern.length);
  }

  private int skipEscape(int index) {
    return pattern[index] == '\\' && index + 1 < pattern.length ? index + 1 : index;
  }
}
