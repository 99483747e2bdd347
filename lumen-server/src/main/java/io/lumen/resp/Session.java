package io.lumen.resp;

import io.lumen.access.Authentication;
import io.lumen.audit.ConnectionAudit;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Role;
import io.lumen.status.Release;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One connection's role and settings, and the commands that the node answers by itself. */
final class Session {
  /** The release whose RESP3, HELLO, COMMAND and CLUSTER replies Lumen follows. */
  private static final String REDIS_VERSION = "7.0.0";

  private static final String TRANSACTION_ERROR =
      "ERR MULTI is not supported, and the commands up to EXEC or DISCARD are not applied;"
          + " use a pipeline without a transaction, or METER.MPUT";

  /** A row of the COMMAND reply. */
  private record Description(String name, int arity, String flag, int firstKey) {}

  private static final List<Description> DESCRIPTIONS = describeCommands();

  private final RespService service;
  private final ReplyWriter writer;
  private final InetSocketAddress localAddress;
  private final Channel channel;
  private final long id;
  private Role role;
  private boolean isInTransaction;
  private byte @Nullable [] clientName;

  Session(RespService service, ReplyWriter writer, Channel channel, long id) {
    this.service = service;
    this.writer = writer;
    this.channel = channel;
    localAddress = (InetSocketAddress) channel.localAddress();
    this.id = id;
    role = service.authenticator.authenticate(channel, null, null).role();
  }

  /** Returns whether {@link #findRefusal} would let METER.PUT pass. */
  boolean allowsPuts() {
    return role.includes(Command.METER_PUT.requiredRole) && !isInTransaction;
  }

  /**
   * Returns the error for a command that may not run now, or null. Every command passes here before
   * its arguments are buffered. It leaves the role of a delete or reset to {@link
   * #refuseIfForbidden}, so that the audit log has the key.
   */
  @Nullable String findRefusal(Command command) {
    if (role == Role.NONE && command.requiredRole != Role.NONE) {
      ConnectionAudit.forChannel(channel).logMissingToken();
      return "NOAUTH Authentication required.";
    } else if (!role.includes(command.requiredRole) && !command.writesTombstone()) {
      return auditForbidden(command, null);
    } else if ((command == Command.DBSIZE || command == Command.SCAN)
        && RespService.isClusterChannel(channel)) {
      return "ERR %s covers the whole cluster, so a cluster client would multiply its result; use a standalone client on port %d"
          .formatted(command.wireName, ClusterCommands.getLocalAddress(channel).getRespPort());
    }
    boolean isAllowed =
        !isInTransaction
            || command == Command.EXEC
            || command == Command.DISCARD
            || command == Command.QUIT;
    return isAllowed ? null : TRANSACTION_ERROR;
  }

  boolean isAllowed(Command command) {
    return role.includes(command.requiredRole);
  }

  /** Writes an error and returns true, unless the role allows this complete command. */
  boolean refuseIfForbidden(Command command, Arguments arguments) {
    if (isAllowed(command)) {
      return false;
    }
    writer.writeError(auditForbidden(command, arguments.copyBytes(0)));
    return true;
  }

  /** Returns the error. */
  private String auditForbidden(Command command, byte @Nullable [] key) {
    String action = command.wireName.toLowerCase(Locale.ROOT).replaceFirst("^meter\\.m?", "");
    ConnectionAudit.forChannel(channel).logForbidden(action, key);
    return "NOPERM %s requires the %s role, but this connection has the %s role"
        .formatted(command.wireName, command.requiredRole, role);
  }

  /** Writes the reply, or throws {@link IllegalArgumentException} before writing any of it. */
  void execute(Command command, Arguments arguments) {
    switch (command) {
      case PING, ECHO -> {
        if (arguments.getCount() == 0) {
          writer.writeSimple("PONG");
        } else {
          writer.writeBulk(arguments.copyBytes(0));
        }
      }
      case HELLO -> executeHello(arguments);
      case AUTH -> {
        String username = arguments.getCount() == 1 ? null : arguments.getText(0);
        if (authenticate(username, arguments.getText(arguments.getCount() - 1))) {
          writer.writeSimple("OK");
        }
      }
      case INFO -> writer.writeBulk(formatInfo());
      case COMMAND -> executeCommand(arguments);
      case CLIENT -> executeClient(arguments);
      case CLUSTER -> service.clusterCommands.execute(arguments, channel, clientName, writer);
      case CONFIG -> {
        if (!arguments.getKeyword(0).equals("GET")) {
          throw refuseSubcommand(arguments, "CONFIG GET");
        }
        writer.writeMapHeader(0);
      }
      case SELECT -> {
        arguments.parseNumber(0, "database", 0);
        writer.writeSimple("OK");
      }
      case READONLY, READWRITE, QUIT -> writer.writeSimple("OK");
      case MULTI -> {
        isInTransaction = true;
        writer.writeError(TRANSACTION_ERROR);
      }
      case EXEC, DISCARD -> endTransaction(command);
      default -> throw new IllegalStateException("Not a session command: " + command);
    }
  }

  static IllegalArgumentException refuseSubcommand(Arguments arguments, String supported) {
    return new IllegalArgumentException(
        "unknown subcommand '%s'; use %s".formatted(arguments.abbreviate(0), supported));
  }

  private void endTransaction(Command command) {
    if (!isInTransaction) {
      throw new IllegalArgumentException(command + " without MULTI");
    }
    isInTransaction = false;
    if (command == Command.EXEC) {
      writer.writeError("EXECABORT Transaction discarded, because MULTI is not supported");
    } else {
      writer.writeSimple("OK");
    }
  }

