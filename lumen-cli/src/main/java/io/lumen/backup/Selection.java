package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.ScanPage;
import io.lumen.protocol.GlobPattern;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Records;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.Router;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The records that an export has: those of a cut-off or the live ones, of all keys or of some. */
public final class Selection {
  public static final Selection ALL = new Selection(null, null, null);

  final @Nullable Instant cutoffTime;
  final byte @Nullable [] pattern;
  private final @Nullable GlobPattern glob;
  private final @Nullable SequencedSet<String> keys;

  /** A key must both match {@code pattern} and be among {@code keys}; null selects all. */
  public Selection(
      @Nullable Instant cutoffTime, @Nullable String pattern, @Nullable SequencedSet<String> keys) {
    this.cutoffTime = cutoffTime;
    this.pattern = pattern == null ? null : Limits.encodeText("--match", pattern);
    this.keys = keys;
    glob = this.pattern == null ? null : new GlobPattern(this.pattern);
  }

  public boolean hasKeyList() {
    return keys != null;
  }

  /** Returns the listed keys that match. */
  List<String> findListedKeys() {
    return keys == null
        ? List.of()
        : keys.stream().filter(key -> glob == null || glob.matches(key.getBytes(UTF_8))).toList();
  }

  boolean includesRecord(ByteBuffer buffer, int offset) {
    return (glob == null || glob.matchesRecord(buffer, offset))
        && (keys == null || isListed(keys, Records.copyKey(buffer, offset)));
  }

  private static boolean isListed(SequencedSet<String> keys, byte[] key) {
    String text = new String(key, UTF_8);
    return keys.contains(text) && Arrays.equals(text.getBytes(UTF_8), key);
  }

  /** Requests one page of an export, which the audit log shows as such. */
  CompletableFuture<ScanPage> requestPage(
      Router router, long cursor, PartitionRange range, int count) {
    return cutoffTime == null
        ? router.scanVersions(cursor, range, count, pattern)
        : router
            .getCutoffs()
            .scan(cutoffTime.getEpochSecond(), cursor, range, count, pattern, true);
  }
}
