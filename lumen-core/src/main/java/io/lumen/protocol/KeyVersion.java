package io.lumen.protocol;

import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The version of a key without its value, ordered by generation, sequence and deletion. A key never
 * returns to a lower one. Its text is {@code G:42}, {@code G:42:deleted} or {@code G:none}.
 *
 * @param generation 0, or the Unix milliseconds at which the meter's sequence restarted
 * @param sequence -1 if the key was never written, or was just reset
 * @param isDeleted whether the readings up to {@code sequence} are deleted
 */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
public record KeyVersion(long generation, long sequence, boolean isDeleted)
    implements Comparable<KeyVersion> {
  /** The version of a key that has no record. */
  public static final KeyVersion NEVER_WRITTEN = new KeyVersion(0, Records.ABSENT, false);

  private static final Pattern TEXT =
      Pattern.compile("(\\d{1,13}):(?:none|(\\d{1,19})(:deleted)?)");
  private static final Pattern WRITTEN_TEXT = Pattern.compile("(?:(\\d{1,13}):)?\\+?0*(\\d{1,19})");
  private static final int MAX_QUOTED_LENGTH = 64;

  /**
   * Returns the version of an encoded record.
   *
   * @hidden
   */
  public static KeyVersion fromRecord(ByteBuffer buffer, int offset) {
    return new KeyVersion(
        Records.getGeneration(buffer, offset),
        Records.getSequence(buffer, offset),
        Records.isTombstone(buffer, offset) && !Records.isResetMarker(buffer, offset));
  }

  /** Parses the result of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static KeyVersion parseText(String parameter, String text) {
    Matcher matcher = TEXT.matcher(text);
    if (matcher.matches()) {
      long generation = Long.parseLong(matcher.group(1));
      boolean hasSequence = matcher.group(2) != null;
      long sequence = hasSequence ? Long.parseUnsignedLong(matcher.group(2)) : Records.ABSENT;
      if (generation <= Generations.MAX && (sequence >= 0 || !hasSequence)) {
        return new KeyVersion(generation, sequence, matcher.group(3) != null);
      }
    }
    throw new IllegalArgumentException(
        "%s must be a key's version, such as 0:9000, but is '%s'"
            .formatted(parameter, truncateText(text)));
  }

  /**
   * Parses the version that a writer names: {@code GENERATION:SEQUENCE}, or a plain sequence for
   * generation 0. Other text throws {@link IllegalArgumentException}.
   */
  public static KeyVersion parseWritten(String parameter, String text) {
    Matcher matcher = WRITTEN_TEXT.matcher(text);
    if (matcher.matches()) {
      long generation = matcher.group(1) == null ? 0 : Long.parseLong(matcher.group(1));
      long sequence = Long.parseUnsignedLong(matcher.group(2));
      if (generation <= Generations.MAX && sequence >= 0) {
        return new KeyVersion(generation, sequence, false);
      }
    }
    throw new IllegalArgumentException(
        "%s must be SEQUENCE or GENERATION:SEQUENCE, with a sequence of 0 to %d and a generation in Unix milliseconds, but is '%s'"
            .formatted(parameter, Long.MAX_VALUE, truncateText(text)));
  }

  private static String truncateText(String text) {
    return text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH));
  }

  /** Returns whether this is the version of a reading: not deleted, just reset or never written. */
  public boolean hasReading() {
    return sequence != Records.ABSENT && !isDeleted;
  }

  /** Returns whether this version replaces {@code other}. */
  public boolean isAbove(KeyVersion other) {
    return compareTo(other) > 0;
  }

  /** Returns the lowest version that replaces this one. */
  KeyVersion computeSuccessor() {
    if (hasReading()) {
      return new KeyVersion(generation, sequence, true);
    }
    return sequence == Long.MAX_VALUE
        ? new KeyVersion(generation + 1, Records.ABSENT, false)
        : new KeyVersion(generation, sequence + 1, false);
  }

  @Override
  public int compareTo(KeyVersion other) {
    int order = Long.compare(generation, other.generation);
    order = order != 0 ? order : Long.compare(sequence, other.sequence);
    return order != 0 ? order : Boolean.compare(isDeleted, other.isDeleted);
  }

  @Override
  public String toString() {
    return generation
        + ":"
        + (sequence == Records.ABSENT ? "none" : Long.toString(sequence))
        + (isDeleted ? ":deleted" : "");
  }
}
