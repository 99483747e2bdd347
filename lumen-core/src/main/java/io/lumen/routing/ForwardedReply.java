package io.lumen.routing;

import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.OutcomeCodes;
import org.jspecify.annotations.Nullable;

/**
 * The body of a reply to a forwarded or relayed frame: one byte for each record of the frame, and
 * for a read then the record of each key whose byte is SAVED, and last the conflict marker of each
 * whose byte is CONFLICT, which release 0.4.0 ignores. The byte is an {@link Outcome}, {@link
 * OutcomeCodes#UNDECIDED} or {@link #OMITTED}. For a write, {@link
 * Request.Write#getSupersedingFingerprint} follows for each SUPERSEDED byte, which release 0.4.0
 * omits and ignores. The only reply to a write whose records are all SAVED is empty.
 */
public final class ForwardedReply {
  /**
   * The result is in another reply. A key that no reply has did not fit, and must be read again.
   */
  public static final int OMITTED = 0xFF;

  private ForwardedReply() {}

  /** Reads the bytes of {@code count} records. An omitted or undecided one has null. */
  static @Nullable Outcome[] decodeOutcomes(ByteSource source, int count) {
    @Nullable Outcome[] outcomes = new Outcome[count];
    for (int index = 0; index < count; index++) {
      int code = source.getUnsignedByte();
      outcomes[index] =
          code == OMITTED || code == OutcomeCodes.UNDECIDED
              ? null
              : OutcomeCodes.decodeOutcome(code);
    }
    return outcomes;
  }
}
