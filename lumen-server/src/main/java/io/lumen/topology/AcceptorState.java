package io.lumen.topology;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;

/**
 * An acceptor's promise and accepted value for one epoch. It is stored, and is also the body of
 * every Paxos reply.
 *
 * @param acceptedBallot 0 if no value was accepted
 * @param acceptedRing the encoded ring that was accepted, or no bytes
 */
@SuppressWarnings("ArrayRecordComponent")
record AcceptorState(int epoch, long promisedBallot, long acceptedBallot, byte[] acceptedRing) {
  static AcceptorState createEmpty(int epoch) {
    return new AcceptorState(epoch, 0, 0, new byte[0]);
  }

  static AcceptorState decode(ByteSource source) {
    return new AcceptorState(
        source.getInt(), source.getLong(), source.getLong(), source.getBytes());
  }

  ByteSink encode(ByteSink sink) {
    return sink.putInt(epoch)
        .putLong(promisedBallot)
        .putLong(acceptedBallot)
        .putBytes(acceptedRing);
  }
}