  /** Takes the token's role, or writes an error and keeps the current role. */
  private boolean authenticate(@Nullable String username, String token) {
    Authentication result = service.authenticator.authenticate(channel, username, token);
    if (result.role() == Role.NONE) {
      writer.writeError("WRONGPASS " + result.failureMessage());
      return false;
    }
    role = result.role();
    return true;
  }

  private void executeHello(Arguments arguments) {
    String version = arguments.getKeyword(0);
    if (arguments.getCount() > 0 && !version.equals("2") && !version.equals("3")) {
      writer.writeError("NOPROTO unsupported protocol version; use 2 or 3");
      return;
    }
    for (int index = 1; index < arguments.getCount(); index++) {
      switch (arguments.getKeyword(index)) {
        case "AUTH" -> {
          index += 2;
          arguments.checkPresent(index, "password");
          if (!authenticate(arguments.getText(index - 1), arguments.getText(index))) {
            return;
          }
        }
        case "SETNAME" -> setClientName(arguments, ++index);
        // The argument is not quoted, because it may be a misplaced password.
        default -> throw new IllegalArgumentException("HELLO takes only AUTH and SETNAME options");
      }
    }
    if (role == Role.NONE) {
      writer.writeError("NOAUTH use HELLO 3 AUTH default TOKEN, or AUTH TOKEN first");
      return;
    }
    if (!version.isEmpty()) {
      writer.setProtocolVersion(Integer.parseInt(version));
    }
    writer.writeMapHeader(7).writeBulk("server").writeBulk("lumen");
    writer.writeBulk("version").writeBulk(Release.VERSION);
    writer.writeBulk("proto").writeInteger(writer.getProtocolVersion());
    writer.writeBulk("id").writeInteger(id);
    writer.writeBulk("mode").writeBulk("cluster");
    writer.writeBulk("role").writeBulk("master");
    writer.writeBulk("modules").writeArrayHeader(0);
  }

  private void setClientName(Arguments arguments, int index) {
    arguments.checkPresent(index, "name");
    Command.checkMaxLength("name", arguments.getLength(index), Limits.MAX_KEY_BYTES);
    clientName = arguments.copyBytes(index);
  }

  private void executeClient(Arguments arguments) {
    switch (arguments.getKeyword(0)) {
      case "ID" -> writer.writeInteger(id);
      case "SETINFO" -> writer.writeSimple("OK");
      case "SETNAME" -> {
        setClientName(arguments, 1);
        writer.writeSimple("OK");
      }
      case "GETNAME" -> {
        if (clientName == null) {
          writer.writeNull('$');
        } else {
          writer.writeBulk(clientName);
        }
      }
      default -> throw refuseSubcommand(arguments, "CLIENT ID, SETINFO, SETNAME or GETNAME");
    }
  }

  private String formatInfo() {
    return """
    # Server\r
    redis_version:%s\r
    server_name:lumen\r
    lumen_version:%s\r
    node_name:%s\r
    redis_mode:cluster\r
    tcp_port:%d\r
    \r
    # Clients\r
    connected_clients:%d\r
    client_buffer_bytes:%d\r
    evicted_clients:%d\r
    \r
    # Persistence\r
    loading:0\r
    \r
    # Replication\r
    role:master\r
    \r
    # Cluster\r
    cluster_enabled:1\r
    """
        .formatted(
            REDIS_VERSION,
            Release.VERSION,
            service.nodeName,
            localAddress.getPort(),
            service.getClientCount(),
            service.gateway.getBufferedByteCount(),
            service.gateway.getEvictionCount());
  }

  /** Declares only the first key, so that clients send batches across slots unsplit. */
  private static List<Description> describeCommands() {
    List<Description> descriptions = new ArrayList<>();
    for (Command command : Command.values()) {
      int arity = command.minArgumentCount + 1;
      descriptions.add(
          new Description(
              command.wireName.toLowerCase(Locale.ROOT),
              command.maxArgumentCount == command.minArgumentCount ? arity : -arity,
              command.requiredRole.includes(Role.WRITE) ? "write" : "readonly",
              command.getRoutingPosition()));
    }
    UnsupportedCommands.WRITES.forEach(
        name -> descriptions.add(new Description(name, -2, "write", 1)));
    return List.copyOf(descriptions);
  }

  private void executeCommand(Arguments arguments) {
    String subcommand = arguments.getKeyword(0);
    if (subcommand.equals("COUNT")) {
      writer.writeInteger(DESCRIPTIONS.size());
    } else if (!subcommand.isEmpty() && !subcommand.equals("INFO")) {
      throw refuseSubcommand(arguments, "COMMAND, COMMAND COUNT or COMMAND INFO");
    } else if (arguments.getCount() <= 1) {
      writer.writeArrayHeader(DESCRIPTIONS.size());
      DESCRIPTIONS.forEach(this::writeDescription);
    } else {
      writer.writeArrayHeader(arguments.getCount() - 1);
      IntStream.range(1, arguments.getCount())
          .mapToObj(arguments::abbreviate)
          .forEach(
              name ->
                  DESCRIPTIONS.stream()
                      .filter(description -> description.name().equalsIgnoreCase(name))
                      .findFirst()
                      .ifPresentOrElse(this::writeDescription, () -> writer.writeNull('*')));
    }
  }

  private void writeDescription(Description description) {
    int firstKey = description.firstKey();
    writer.writeArrayHeader(10).writeBulk(description.name()).writeInteger(description.arity());
    writer.writeArrayHeader(1).writeSimple(description.flag());
    writer.writeInteger(firstKey).writeInteger(firstKey).writeInteger(firstKey);
    // ACL categories, tips, key specifications and subcommands.
    writer.writeArrayHeader(0).writeArrayHeader(0).writeArrayHeader(0).writeArrayHeader(0);
  }
}
