package io.lumen.resp;

import io.lumen.access.Authentication;
import io.lumen.protocol.Role;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Decides what a RESP connection may do. */
@FunctionalInterface
public interface Authenticator {
  /** Gives every connection full access, as a loopback node without credentials does. */
  Authenticator OPEN = (channel, username, token) -> Authentication.forRole(Role.ADMIN);

  /** See {@link io.lumen.access.AccessControl#authenticateToken}. */
  Authentication authenticate(Channel channel, @Nullable String username, @Nullable String token);
}
