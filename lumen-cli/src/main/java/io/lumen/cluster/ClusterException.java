package io.lumen.cluster;

/** A local cluster could not be started or controlled. The message is meant for the operator. */
public final class ClusterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ClusterException(String message) {
    super(message);
  }
}
