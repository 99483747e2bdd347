package io.lumen.backup;

import java.util.regex.Pattern;

/** How a file writes its sequences. */
public interface SequenceFormat {
  /** Plain digits, as in an export, or GENERATION:SEQUENCE. */
  SequenceFormat INTEGER =
      new SequenceFormat() {
        private static final Pattern CLOCK_TIME = Pattern.compile("([01]?[0-9]|2[0-4]):[0-5][0-9]");

        @Override
        public boolean matchesSyntax(String text) {
          return Row.isVersion(text);
        }

        @Override
        public Sequence parseSequence(String text) {
          if (!Row.isVersion(text)) {
            throw new IllegalArgumentException(
                "the sequence %s is not %s".formatted(Row.quote(text), describeSyntax()));
          }
          if (CLOCK_TIME.matcher(text).matches()) {
            throw new IllegalArgumentException(
                ("the sequence %s may be a time of day or GENERATION:SEQUENCE; select a date too"
                        + " and add --time-format, or use --generation-column")
                    .formatted(Row.quote(text)));
          }
          return new Sequence(text, false);
        }

        @Override
        public String describeSyntax() {
          return "an integer from 0 to %d in plain digits (a date or time needs --time-format)"
              .formatted(Long.MAX_VALUE);
        }
      };

  /**
   * A parsed sequence.
   *
   * @param cell its text in a file with the standard columns
   * @param isRepeatedTime whether it is the later instant of a local time that occurs twice
   */
  record Sequence(String cell, boolean isRepeatedTime) {}

  /** Returns whether the text has this format's form, even if {@link #parseSequence} rejects it. */
  boolean matchesSyntax(String text);

  /** Throws {@link IllegalArgumentException}, which names the cause, if the text is no sequence. */
  Sequence parseSequence(String text);

  /** Returns what a sequence must be, for an error message. */
  String describeSyntax();
}
