package io.lumen.repair;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Records;
import io.lumen.protocol.VersionEncoder;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** Computes the 64 bits by which a pull recognizes a record that both sides hold. */
record Fingerprinter(Scope scope, KeyedHash keyedHash) {
  /** What a fingerprint covers. Ordinals are wire codes. */
  enum Scope {
    /** The key, the version and the stored value hash, in which a writer can cause a collision. */
    VERSION,
    /** The key, the version and the value. */
    VALUE,
    /** Every byte, so also the receive time. */
    COPY
  }

  static Fingerprinter create(Scope scope, RandomGenerator random) {
    return new Fingerprinter(scope, KeyedHash.create(random));
  }

  static Fingerprinter decode(ByteSource source) {
    return new Fingerprinter(source.getEnum(Scope.values()), KeyedHash.decode(source));
  }

  ByteSink encode(ByteSink sink) {
    return keyedHash.encode(sink.putByte(scope.ordinal()));
  }

  VersionEncoder getVersionEncoder() {
    return scope == Scope.VERSION ? VersionEncoder.PLAIN : keyedHash;
  }

  /** Returns the value hash that {@link #getVersionEncoder} writes. */
  long computeValueHash(ByteBuffer buffer, int offset) {
    return scope == Scope.VERSION
        ? Records.getValueHash(buffer, offset)
        : keyedHash.computeValueHash(buffer, offset);
  }

  long computeFingerprint(ByteBuffer buffer, int offset) {
    return switch (scope) {
      case VERSION -> keyedHash.hashVersion(buffer, offset);
      case VALUE -> keyedHash.hashRecord(buffer, offset);
      case COPY -> keyedHash.hashCopy(buffer, offset);
    };
  }
}
