package io.lumen.quorum;

import java.nio.ByteBuffer;

/** The whole records of one key's undecided version. They are valid only during the callback. */
public interface TieVotes {
  ByteBuffer getBuffer();

  /** Returns the offset of a home's record, or -1 if it has not voted with that version. */
  int findOffset(int homeIndex);
}
