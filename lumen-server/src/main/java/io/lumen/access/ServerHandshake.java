package io.lumen.access;

import io.lumen.network.NettyConnection;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.ProtocolException;
import io.lumen.security.Handshake;
import io.netty.channel.ChannelHandlerContext;
import java.security.MessageDigest;
import java.util.List;

/** The accepting side of a {@link Handshake}. The secret that fits the proof decides the role. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in channelInactive.
final class ServerHandshake extends Handshake {
  private final List<Grant> grants;
  private byte[] clientNonce = new byte[0];
  private byte[] serverNonce = new byte[0];

  ServerHandshake(List<Grant> grants) {
    this.grants = grants;
  }

  @Override
  protected void onFrame(ChannelHandlerContext context, Frame frame) {
    if (frame.type() != FrameType.AUTHENTICATE) {
      throw sendRefusal(context, "this node requires a token; pass --credentials DIRECTORY");
    }
    byte[] field = readField(frame);
    if (clientNonce.length == 0) {
      clientNonce = field;
      serverNonce = createNonce();
      sendField(context, serverNonce);
      return;
    }
    for (Grant grant : grants) {
      byte[] expectedProof = computeProof(grant.secret(), CLIENT_SIDE, clientNonce, serverNonce);
      if (MessageDigest.isEqual(expectedProof, field)) {
        sendField(context, computeProof(grant.secret(), SERVER_SIDE, clientNonce, serverNonce));
        context.channel().attr(NettyConnection.ROLE).set(grant.role());
        complete(context);
        return;
      }
    }
    throw sendRefusal(context, "the token or cluster secret is not valid for this cluster");
  }

  private static ProtocolException sendRefusal(ChannelHandlerContext context, String reason) {
    context.writeAndFlush(encodeRefusal(reason));
    return new ProtocolException(reason);
  }
}
