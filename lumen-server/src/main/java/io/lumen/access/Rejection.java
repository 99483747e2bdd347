package io.lumen.access;

/** Why a node has rejected a token or cluster secret. The names are results in the audit log. */
enum Rejection {
  INVALID_TOKEN("the token is not valid for this cluster"),
  REVOKED_TOKEN("the token is not valid for this cluster; it was revoked"),
  EXPIRED_TOKEN("the token has expired"),
  WRONG_USERNAME("the username must be the token's name, or default");

  final String message;

  Rejection(String message) {
    this.message = message;
  }
}
