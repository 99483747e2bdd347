package io.lumen.access;

import io.lumen.protocol.Role;
import io.lumen.security.Secret;

/** Whoever knows the secret has the role. */
record Grant(Role role, Secret secret) {}
