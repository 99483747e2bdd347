package io.lumen.protocol;

/**
 * The protocol versions and the feature level that one process supports, and the level that it
 * requires of others.
 *
 * @param requiredFeatureLevel the level of a node's ring; 0 without a ring, and from a client
 */
public record Versions(
    int lowestProtocol, int highestProtocol, int supportedFeatureLevel, int requiredFeatureLevel) {
  /** The feature level of release 0.3.0, the only earlier one that works with this release. */
  public static final int PREVIOUS_RELEASE_LEVEL = 3;

  /** The protocol of releases 0.2.0 and 0.3.0. Protocol 4 has the same frames. */
  private static final int PREVIOUS_PROTOCOL = 3;

  /** The feature level from which a client's write raises a key's generation, also to a time. */
  public static final int GENERATION_LEVEL = 4;

  /** The feature level of the formats that release 0.4.0 lacks. */
  public static final int LEVEL_5 = 5;

  /** This release. Raise the feature level with each stored or wire feature that is added. */
  public static final Versions CURRENT = new Versions(PREVIOUS_PROTOCOL, 4, LEVEL_5, 0);

  /** Release 0.1.0, which sends no range. */
  public static final Versions PROTOCOL_1 = new Versions(1, 1, 1, 0);

  public static Versions decode(ByteSource source) {
    return new Versions(
        source.getUnsignedByte(),
        source.getUnsignedByte(),
        source.getUnsignedShort(),
        source.getUnsignedShort());
  }

  public ByteSink encode(ByteSink sink) {
    sink.putByte(lowestProtocol).putByte(highestProtocol);
    return sink.putShort(supportedFeatureLevel).putShort(requiredFeatureLevel);
  }

  public Versions withProtocols(int lowest, int highest) {
    return new Versions(lowest, highest, supportedFeatureLevel, requiredFeatureLevel);
  }

  public Versions withFeatureLevels(int supportedLevel, int requiredLevel) {
    return new Versions(lowestProtocol, highestProtocol, supportedLevel, requiredLevel);
  }

  /**
   * Returns the range that this process offers to {@code other}. It includes protocol 3 only if the
   * ring of either side has a level that excludes release 0.2.0 from the cluster.
   */
  public Versions restrictFor(Versions other) {
    boolean hasLevel =
        Math.max(requiredFeatureLevel, other.requiredFeatureLevel) >= PREVIOUS_RELEASE_LEVEL;
    return hasLevel || lowestProtocol != PREVIOUS_PROTOCOL || highestProtocol == PREVIOUS_PROTOCOL
        ? this
        : withProtocols(PREVIOUS_PROTOCOL + 1, highestProtocol);
  }

  public boolean isCompatibleWith(Versions other) {
    return !isTooOldFor(other) && !other.isTooOldFor(this);
  }

  public boolean isTooOldFor(Versions other) {
    return highestProtocol < other.restrictFor(this).lowestProtocol
        || supportedFeatureLevel < other.requiredFeatureLevel;
  }

  /** Names the versions of two incompatible processes, and the one to upgrade. */
  public String describeMismatch(String ownName, Versions other, String otherName) {
    return isTooOldFor(other)
        ? describeUpgrade(ownName, other.restrictFor(this), otherName)
        : other.describeUpgrade(otherName, restrictFor(other), ownName);
  }

  private String describeUpgrade(String ownName, Versions newer, String newerName) {
    if (highestProtocol < newer.lowestProtocol) {
      return "protocol version mismatch: %s supports %s, but %s supports %s; upgrade %s"
          .formatted(ownName, describeProtocols(), newerName, newer.describeProtocols(), ownName);
    }
    return "feature level mismatch: %s supports up to level %d, but the ring of %s has level %d; upgrade %s"
        .formatted(ownName, supportedFeatureLevel, newerName, newer.requiredFeatureLevel, ownName);
  }

  private String describeProtocols() {
    return lowestProtocol == highestProtocol
        ? "version " + lowestProtocol
        : "versions %d to %d".formatted(lowestProtocol, highestProtocol);
  }
}
