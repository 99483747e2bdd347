package io.lumen.routing;

/**
 * A request needs a cut-off that is not closed, or a version that a recovery may have lost. Nothing
 * was written.
 */
public final class LifeCycleException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LifeCycleException(String reason) {
    super(reason);
  }
}
