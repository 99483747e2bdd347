package io.lumen.cutoff;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * What a {@link Transfer} stores for the positions before {@code end}.
 *
 * @param conflicts the records for the conflict space
 * @param hasSingleVoterAnswer whether a key's highest answer is that of one voter, which a further
 *     home may have rejected
 * @param hasUndecidedKey whether a further home could decide a key that has a conflict marker
 * @param markedKeys the keys that have a conflict marker in {@code records}
 */
record MergedPage(
    long end,
    ByteBuffer records,
    ByteBuffer conflicts,
    boolean hasSingleVoterAnswer,
    boolean hasUndecidedKey,
    List<byte[]> markedKeys) {}
