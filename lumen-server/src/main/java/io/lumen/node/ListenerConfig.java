package io.lumen.node;

import io.lumen.access.AccessControl;
import io.lumen.audit.AuditLog;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a node's ports listen, and who may use them.
 *
 * @param bindHost the address to listen on and send from; it may differ from the advertised host
 * @param bindPort the peer port to listen on; it may differ from the advertised port
 * @param credentialsDirectory null for none, which is allowed only on loopback
 * @param isPlaintext whether a node with credentials does without TLS
 * @param auditLogFile null for no audit log
 */
public record ListenerConfig(
    String bindHost,
    int bindPort,
    @Nullable Path credentialsDirectory,
    boolean isPlaintext,
    @Nullable Path auditLogFile) {
  /** Throws {@link IllegalArgumentException} if the ports would be open to other machines. */
  public void checkExposure() throws UnknownHostException {
    if (credentialsDirectory == null && !InetAddress.getByName(bindHost).isLoopbackAddress()) {
      throw new IllegalArgumentException(
          ("%s is not a loopback address, so the node requires --credentials DIRECTORY;"
                  + " see 'lumen credentials create --help'")
              .formatted(bindHost));
    }
  }

  AccessControl loadAccessControl() throws UnknownHostException {
    checkExposure();
    var auditLog = new AuditLog(auditLogFile);
    return credentialsDirectory == null
        ? AccessControl.createOpen(auditLog)
        : AccessControl.load(credentialsDirectory, isPlaintext, auditLog);
  }
}
