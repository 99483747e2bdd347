package io.lumen.resp;

import io.lumen.protocol.Generations;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;

/**
 * Parses the versions of writes, with no allocation for their usual forms. Instances are reused.
 */
final class VersionParser {
  private static final int MAX_GENERATION_DIGITS = Long.toString(Generations.MAX).length();

  private long generation;
  private long sequence;

  /** Returns whether the range is a valid SEQUENCE or GENERATION:SEQUENCE of unsigned decimals. */
  boolean tryParse(ByteBuffer buffer, int offset, int length) {
    generation = 0;
    sequence = Arguments.parseDigits(buffer, offset, length);
    return sequence >= 0 || tryParseWithGeneration(buffer, offset, length);
  }

  private boolean tryParseWithGeneration(ByteBuffer buffer, int offset, int length) {
    for (int index = 1; index < length && index <= MAX_GENERATION_DIGITS; index++) {
      if (buffer.get(offset + index) == ':') {
        generation = Arguments.parseDigits(buffer, offset, index);
        sequence = Arguments.parseDigits(buffer, offset + index + 1, length - index - 1);
        return generation >= 0 && generation <= Generations.MAX && sequence >= 0;
      }
    }
    return false;
  }

  /** Parses an argument as {@link KeyVersion#parseWritten} does, and throws what that throws. */
  void parseArgument(Arguments arguments, int index) {
    if (!tryParse(arguments.getBuffer(), arguments.getOffset(index), arguments.getLength(index))) {
      KeyVersion version = KeyVersion.parseWritten("version", arguments.getText(index));
      generation = version.generation();
      sequence = version.sequence();
    }
  }

  /** Parses the generation of a reset, or throws {@link IllegalArgumentException}. */
  void parseResetArgument(Arguments arguments, int index) {
    try {
      generation = arguments.parseNumber(index, "generation", Generations.MAX);
      Generations.checkReset(generation);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          e.getMessage() + Command.METER_RESET.describeArguments(), e);
    }
    sequence = Records.ABSENT;
  }

  long getGeneration() {
    return generation;
  }

  long getSequence() {
    return sequence;
  }
}
