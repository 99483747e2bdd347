package io.lumen.routing;

/**
 * A request needs a feature level that the cluster lacks, or a cut-off that is not closed. Nothing
 * was written.
 */
public final class LifeCycleException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LifeCycleException(String reason) {
    super(reason);
  }
}
