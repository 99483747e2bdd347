package io.lumen.peer;

/** Formats the data of clients for the log. */
public final class LogText {
  private LogText() {}

  /** Percent-encodes the bytes that could end the log's line or field. */
  public static String escapeKey(byte[] key) {
    var text = new StringBuilder();
    for (byte next : key) {
      text.append(
          next > ' ' && next <= '~' && next != '%'
              ? Character.toString(next)
              : "%%%02X".formatted(next));
    }
    return text.toString();
  }
}
