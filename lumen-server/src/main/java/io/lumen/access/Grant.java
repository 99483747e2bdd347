package io.lumen.access;

import io.lumen.protocol.Role;
import io.lumen.security.NamedToken;
import io.lumen.security.Secret;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whoever knows the secret has the role.
 *
 * @param name null for a line of a role's own file
 * @param expiry null if it does not expire
 */
record Grant(Role role, Secret secret, @Nullable String name, @Nullable Instant expiry) {
  Grant(Role role, Secret secret) {
    this(role, secret, null, null);
  }

  Grant(NamedToken token) {
    this(token.role(), new Secret(token.text()), token.name(), token.expiry());
  }

  String getPrincipal() {
    return name != null ? name : role.name().toLowerCase(Locale.ROOT);
  }

  boolean isExpired() {
    return expiry != null && !Instant.now().isBefore(expiry);
  }

  /** A null {@code username} stands for a client that has sent none. */
  boolean acceptsUsername(@Nullable String username) {
    return name == null || username == null || username.equals(name) || username.equals("default");
  }

  /** Returns whether a connection of {@code other} may continue under this grant. */
  boolean hasSameIdentity(Grant other) {
    return role == other.role && Objects.equals(name, other.name);
  }
}
