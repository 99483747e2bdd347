package io.lumen.http;

import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;

/**
 * Limits the number of a request's header and trailer fields. Netty limits only their bytes, and
 * the objects of a short field take about 30 times those.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_FIELD_COUNT = 100;
  private static final int FIELD_OVERHEAD_BYTES = 128;

  private int fieldCount;

  /** A chunk of a body is a view of the input, so a limit on its size would save no memory. */
  RequestDecoder() {
    super(new HttpDecoderConfig().setMaxChunkSize(Integer.MAX_VALUE));
  }

  /** Returns the memory of the latest request's fields, besides their text. */
  int getFieldOverheadBytes() {
    return fieldCount * FIELD_OVERHEAD_BYTES;
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    fieldCount = 0;
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++fieldCount > MAX_FIELD_COUNT) {
      throw new TooLongHttpHeaderException(
          "request must have at most %d header fields, but has more".formatted(MAX_FIELD_COUNT));
    }
    return super.splitHeaderName(line, start, length);
  }
}
