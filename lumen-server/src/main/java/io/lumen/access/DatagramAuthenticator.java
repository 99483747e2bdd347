package io.lumen.access;

import io.lumen.membership.DatagramSender;
import io.lumen.membership.RateLimiter;
import io.lumen.network.Address;
import io.lumen.network.Scheduler;
import io.lumen.security.ReloadingSupplier;
import io.lumen.security.Secret;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authenticates datagrams with the cluster secret, and rejects replays without a clock. Each
 * process has a random session ID, and each datagram has this prefix and suffix:
 *
 * <pre>
 *  0  int64  the sender's session
 *  8  int64  the sender's counter, from 1
 * 16  int64  the receiver's session as the sender knows it, or 0
 * 24  int64  0, or in a returned datagram the counter of the original
 * 32  payload, then 16 bytes of the HMAC-SHA-256 of all that precedes them
 * </pre>
 *
 * <p>Invariant: a payload is delivered only by the process whose session it names, and only once. A
 * datagram that names another session is returned to its sender, which thereby learns the session
 * and sends the payload again. So a recording is useless at another node and after a restart.
 *
 * <p>Not thread-safe: the heartbeat thread owns it.
 */
public final class DatagramAuthenticator implements DatagramSender {
  private static final Logger LOG = LoggerFactory.getLogger(DatagramAuthenticator.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int COUNTER_OFFSET = 8;
  private static final int RECEIVER_SESSION_OFFSET = 16;
  private static final int RETURNED_COUNTER_OFFSET = 24;
  private static final int HEADER_BYTES = 32;
  private static final int TAG_BYTES = 16;
  private static final int RECENT_SEND_COUNT = 1_024;

  /** Above this many known sessions, a new session makes it safe to forget them all. */
  private static final int MAX_SESSION_COUNT = 16_384;

  private final DatagramSender socket;
  private final RandomGenerator random;
  private final Supplier<List<Mac>> macs;
  private final RateLimiter logLimiter;
  private final Map<Address, Long> sessionsByDestination = new HashMap<>();
  private final Map<Long, ReplayWindow> windowsBySession = new HashMap<>();

  /** The destination of each recent counter, until that datagram has been returned once. */
  private final @Nullable Address[] recentDestinations = new Address[RECENT_SEND_COUNT];

  private long session;
  private long counter;

  /** Signs with the first of {@code secrets}, and accepts any. {@code random} must be secure. */
  DatagramAuthenticator(
      Supplier<List<Secret>> secrets,
      DatagramSender socket,
      Scheduler scheduler,
      RandomGenerator random) {
    logLimiter = new RateLimiter(scheduler, LOG_INTERVAL_NANOS);
    this.socket = socket;
    this.random = random;
    macs = new ReloadingSupplier<>(secrets, list -> list.stream().map(Secret::createMac).toList());
    startSession();
  }

  private void startSession() {
    session = random.nextLong() | 1;
    sessionsByDestination.clear();
    windowsBySession.clear();
  }

  @Override
  public void send(Address destination, ByteBuffer payload) {
    sendSigned(destination, sessionsByDestination.getOrDefault(destination, 0L), 0, payload);
  }

  private void sendSigned(
      Address destination, long receiverSession, long returnedCounter, ByteBuffer payload) {
    counter++;
    recentDestinations[toRecentIndex(counter)] = returnedCounter == 0 ? destination : null;
    ByteBuffer datagram =
        ByteBuffer.allocate(HEADER_BYTES + payload.remaining() + TAG_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    datagram.putLong(session).putLong(counter).putLong(receiverSession).putLong(returnedCounter);
    datagram.put(payload.duplicate());
    datagram.put(computeTag(macs.get().getFirst(), datagram.slice(0, datagram.position())));
    socket.send(destination, datagram.flip());
  }

  /** Returns whether the datagram was signed by a holder of the cluster secret. */
  boolean isAuthentic(ByteBuffer datagram) {
    int signedBytes = datagram.remaining() - TAG_BYTES;
    if (signedBytes < HEADER_BYTES) {
      return false;
    }
    byte[] tag = new byte[TAG_BYTES];
    datagram.get(datagram.position() + signedBytes, tag);
    for (Mac mac : macs.get()) {
      if (MessageDigest.isEqual(
          computeTag(mac, datagram.slice(datagram.position(), signedBytes)), tag)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the payload of a received datagram, or null if there is none to deliver. */
  public @Nullable ByteBuffer unwrap(Address source, ByteBuffer received) {
    if (!isAuthentic(received)) {
      if (logLimiter.tryAcquire()) {
        LOG.warn(
            "Dropped a datagram from {} that is not signed with this cluster's secret", source);
      }
      return null;
    }
    ByteBuffer datagram = received.slice().order(ByteOrder.LITTLE_ENDIAN);
    long senderSession = datagram.getLong(0);
    long senderCounter = datagram.getLong(COUNTER_OFFSET);
    long returnedCounter = datagram.getLong(RETURNED_COUNTER_OFFSET);
    ByteBuffer payload =
        datagram
            .slice(HEADER_BYTES, datagram.limit() - HEADER_BYTES - TAG_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    if (windowsBySession.size() + sessionsByDestination.size() > MAX_SESSION_COUNT) {
      startSession();
    }
    if (datagram.getLong(RECEIVER_SESSION_OFFSET) != session) {
      if (returnedCounter == 0) {
        sendSigned(source, senderSession, senderCounter, payload);
      }
      return null;
    }
    if (returnedCounter != 0) {
      resendReturned(senderSession, returnedCounter, payload);
      return null;
    }
    ReplayWindow window =
        windowsBySession.computeIfAbsent(senderSession, unused -> new ReplayWindow());
    return window.tryAccept(senderCounter) ? payload : null;
  }

  private void resendReturned(long receiverSession, long returnedCounter, ByteBuffer payload) {
    int index = toRecentIndex(returnedCounter);
    Address destination = recentDestinations[index];
    if (destination != null && counter - returnedCounter < RECENT_SEND_COUNT) {
      recentDestinations[index] = null;
      sessionsByDestination.put(destination, receiverSession);
      sendSigned(destination, receiverSession, 0, payload);
    }
  }

  private static int toRecentIndex(long counter) {
    return Math.floorMod(counter, RECENT_SEND_COUNT);
  }

  private static byte[] computeTag(Mac mac, ByteBuffer signed) {
    mac.update(signed);
    return Arrays.copyOf(mac.doFinal(), TAG_BYTES);
  }
}
