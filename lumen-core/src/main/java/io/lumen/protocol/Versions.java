package io.lumen.protocol;

/**
 * The protocol versions and the feature level that one process supports, and the level that it
 * requires of others.
 *
 * @param requiredFeatureLevel the level of a node's ring; 0 without a ring, and from a client
 */
public record Versions(
    int lowestProtocol, int highestProtocol, int supportedFeatureLevel, int requiredFeatureLevel) {
  /** The feature level of release 0.3.0. Only stored rings and directories have it. */
  public static final int PREVIOUS_RELEASE_LEVEL = 3;

  /** The protocol of every release that supports {@link #GENERATION_LEVEL}, and of no other. */
  private static final int PROTOCOL = 4;

  /** The feature level of release 0.4.0. Its features are used also in a ring of a lower level. */
  public static final int GENERATION_LEVEL = 4;

  /** The feature level of the formats that release 0.4.0 lacks. */
  public static final int LEVEL_5 = 5;

  /** This release. Raise the feature level with each stored or wire feature that is added. */
  public static final Versions CURRENT = new Versions(PROTOCOL, PROTOCOL, LEVEL_5, 0);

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

  public boolean isCompatibleWith(Versions other) {
    return !isTooOldFor(other) && !other.isTooOldFor(this);
  }

  public boolean isTooOldFor(Versions other) {
    return highestProtocol < other.lowestProtocol
        || supportedFeatureLevel < other.requiredFeatureLevel
        || usesEarlierRulesWith(other);
  }

  /**
   * Returns whether this process would apply the rules of release 0.3.0, which {@code other} lacks.
   * Release 0.4.0 does so while its ring, or the one that it would fetch, is below level 4.
   */
  private boolean usesEarlierRulesWith(Versions other) {
    int ringLevel = requiredFeatureLevel > 0 ? requiredFeatureLevel : other.requiredFeatureLevel;
    return supportedFeatureLevel == GENERATION_LEVEL
        && other.supportedFeatureLevel >= LEVEL_5
        && ringLevel > 0
        && ringLevel < GENERATION_LEVEL;
  }

  /** Names the versions of two incompatible processes, and the one to upgrade. */
  public String describeMismatch(String ownName, Versions other, String otherName) {
    return isTooOldFor(other)
        ? describeUpgrade(ownName, other, otherName)
        : other.describeUpgrade(otherName, this, ownName);
  }

  private String describeUpgrade(String ownName, Versions newer, String newerName) {
    if (highestProtocol < newer.lowestProtocol) {
      return "protocol version mismatch: %s supports %s, but %s supports %s; upgrade %s"
          .formatted(ownName, describeProtocols(), newerName, newer.describeProtocols(), ownName);
    } else if (usesEarlierRulesWith(newer)) {
      return "feature level mismatch: a ring below level %d needs a full stop, in which all nodes and clients are upgraded, but %s supports only level %d; upgrade %s"
          .formatted(GENERATION_LEVEL, ownName, supportedFeatureLevel, ownName);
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
