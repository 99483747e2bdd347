package io.lumen.protocol;

import java.nio.ByteBuffer;

/** Encodes the version entries that two homes, or a verifier, compare. */
@FunctionalInterface
public interface VersionEncoder {
  /** Keeps the value hash that the writer has supplied. */
  VersionEncoder PLAIN = Records::appendVersion;

  /** Reads the {@link KeyedHash} that begins a keyed request, and nothing from any other. */
  static VersionEncoder decode(FrameType type, ByteSource body) {
    return type.isKeyed() ? KeyedHash.decode(body) : PLAIN;
  }

  void appendVersion(ByteSink sink, ByteBuffer buffer, int offset);
}
