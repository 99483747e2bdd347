package io.lumen.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.RecordList;
import io.lumen.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The client side of RESP2. A decoded reply is a {@link String} (simple string, error text or
 * integer), a {@code byte[]}, a {@link List} of replies, or {@link #NULL}.
 */
final class RespCodec implements ConnectionPool.Protocol {
  static final Object NULL = new Object();

  private static final int LINE_END = '\r' << Byte.SIZE | '\n';
  private static final int LINE_END_BYTES = 2;
  private static final int ARGUMENTS_PER_WRITE = 3;

  @Override
  public void addDecoders(ChannelPipeline pipeline) {
    pipeline.addLast(
        new ByteToMessageDecoder() {
          @Override
          protected void decode(
              ChannelHandlerContext context, ByteBuf input, List<Object> replies) {
            int startIndex = input.readerIndex();
            Object reply = decodeReply(input);
            if (reply == null) {
              input.readerIndex(startIndex);
            } else {
              replies.add(reply);
            }
          }
        });
  }

  @Override
  public void encodeHandshake(String token, ByteBuf output) {
    encodeCommand(output, "AUTH", token);
  }

  @Override
  public @Nullable String checkHandshake(Object reply) {
    return reply.equals("OK") ? null : "AUTH failed: " + toText(reply);
  }

  static void encodeCommand(ByteBuf output, String... words) {
    encodeHeader(output, '*', words.length);
    for (String word : words) {
      encodeBulk(output, word.getBytes(UTF_8));
    }
  }

  /** Encodes one command for the records, or keys, in {@code [startIndex, endIndex)}. */
  static void encodeRecords(
      ByteBuf output, String command, RecordList records, int startIndex, int endIndex) {
    boolean isWrite = command.endsWith("PUT");
    encodeHeader(output, '*', 1 + (endIndex - startIndex) * (isWrite ? ARGUMENTS_PER_WRITE : 1));
    encodeBulk(output, command.getBytes(US_ASCII));
    for (int index = startIndex; index < endIndex; index++) {
      encodeBulk(output, records.getKey(index));
      if (isWrite) {
        encodeBulk(output, formatVersion(records, index).getBytes(US_ASCII));
        encodeBulk(output, records.getValue(index));
      }
    }
  }

  /** Omits generation 0, so that a node of release 0.3.0 accepts the version. */
  static String formatVersion(RecordList records, int index) {
    return records.getGeneration(index) == 0
        ? Long.toString(records.getSequence(index))
        : records.getVersion(index).toString();
  }

  private static void encodeHeader(ByteBuf output, char type, int length) {
    output.writeByte(type).writeCharSequence(Integer.toString(length), US_ASCII);
    output.writeShort(LINE_END);
  }

  private static void encodeBulk(ByteBuf output, byte[] bytes) {
    encodeHeader(output, '$', bytes.length);
    output.writeBytes(bytes).writeShort(LINE_END);
  }

  /** Returns the next reply, or null if it has not arrived completely. */
  private static @Nullable Object decodeReply(ByteBuf input) {
    int lineLength = input.bytesBefore((byte) '\n');
    if (lineLength < 0) {
      return null;
    }
    byte type = input.readByte();
    String text = input.readString(lineLength - LINE_END_BYTES, US_ASCII);
    input.skipBytes(LINE_END_BYTES);
    if (type != '$' && type != '*') {
      return text;
    }
    int length = Integer.parseInt(text);
    if (length > Limits.MAX_VALUE_BYTES) {
      throw new TooLongFrameException("The reply is too long: length=" + length);
    }
    if (length < 0) {
      return NULL;
    }
    return type == '*' ? decodeArray(input, length) : decodeBulk(input, length);
  }

  private static @Nullable List<Object> decodeArray(ByteBuf input, int length) {
    List<Object> elements = new ArrayList<>(length);
    while (elements.size() < length) {
      Object element = decodeReply(input);
      if (element == null) {
        return null;
      }
      elements.add(element);
    }
    return elements;
  }

  private static byte @Nullable [] decodeBulk(ByteBuf input, int length) {
    if (!input.isReadable(length + LINE_END_BYTES)) {
      return null;
    }
    byte[] bytes = new byte[length];
    input.readBytes(bytes).skipBytes(LINE_END_BYTES);
    return bytes;
  }

  /** Returns the text of a string or integer reply. */
  static String toText(Object reply) {
    return reply instanceof byte[] bytes ? new String(bytes, US_ASCII) : reply.toString();
  }
}
