package io.lumen.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One message on the peer port.
 *
 * <pre>
 *  0  int32  body length
 *  4  int16  type
 *  6  int16  status
 *  8  int48  request ID
 * 14  int16  allowance
 * 16  int32  epoch
 * 20  int32  required epoch, or send interval
 * 24  int64  durable commit
 * 32  body
 * </pre>
 *
 * @param epoch the epoch of the sender's ring, or 0 if it has none
 * @param requiredEpoch the epoch at which the request's partitions last changed homes; in a reply,
 *     the microseconds that the sender should leave between its packets, in the low 20 bits, and
 *     from feature level 5 on the node's load; see {@link #encodeLoad}
 * @param durableCommit the sender's last fsynced commit number, or 0 from a client
 * @param allowance in a request, the milliseconds until its deadline; in a reply, the KiB of
 *     requests of its request's {@link TrafficClass} that may be unanswered on the connection.
 *     Unsigned; 0 means no limit.
 * @param body little-endian; a received body is valid only during the callback that delivers it
 */
public record Frame(
    FrameType type,
    Status status,
    long requestId,
    int epoch,
    int requiredEpoch,
    long durableCommit,
    int allowance,
    ByteBuffer body) {
  public static final int HEADER_BYTES = 32;

  /** The bytes "-ERR" as a length. */
  private static final int RESP_ERROR_PREFIX = 0x5252452D;

  public static final int MAX_BODY_BYTES = 4 << 20;
  public static final ByteBuffer EMPTY_BODY = ByteBuffer.allocate(0).order(ByteOrder.LITTLE_ENDIAN);

  private static final int TYPE_OFFSET = 4;
  private static final int STATUS_OFFSET = 6;
  private static final int REQUEST_ID_OFFSET = 8;
  private static final int EPOCH_OFFSET = 16;
  private static final int REQUIRED_EPOCH_OFFSET = 20;
  private static final int DURABLE_COMMIT_OFFSET = 24;
  private static final int REQUEST_ID_BITS = 48;
  private static final long REQUEST_ID_MASK = (1L << REQUEST_ID_BITS) - 1;
  private static final int MAX_ALLOWANCE = 0xFFFF;
  private static final int CREDIT_UNIT_BYTES = 1 << 10;
  private static final int SEND_INTERVAL_BITS = 20;
  private static final int MAX_PACKET_TIME_UNITS = 0x7FF;
  private static final long PACKET_TIME_UNIT_NANOS = MICROSECONDS.toNanos(25);
  private static final FrameType[] TYPES = FrameType.values();
  private static final Status[] STATUSES = Status.values();

  /** Creates a frame with no deadline or limit on credit. */
  public Frame(
      FrameType type,
      Status status,
      long requestId,
      int epoch,
      int requiredEpoch,
      long durableCommit,
      ByteBuffer body) {
    this(type, status, requestId, epoch, requiredEpoch, durableCommit, 0, body);
  }

  /** Returns the allowance of a request. */
  public static int encodeRemainingTime(long remainingNanos) {
    return toAllowance(NANOSECONDS.toMillis(remainingNanos));
  }

  /** Returns the allowance of a reply. */
  public static int encodeCredit(int creditBytes) {
    return toAllowance(creditBytes / CREDIT_UNIT_BYTES);
  }

  /** Returns the allowance of a reply to a request that needs no credit. */
  public static int encodeClientCount(int clientCount) {
    return Math.min(clientCount, MAX_ALLOWANCE);
  }

  /** Returns the {@code requiredEpoch} of a reply. */
  public static int encodeSendInterval(long intervalNanos) {
    return (int) NANOSECONDS.toMicros(intervalNanos);
  }

  /**
   * Returns the bits of a reply's {@code requiredEpoch} above the send interval.
   *
   * @param packetNanos what each further sender adds to the node's send interval
   * @param isBusiestHome whether its co-replicas have far more spare CPU
   */
  public static int encodeLoad(long packetNanos, boolean isBusiestHome) {
    int unitCount = (int) Math.min(packetNanos / PACKET_TIME_UNIT_NANOS, MAX_PACKET_TIME_UNITS);
    return unitCount << SEND_INTERVAL_BITS | (isBusiestHome ? Integer.MIN_VALUE : 0);
  }

  private static int toAllowance(long value) {
    return (int) Math.max(1, Math.min(value, MAX_ALLOWANCE));
  }

  /** Returns how long after sending this request its sender gives up. */
  public long getRemainingNanos() {
    return MILLISECONDS.toNanos(allowance == 0 ? MAX_ALLOWANCE : allowance);
  }

  /** Returns the credit that this reply grants. */
  public int getCreditBytes() {
    return CREDIT_UNIT_BYTES * (allowance == 0 ? MAX_ALLOWANCE : allowance);
  }

  /** Returns the send interval that this reply grants. */
  public long getSendIntervalNanos() {
    return MICROSECONDS.toNanos(requiredEpoch & ((1 << SEND_INTERVAL_BITS) - 1));
  }

  /** See {@link #encodeLoad}. */
  public long getPacketNanos() {
    return PACKET_TIME_UNIT_NANOS * (requiredEpoch >> SEND_INTERVAL_BITS & MAX_PACKET_TIME_UNITS);
  }

  /** See {@link #encodeLoad}. */
  public boolean isBusiestHome() {
    return requiredEpoch < 0;
  }

  /** Returns the size of the frame whose header is at {@code offset}, header included. */
  public static int readSize(ByteBuffer buffer, int offset, int maxBodyBytes) {
    int bodyLength = buffer.getInt(offset);
    if (bodyLength < 0 || bodyLength > maxBodyBytes) {
      throw new ProtocolException(
          bodyLength == RESP_ERROR_PREFIX
              ? "this is a RESP or HTTP port; use the peer port, by default 7400"
              : "Invalid frame: bodyLength=%d, limit=%d".formatted(bodyLength, maxBodyBytes));
    }
    return HEADER_BYTES + bodyLength;
  }

  /** Decodes the complete frame at {@code offset}; its body is a view of {@code buffer}. */
  public static Frame decode(ByteBuffer buffer, int offset) {
    return decode(buffer, offset, buffer.slice(offset + HEADER_BYTES, buffer.getInt(offset)));
  }

  /** The same, but the body has the offsets of {@code buffer}, and so does not start at 0. */
  public static Frame decodeInPlace(ByteBuffer buffer, int offset) {
    int start = offset + HEADER_BYTES;
    return decode(
        buffer, offset, buffer.duplicate().limit(start + buffer.getInt(offset)).position(start));
  }

  private static Frame decode(ByteBuffer buffer, int offset, ByteBuffer body) {
    long idAndAllowance = buffer.getLong(offset + REQUEST_ID_OFFSET);
    return new Frame(
        ByteSource.toEnum(TYPES, buffer.getShort(offset + TYPE_OFFSET)),
        ByteSource.toEnum(STATUSES, buffer.getShort(offset + STATUS_OFFSET)),
        idAndAllowance & REQUEST_ID_MASK,
        buffer.getInt(offset + EPOCH_OFFSET),
        buffer.getInt(offset + REQUIRED_EPOCH_OFFSET),
        buffer.getLong(offset + DURABLE_COMMIT_OFFSET),
        (int) (idAndAllowance >>> REQUEST_ID_BITS),
        body.order(ByteOrder.LITTLE_ENDIAN));
  }

  /** Returns a body that holds UTF-8 text. */
  public static ByteBuffer encodeText(String text) {
    return ByteBuffer.wrap(text.getBytes(UTF_8)).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the body as UTF-8 text. */
  public String decodeText() {
    return UTF_8.decode(body.duplicate()).toString();
  }

  public int getSize() {
    return HEADER_BYTES + body.remaining();
  }

  /** Writes {@link #getSize} bytes at {@code offset} of a little-endian buffer. */
  @SuppressWarnings("EnumOrdinal") // Ordinals are the wire codes.
  public void encode(ByteBuffer buffer, int offset) {
    buffer
        .putInt(offset, body.remaining())
        .putShort(offset + TYPE_OFFSET, (short) type.ordinal())
        .putShort(offset + STATUS_OFFSET, (short) status.ordinal())
        .putLong(offset + REQUEST_ID_OFFSET, requestId | (long) allowance << REQUEST_ID_BITS)
        .putInt(offset + EPOCH_OFFSET, epoch)
        .putInt(offset + REQUIRED_EPOCH_OFFSET, requiredEpoch)
        .putLong(offset + DURABLE_COMMIT_OFFSET, durableCommit)
        .put(offset + HEADER_BYTES, body, body.position(), body.remaining());
  }

  /** Returns a frame that owns its body, and so outlives the callback that delivered this one. */
  public Frame copy() {
    return withBody(new ByteSink(body.remaining()).put(body).toBuffer());
  }

  public Frame withBody(ByteBuffer newBody) {
    return new Frame(
        type, status, requestId, epoch, requiredEpoch, durableCommit, allowance, newBody);
  }
}
