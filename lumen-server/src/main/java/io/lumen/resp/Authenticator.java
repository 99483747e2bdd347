package io.lumen.resp;

import io.lumen.protocol.Role;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Decides what a RESP connection may do. */
@FunctionalInterface
public interface Authenticator {
  /** Gives every connection full access, as a loopback node without credentials does. */
  Authenticator OPEN = (channel, token) -> Role.ADMIN;

  /**
   * Returns the role of the password of AUTH or HELLO, or {@link Role#NONE} if it is wrong. A null
   * {@code token} stands for a connection that has not authenticated.
   */
  Role authenticate(Channel channel, @Nullable String token);
}
