package io.lumen.backup;

/** How a file writes its sequences. */
public interface SequenceFormat {
  /** Plain digits, as in an export. */
  SequenceFormat INTEGER =
      new SequenceFormat() {
        @Override
        public boolean matchesSyntax(String text) {
          return Row.findSequence(text) >= 0;
        }

        @Override
        public long parseSequence(String text) {
          long sequence = Row.findSequence(text);
          if (sequence < 0) {
            throw new IllegalArgumentException(
                "the sequence %s is not %s".formatted(Row.quote(text), describeSyntax()));
          }
          return sequence;
        }

        @Override
        public String describeSyntax() {
          return "an integer from 0 to %d in plain digits (a date or time needs --time-format)"
              .formatted(Long.MAX_VALUE);
        }
      };

  /** Returns whether the text has this format's form, even if {@link #parseSequence} rejects it. */
  boolean matchesSyntax(String text);

  /** Throws {@link IllegalArgumentException}, which names the cause, if the text is no sequence. */
  long parseSequence(String text);

  /** Returns what a sequence must be, for an error message. */
  String describeSyntax();
}
