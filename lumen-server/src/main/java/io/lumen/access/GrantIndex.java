package io.lumen.access;

import io.lumen.protocol.Role;
import io.lumen.security.Secret;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a node's grants, with those that reloads have removed, so that the use of a
 * revoked token can be told from a mistyped one. Immutable.
 */
final class GrantIndex {
  static final GrantIndex EMPTY = new GrantIndex(List.of(), List.of());

  private static final int MAX_REVOKED_COUNT = 256;

  /** The most privileged come first, so a node's handshake costs the same with any token count. */
  final List<Grant> grants;

  final List<Secret> clusterSecrets;

  /** The latest come first. */
  private final List<Grant> revokedGrants;

  /** Keyed by {@link Secret#computeDigest}, so the time of a lookup reveals nothing of a secret. */
  private final Map<ByteBuffer, Grant> grantsByDigest = new HashMap<>();

  private GrantIndex(List<Grant> currentGrants, List<Grant> formerGrants) {
    grants =
        currentGrants.stream()
            .filter(this::addIfAbsent)
            .sorted(Comparator.comparing(Grant::role).reversed())
            .toList();
    revokedGrants =
        formerGrants.stream().filter(this::addIfAbsent).limit(MAX_REVOKED_COUNT).toList();
    clusterSecrets =
        currentGrants.stream().filter(it -> it.role() == Role.PEER).map(Grant::secret).toList();
  }

  private boolean addIfAbsent(Grant grant) {
    return grantsByDigest.putIfAbsent(grant.secret().computeDigest(), grant) == null;
  }

  /** Returns the next version. Of two grants with the same secret, the first applies. */
  GrantIndex withGrants(List<Grant> newGrants) {
    return new GrantIndex(newGrants, streamGrants().toList());
  }

  /** Returns the current or revoked grant of a secret's digest, or null. */
  @Nullable Grant findByDigest(ByteBuffer digest) {
    return grantsByDigest.get(digest);
  }

  /** Returns the current or revoked grant whose secret {@code isProven} accepts, or null. */
  @Nullable Grant findByProof(Predicate<Secret> isProven) {
    return streamGrants().filter(it -> isProven.test(it.secret())).findFirst().orElse(null);
  }

  boolean isRevoked(Grant grant) {
    return revokedGrants.contains(grant);
  }

  private Stream<Grant> streamGrants() {
    return Stream.concat(grants.stream(), revokedGrants.stream());
  }
}
