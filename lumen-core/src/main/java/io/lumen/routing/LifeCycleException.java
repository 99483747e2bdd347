package io.lumen.routing;

/** A delete, reset or silent listing was refused before anything was written. */
public final class LifeCycleException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LifeCycleException(String reason) {
    super(reason);
  }
}
