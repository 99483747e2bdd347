package io.lumen.client;

/**
 * Only nodes of another cluster answer at the addresses that the client knows, as after a restore
 * into a new cluster. The client never moves there by itself, because that cluster may lack writes
 * that were acknowledged. Connect a new client.
 */
public final class ClusterChangedException extends AdminClient.RefusedException {
  private static final long serialVersionUID = 1;

  ClusterChangedException(String reason) {
    super("The cluster ID has changed at " + reason);
  }
}
