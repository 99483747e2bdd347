package io.lumen.protocol;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The version of a key without its value, in the order of {@link Records#compareIgnoringValues}. A
 * reset names the one that it replaces. A key never returns to an earlier one.
 *
 * @param sequence {@link Records#ABSENT} if the key was never written, or was just reset
 * @param isDeleted whether the readings up to {@code sequence} are deleted
 */
public record KeyVersion(int generation, long sequence, boolean isDeleted)
    implements Comparable<KeyVersion> {
  public static final KeyVersion NEVER_WRITTEN = new KeyVersion(0, Records.ABSENT, false);

  private static final Pattern TEXT = Pattern.compile("(\\d{1,2}):(?:none|(\\d{1,19})(:deleted)?)");
  private static final int MAX_QUOTED_LENGTH = 64;
  private static final Comparator<KeyVersion> ORDER =
      Comparator.comparingInt(KeyVersion::generation)
          .thenComparingLong(KeyVersion::sequence)
          .thenComparing(KeyVersion::isDeleted);

  public static KeyVersion fromRecord(ByteBuffer buffer, int offset) {
    return new KeyVersion(
        Records.getGeneration(buffer, offset),
        Records.getSequence(buffer, offset),
        Records.isTombstone(buffer, offset) && !Records.isResetMarker(buffer, offset));
  }

  public static KeyVersion decode(ByteSource source) {
    return new KeyVersion(source.getUnsignedByte(), source.getLong(), source.getBoolean());
  }

  public ByteSink encode(ByteSink sink) {
    return sink.putByte(generation).putLong(sequence).putBoolean(isDeleted);
  }

  /** Parses the result of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static KeyVersion parseText(String parameter, String text) {
    Matcher matcher = TEXT.matcher(text);
    if (matcher.matches()) {
      int generation = Integer.parseInt(matcher.group(1));
      boolean hasSequence = matcher.group(2) != null;
      long sequence = hasSequence ? Long.parseUnsignedLong(matcher.group(2)) : Records.ABSENT;
      if (generation <= Records.MAX_GENERATION && (sequence >= 0 || !hasSequence)) {
        return new KeyVersion(generation, sequence, matcher.group(3) != null);
      }
    }
    throw new IllegalArgumentException(
        "%s must be a key's version, such as 0:9000, but is '%s'"
            .formatted(parameter, text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH))));
  }

  /**
   * Parses {@code GENERATION:SEQUENCE} as the version that a delete stores, or throws {@link
   * IllegalArgumentException}.
   */
  public static KeyVersion parseDeletion(String parameter, String text) {
    KeyVersion version = parseText(parameter, text);
    if (version.sequence == Records.ABSENT) {
      throw new IllegalArgumentException(
          "%s must have a sequence, but is '%s'".formatted(parameter, text));
    }
    return new KeyVersion(version.generation, version.sequence, true);
  }

  /** Returns whether only a reset can have led from {@code earlier} to this version. */
  public boolean isResetSince(KeyVersion earlier) {
    return generation > earlier.generation
        && (sequence == Records.ABSENT || sequence < earlier.sequence);
  }

  @Override
  public int compareTo(KeyVersion other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return generation
        + ":"
        + (sequence == Records.ABSENT ? "none" : Long.toString(sequence))
        + (isDeleted ? ":deleted" : "");
  }
}
