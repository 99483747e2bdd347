package io.lumen.access;

import io.lumen.protocol.Role;

/**
 * The result of presenting a token.
 *
 * @param role {@code NONE} after a failure
 * @param failureMessage for the client; empty after success
 */
public record Authentication(Role role, String failureMessage) {
  /** Returns a success, or for {@code NONE} the failure of an unknown token. */
  public static Authentication forRole(Role role) {
    return new Authentication(role, role == Role.NONE ? Rejection.INVALID_TOKEN.message : "");
  }
}
