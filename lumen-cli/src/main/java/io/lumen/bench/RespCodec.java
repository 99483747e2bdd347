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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client side of RESP2. A decoded reply is a {@link String} (simple string, error text or
 * integer), a {@code byte[]}, a {@link List} of replies, or {@link #NULL}.
 */
final class RespCodec implements ConnectionPool.Protocol {
  static final Object NULL = new Object();

  /** A type, the digits of an int and two line ends. */
  private static final int MAX_FRAMING_BYTES = 15;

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
    encodeArray(output, Stream.of(words).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new));
  }

  /** Encodes one command for the records, or keys, in {@code [startIndex, endIndex)}. */
  static void encodeRecords(
      ByteBuf output, String command, RecordList records, int startIndex, int endIndex) {
    boolean isWrite = command.endsWith("PUT");
    byte[][] words = new byte[1 + (endIndex - startIndex) * (isWrite ? ARGUMENTS_PER_WRITE : 1)][];
    int wordCount = 0;
    words[wordCount++] = command.getBytes(US_ASCII);
    for (int index = startIndex; index < endIndex; index++) {
      words[wordCount++] = records.getKey(index);
      if (isWrite) {
        words[wordCount++] = formatVersion(records, index).getBytes(US_ASCII);
        words[wordCount++] = records.getValue(index);
      }
    }
    encodeArray(output, words);
  }

  /** Omits generation 0, so that a node of release 0.3.0 accepts the version. */
  static String formatVersion(RecordList records, int index) {
    return records.getGeneration(index) == 0
        ? Long.toString(records.getSequence(index))
        : records.getVersion(index).toString();
  }

  /** Calls {@code output} once, because its methods are slow until C2 has inlined them. */
  private static void encodeArray(ByteBuf output, byte[][] words) {
    int maxByteCount = MAX_FRAMING_BYTES;
    for (byte[] word : words) {
      maxByteCount += word.length + MAX_FRAMING_BYTES;
    }
    byte[] bytes = new byte[maxByteCount];
    int offset = encodeHeader(bytes, 0, '*', words.length);
    for (byte[] word : words) {
      offset = encodeHeader(bytes, offset, '$', word.length);
      System.arraycopy(word, 0, bytes, offset, word.length);
      offset = encodeLineEnd(bytes, offset + word.length);
    }
    output.writeBytes(bytes, 0, offset);
  }

  /** Returns the offset after the header. */
  private static int encodeHeader(byte[] bytes, int offset, char type, int length) {
    bytes[offset] = (byte) type;
    int lastOffset = offset + 1;
    for (int rest = length / 10; rest > 0; rest /= 10) {
      lastOffset++;
    }
    for (int index = lastOffset, rest = length; index > offset; index--, rest /= 10) {
      bytes[index] = (byte) ('0' + rest % 10);
    }
    return encodeLineEnd(bytes, lastOffset + 1);
  }

  private static int encodeLineEnd(byte[] bytes, int offset) {
    bytes[offset] = '\r';
    bytes[offset + 1] = '\n';
    return offset + LINE_END_BYTES;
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
