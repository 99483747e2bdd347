package io.lumen.access;

import io.lumen.audit.ConnectionAudit;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Role;
import io.lumen.security.Handshake;
import io.netty.channel.ChannelHandlerContext;
import java.security.MessageDigest;

/** The accepting side of a {@link Handshake}. The secret that fits the proof decides the role. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in channelInactive.
final class ServerHandshake extends Handshake {
  private final GrantTable grants;
  private byte[] clientNonce = new byte[0];
  private byte[] serverNonce = new byte[0];

  ServerHandshake(GrantTable grants) {
    this.grants = grants;
  }

  @Override
  protected void onFrame(ChannelHandlerContext context, Frame frame) {
    if (frame.type() != FrameType.AUTHENTICATE) {
      ConnectionAudit.forChannel(context.channel()).logMissingToken();
      throw sendRefusal(context, "this node requires a token; pass --credentials DIRECTORY");
    }
    byte[] field = readField(frame);
    if (clientNonce.length == 0) {
      clientNonce = field;
      serverNonce = createNonce();
      sendField(context, serverNonce);
      return;
    }
    Grant grant =
        grants
            .getIndex()
            .findByProof(
                secret ->
                    MessageDigest.isEqual(
                        computeProof(secret, CLIENT_SIDE, clientNonce, serverNonce), field));
    Rejection rejection = grants.authenticateChannel(context.channel(), grant, null);
    if (grant == null) {
      throw sendRefusal(context, "the token or cluster secret is not valid for this cluster");
    } else if (rejection != null) {
      throw sendRefusal(context, rejection.message);
    }
    sendField(context, computeProof(grant.secret(), SERVER_SIDE, clientNonce, serverNonce));
    if (grant.role() == Role.PEER) {
      grants.allowReauthentication(context.channel());
    }
    complete(context);
  }

  private static ProtocolException sendRefusal(ChannelHandlerContext context, String reason) {
    context.writeAndFlush(encodeRefusal(reason));
    return new ProtocolException(reason);
  }
}
