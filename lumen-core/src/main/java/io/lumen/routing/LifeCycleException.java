package io.lumen.routing;

import io.lumen.protocol.Versions;

/**
 * A request needs a feature level that the cluster lacks, a cut-off that is not closed, or a
 * version that a recovery may have lost. Nothing was written.
 */
public final class LifeCycleException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LifeCycleException(String reason) {
    super(reason);
  }

  /** Creates the refusal of {@code feature} in a cluster at {@code featureLevel}. */
  public static LifeCycleException forFeatureLevel(String feature, int featureLevel) {
    return new LifeCycleException(
        "%s needs feature level %d, but the cluster has level %d; it rises once every node is upgraded and running"
            .formatted(feature, Versions.GENERATION_LEVEL, featureLevel));
  }
}
