package io.lumen.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One line of the audit log. It has no field that could hold a value or a token.
 *
 * @param time in Unix seconds
 * @param count the number of events that the line stands for
 */
record AuditEntry(long time, Origin origin, Event event, long count) {
  /**
   * Who has caused an event.
   *
   * @param port the client's TCP port, or 0 if the entry has none
   */
  record Origin(String principal, String interfaceName, String host, int port) {
    Origin withAddress(String newHost, int newPort) {
      return new Origin(principal, interfaceName, newHost, newPort);
    }
  }

  /**
   * What has happened.
   *
   * @param target the name of a node or a token, or the argument of an administrative command
   */
  @SuppressWarnings("ArrayRecordComponent") // Only events without a key are compared.
  record Event(
      String action,
      String result,
      @Nullable String target,
      byte @Nullable [] key,
      @Nullable String version) {
    Event(String action, String result, @Nullable String target) {
      this(action, result, target, null, null);
    }
  }

  private static final int OVERHEAD_BYTES = 192;
  private static final int LINE_OVERHEAD_BYTES = 160;
  private static final int UNICODE_ESCAPE_BYTES = 6;

  /** Returns an upper estimate of the heap memory that the entry retains. */
  int estimateBytes() {
    byte[] key = event.key();
    String target = event.target();
    return OVERHEAD_BYTES + (key == null ? 0 : key.length) + (target == null ? 0 : target.length());
  }

  /** Returns an estimate of the line's length, in which key and target have their longest form. */
  int estimateLineBytes() {
    byte[] key = event.key();
    String target = event.target();
    int keyBytes = 0;
    if (key != null) {
      for (byte value : key) {
        keyBytes += getEscapedLength(value);
      }
      keyBytes = Math.max(keyBytes, Math.ceilDiv(key.length, 3) * 4); // The length in Base64.
    }
    return LINE_OVERHEAD_BYTES
        + origin.principal().length()
        + origin.host().length()
        + keyBytes
        + (target == null ? 0 : target.chars().map(AuditEntry::getEscapedLength).sum());
  }

  private static int getEscapedLength(int character) {
    boolean isLiteral =
        character >= ' ' && character <= '~' && character != '"' && character != '\\';
    return isLiteral ? 1 : UNICODE_ESCAPE_BYTES;
  }

  void writeLine(JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeNumberField("time", time);
    json.writeStringField("principal", origin.principal());
    json.writeStringField(
        "address", origin.port() == 0 ? origin.host() : origin.host() + ":" + origin.port());
    json.writeStringField("interface", origin.interfaceName());
    json.writeStringField("action", event.action());
    json.writeStringField("result", event.result());
    byte[] key = event.key();
    if (key != null) {
      writeKey(json, key);
    }
    writeOptionalField(json, "version", event.version());
    writeOptionalField(json, "target", event.target());
    if (count > 1) {
      json.writeNumberField("count", count);
    }
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private static void writeKey(JsonGenerator json, byte[] key) throws IOException {
    var text = new String(key, UTF_8);
    if (Arrays.equals(text.getBytes(UTF_8), key)) {
      json.writeStringField("key", text);
    } else {
      json.writeBinaryField("key_base64", key);
    }
  }

  private static void writeOptionalField(JsonGenerator json, String name, @Nullable String text)
      throws IOException {
    if (text != null) {
      json.writeStringField(name, text);
    }
  }
}
