package io.lumen.cutoff;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Transfer} stores for the positions before {@code end}.
 *
 * @param conflicts the records for the conflict space
 * @param hasTie whether the earlier arrival has decided between two values of one version
 * @param hasSingleVoterAnswer whether a key's highest answer is that of one voter, which a further
 *     home may have rejected
 * @param undecidedKey a key that {@code records} omits because only a further home can decide its
 *     answer, or null if there is none
 */
record MergedPage(
    long end,
    ByteBuffer records,
    ByteBuffer conflicts,
    boolean hasTie,
    boolean hasSingleVoterAnswer,
    byte @Nullable [] undecidedKey) {}
