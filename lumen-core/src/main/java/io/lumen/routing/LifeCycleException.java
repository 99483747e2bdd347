package io.lumen.routing;

/** A write needs a feature level that the cluster lacks. Nothing was written. */
public final class LifeCycleException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LifeCycleException(String reason) {
    super(reason);
  }
}
