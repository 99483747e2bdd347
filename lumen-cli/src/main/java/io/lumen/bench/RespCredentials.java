package io.lumen.bench;

import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** What a RESP connection needs on a node with credentials: a password, and usually TLS. */
public final class RespCredentials {
  final String token;
  private final @Nullable SSLSocketFactory tlsSockets;

  /** Loads the most privileged token and, unless {@code isPlaintext}, the authority to trust. */
  public RespCredentials(Path directory, boolean isPlaintext) throws IOException {
    var files = new CredentialFiles(directory);
    Role role = files.findClientRole();
    token = Files.readString(files.getSecretFile(role)).strip().split("\\s*\\R", 2)[0];
    tlsSockets =
        isPlaintext
            ? null
            : NodeMetricsClient.createTlsContext(files.getAuthorityCertificate())
                .getSocketFactory();
  }

  /** Returns the socket to use for a connected one. As on the peer port, any address may serve. */
  Socket secureSocket(Socket socket) throws IOException {
    if (tlsSockets == null) {
      return socket;
    }
    var secured =
        (SSLSocket)
            tlsSockets.createSocket(
                socket, CredentialFiles.NODE_CERTIFICATE_NAME, socket.getPort(), true);
    SSLParameters parameters = secured.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secured.setSSLParameters(parameters);
    return secured;
  }
}
