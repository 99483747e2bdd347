package io.lumen.network;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;

/** A node's host and peer port. RESP listens on the next port, and HTTP on the one after. */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
public record Address(String host, int port) {
  private static final int MAX_PORT = 65_535;

  /** Parses {@code HOST:PORT}; an IPv6 host is written in brackets. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String portText = text.substring(colon + 1);
    if (colon < 1
        || !portText.matches("[1-9][0-9]{0,4}")
        || Integer.parseInt(portText) > MAX_PORT) {
      throw new IllegalArgumentException(
          "address must be HOST:PORT with a port from 1 to %d, but is '%s'"
              .formatted(MAX_PORT, text));
    }
    return new Address(parseHost(text.substring(0, colon)), Integer.parseInt(portText));
  }

  /**
   * Returns the host in {@code text}, without the brackets in which an IPv6 address may be written.
   *
   * @hidden
   */
  public static String parseHost(String text) {
    String host = text.replaceAll("^\\[(.+)]$", "$1");
    if (host.contains("[") || host.contains("]")) {
      throw new IllegalArgumentException(
          "host must be a name or an IP address without a port, but is '%s'".formatted(text));
    }
    return host;
  }

  /**
   * @hidden
   */
  public static Address decode(ByteSource source) {
    return new Address(source.getString(), source.getUnsignedShort());
  }

  /**
   * @hidden
   */
  public void encode(ByteSink sink) {
    sink.putString(host).putShort(port);
  }

  public int getRespPort() {
    return port + 1;
  }

  public int getHttpPort() {
    return port + 2;
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
