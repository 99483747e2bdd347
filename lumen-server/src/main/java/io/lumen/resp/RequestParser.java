package io.lumen.resp;

import io.lumen.protocol.Limits;
import io.lumen.protocol.ProtocolException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Parses RESP requests in place, from input that arrives in any pieces, in linear time.
 *
 * <p>The current request starts at the position of the input buffer and stays there until {@link
 * #finishRequest}. A request is rejected at the first header that breaks a limit; its remaining
 * bytes are then consumed as they arrive, so they are never buffered and the connection stays
 * usable.
 */
final class RequestParser {
  /** What {@link #parse} found. It is returned again until {@link #finishRequest} is called. */
  enum Result {
    INCOMPLETE,
    COMMAND,
    /** The reply is {@link #getError}. */
    REJECTED
  }

  private static final int MAX_NAME_BYTES = 256;
  private static final int MAX_INLINE_BYTES = Limits.MAX_VALUE_BYTES + 1024;
  private static final int MAX_HEADER_DIGITS = 18;
  private static final int TERMINATOR_BYTES = 2;
  private static final long UNKNOWN = -1;

  private final Function<Command, @Nullable String> admission;
  private final Arguments arguments = new Arguments();

  private Result result = Result.INCOMPLETE;
  private Command command = Command.PING;
  private boolean hasName;
  private String error = "";

  /** The bytes of the current request that have been examined. */
  private int parsedByteCount;

  /** The bulk strings that the current array still lacks; 0 before its header. */
  private long remainingCount;

  /** The length of the bulk string whose header was parsed, or {@link #UNKNOWN}. */
  private long bulkLength = UNKNOWN;

  private long payloadByteCount;
  private boolean isDiscarding;

  /** {@code admission} returns the error for a command that may not run, or null. */
  RequestParser(Function<Command, @Nullable String> admission) {
    this.admission = admission;
  }

  /**
   * Continues to parse. The buffer may differ from call to call, if it begins with the same
   * unconsumed bytes.
   *
   * @throws ProtocolException if the input is not RESP; the connection must then be closed
   */
  Result parse(ByteBuffer input) {
    try {
      boolean hasProgressed = true;
      while (result == Result.INCOMPLETE && hasProgressed && input.hasRemaining()) {
        if (isDiscarding) {
          hasProgressed = discardElement(input);
        } else if (remainingCount > 0) {
          hasProgressed = parseElements(input);
        } else if (input.get(input.position()) == '*') {
          hasProgressed = parseArrayHeader(input);
        } else {
          hasProgressed = parseInline(input);
        }
      }
    } catch (IllegalArgumentException e) {
      reject("ERR " + e.getMessage());
    }
    arguments.bind(input);
    return result;
  }

  Command getCommand() {
    return command;
  }

  Arguments getArguments() {
    return arguments;
  }

  String getError() {
    return error;
  }

  /** Returns the key and value bytes of the current command. */
  int getPayloadByteCount() {
    return (int) payloadByteCount;
  }

  /** Extrapolates the size of an incomplete request from its elements so far; otherwise 0. */
  long estimateRequestBytes() {
    if (!hasName || result != Result.INCOMPLETE) {
      return 0;
    }
    // The name and the current element count as known.
    long knownCount = arguments.getCount() + 2L;
    long knownBytes = parsedByteCount + Math.max(0, bulkLength);
    return knownBytes + knownBytes * (remainingCount - 1) / knownCount;
  }

  /** Returns whether a request has begun and lacks input. */
  boolean isInsideRequest() {
    return remainingCount > 0;
  }

  /** Returns whether no byte of the next request has been examined. */
  boolean isBetweenRequests() {
    return parsedByteCount == 0 && remainingCount == 0 && result == Result.INCOMPLETE;
  }

  /** Turns the current request into an error reply. */
  void reject(String errorReply) {
    error = errorReply;
    result = Result.REJECTED;
  }

  /** Returns the bytes of the current request that {@link #finishRequest} is going to consume. */
  int getParsedByteCount() {
    return parsedByteCount;
  }

  /** Consumes the current request; what is missing of a rejected one is discarded later. */
  void finishRequest(ByteBuffer input) {
    consumeParsedBytes(input);
    result = Result.INCOMPLETE;
    isDiscarding = remainingCount > 0;
    hasName = false;
    payloadByteCount = 0;
    arguments.clear();
  }

  private void consumeParsedBytes(ByteBuffer input) {
    input.position(input.position() + parsedByteCount);
    parsedByteCount = 0;
  }

  private boolean parseArrayHeader(ByteBuffer input) {
    long count = parseHeader(input, '*');
    if (count == UNKNOWN) {
      return false;
    }
    remainingCount = count;
    if (count == 0) {
      consumeParsedBytes(input);
    }
    return true;
  }

  private boolean parseElements(ByteBuffer input) {
    while (remainingCount > 0 && result == Result.INCOMPLETE) {
      if (bulkLength == UNKNOWN) {
        bulkLength = parseHeader(input, '$');
        if (bulkLength == UNKNOWN) {
          return false;
        }
        checkLength(bulkLength);
      }
      int length = (int) bulkLength;
      int offset = parsedByteCount;
      if (input.remaining() - offset < length + TERMINATOR_BYTES) {
        return false;
      }
      checkTerminator(input, input.position() + offset + length);
      parsedByteCount += length + TERMINATOR_BYTES;
      bulkLength = UNKNOWN;
      remainingCount--;
      if (hasName) {
        arguments.add(offset, length);
      } else if (acceptName(input, input.position() + offset, length)) {
        command.checkArgumentCount(remainingCount);
      }
    }
    if (result == Result.INCOMPLETE) {
      result = Result.COMMAND;
    }
    return true;
  }

  private void checkLength(long length) {
    if (hasName) {
      payloadByteCount += command.checkArgumentLength(arguments.getCount(), length);
      Limits.checkRequestSize(1, payloadByteCount);
    } else {
      Command.checkMaxLength("command name", length, MAX_NAME_BYTES);
    }
  }

  private boolean acceptName(ByteBuffer input, int offset, int length) {
    Command found = Command.find(input, offset, length);
    if (found == null) {
      String name = Arguments.abbreviate(input, offset, length);
      if (UnsupportedCommands.isHttp(name)) {
        throw new ProtocolException("this is the RESP port; HTTP is served on the next port");
      }
      throw new IllegalArgumentException(UnsupportedCommands.explain(name));
    }
    String refusal = admission.apply(found);
    if (refusal != null) {
      reject(refusal);
      return false;
    }
    command = found;
    hasName = true;
    return true;
  }

  /** Parses {@code type}, digits and CRLF; returns {@link #UNKNOWN} if they are incomplete. */
  private long parseHeader(ByteBuffer input, char type) {
    int start = input.position() + parsedByteCount;
    int limit = input.limit();
    if (start == limit) {
      return UNKNOWN;
    }
    if (input.get(start) != type) {
      throw new ProtocolException(
          "expected '%c', but got byte 0x%02x".formatted(type, input.get(start)));
    }
    long value = 0;
    for (int offset = start + 1; offset < limit; offset++) {
      int next = input.get(offset);
      if (next >= '0' && next <= '9' && offset - start <= MAX_HEADER_DIGITS) {
        value = 10 * value + (next - '0');
      } else if (next != '\r' || offset == start + 1) {
        throw new ProtocolException("invalid length after '%c'".formatted(type));
      } else if (offset + 1 < limit) {
        checkTerminator(input, offset);
        parsedByteCount += offset + TERMINATOR_BYTES - start;
        return value;
      }
    }
    return UNKNOWN;
  }

  private static void checkTerminator(ByteBuffer input, int offset) {
    if (input.get(offset) != '\r' || input.get(offset + 1) != '\n') {
      throw new ProtocolException("expected CRLF");
    }
  }

  private boolean discardElement(ByteBuffer input) {
    if (bulkLength == UNKNOWN) {
      bulkLength = parseHeader(input, '$');
      if (bulkLength == UNKNOWN) {
        return false;
      }
      consumeParsedBytes(input);
    }
    int skippedCount = (int) Math.min(bulkLength, input.remaining());
    input.position(input.position() + skippedCount);
    bulkLength -= skippedCount;
    if (bulkLength > 0 || input.remaining() < TERMINATOR_BYTES) {
      return false;
    }
    checkTerminator(input, input.position());
    input.position(input.position() + TERMINATOR_BYTES);
    bulkLength = UNKNOWN;
    isDiscarding = --remainingCount > 0;
    return true;
  }

  private boolean parseInline(ByteBuffer input) {
    int start = input.position();
    int end = findLineEnd(input);
    if (end < 0) {
      return false;
    }
    boolean hasCarriageReturn = end > start && input.get(end - 1) == '\r';
    var splitter = new InlineSplitter(input, start, hasCarriageReturn ? end - 1 : end);
    if (!splitter.readWord()) {
      consumeParsedBytes(input);
    } else if (acceptName(input, splitter.getWordOffset(), splitter.getWordLength())) {
      while (splitter.readWord()) {
        arguments.add(splitter.getWordOffset() - start, splitter.getWordLength());
      }
      command.checkArgumentCount(arguments.getCount());
      for (int index = 0; index < arguments.getCount(); index++) {
        payloadByteCount += command.checkArgumentLength(index, arguments.getLength(index));
      }
      result = Result.COMMAND;
    }
    return true;
  }

  /** Returns the offset of the line feed, or -1. Binary input, such as TLS, is refused. */
  private int findLineEnd(ByteBuffer input) {
    while (parsedByteCount < input.remaining()) {
      int offset = input.position() + parsedByteCount++;
      byte next = input.get(offset);
      if (next == '\n') {
        return offset;
      }
      if (next >= 0 && next < ' ' && next != '\r' && next != '\t') {
        throw new ProtocolException("control byte 0x%02x in an inline command".formatted(next));
      }
      if (parsedByteCount > MAX_INLINE_BYTES) {
        throw new ProtocolException(
            "an inline command must be at most %d bytes".formatted(MAX_INLINE_BYTES));
      }
    }
    return -1;
  }
}
