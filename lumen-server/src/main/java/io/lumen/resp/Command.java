package io.lumen.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.protocol.Limits;
import io.lumen.protocol.Role;
import java.nio.ByteBuffer;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The command table: each command's name, arguments and required role. */
enum Command {
  // Lookup is linear, so the frequent commands come first.
  METER_PUT(Role.WRITE, Layout.RECORDS, 3, 3),
  METER_GET(Role.READ, Layout.KEYS, 1, 3),
  GET(Role.READ, Layout.KEYS, 1, 1),
  METER_MPUT(Role.WRITE, Layout.RECORDS, 3, Integer.MAX_VALUE),
  METER_PUTAT(Role.WRITE, Layout.TIMED_RECORDS, 4, 4),
  METER_MPUTAT(Role.WRITE, Layout.TIMED_RECORDS, 4, Integer.MAX_VALUE),
  METER_MGET(Role.READ, Layout.KEYS, 1, Integer.MAX_VALUE),
  MGET(Role.READ, Layout.KEYS, 1, Integer.MAX_VALUE),
  EXISTS(Role.READ, Layout.KEYS, 1, Integer.MAX_VALUE),
  METER_LOCATE(Role.READ, Layout.KEYS, 1, 2),
  METER_SCAN(Role.READ, Layout.OPTIONS, 1, 11),
  METER_SILENT(Role.READ, Layout.OPTIONS, 2, 10),
  METER_SILENTCOUNT(Role.READ, Layout.OPTIONS, 1, 5),
  METER_CHANGES(Role.READ, Layout.OPTIONS, 1, 8),
  METER_DELETE(Role.WRITE, Layout.KEY_AND_VERSION, 2, 2),
  METER_VERSION(Role.READ, Layout.KEYS, 1, 1),
  METER_RESET(Role.WRITE, Layout.KEY_AND_VERSION, 2, 2),
  SCAN(Role.READ, Layout.OPTIONS, 1, 7),
  DBSIZE(Role.READ, Layout.OPTIONS, 0, 0),
  PING(Role.READ, Layout.OPTIONS, 0, 1),
  ECHO(Role.READ, Layout.OPTIONS, 1, 1),
  HELLO(Role.NONE, Layout.OPTIONS, 0, 6),
  AUTH(Role.NONE, Layout.OPTIONS, 1, 2),
  QUIT(Role.NONE, Layout.OPTIONS, 0, 0),
  INFO(Role.READ, Layout.OPTIONS, 0, 16),
  COMMAND(Role.READ, Layout.OPTIONS, 0, 16),
  CLIENT(Role.READ, Layout.OPTIONS, 1, 16),
  CLUSTER(Role.READ, Layout.OPTIONS, 1, 16),
  CONFIG(Role.READ, Layout.OPTIONS, 1, 16),
  SELECT(Role.READ, Layout.OPTIONS, 1, 1),
  READONLY(Role.READ, Layout.OPTIONS, 0, 0),
  READWRITE(Role.READ, Layout.OPTIONS, 0, 0),
  MULTI(Role.READ, Layout.OPTIONS, 0, 0),
  EXEC(Role.READ, Layout.OPTIONS, 0, 0),
  DISCARD(Role.READ, Layout.OPTIONS, 0, 0);

  /** What the arguments after the name are. */
  enum Layout {
    /** Triples of key, version and value. */
    RECORDS(3),
    /** Quadruples of key, version, time and value. */
    TIMED_RECORDS(4),
    KEYS(1),
    /** One key, and a version or a generation. */
    KEY_AND_VERSION(2),
    OPTIONS(1);

    final int argumentsPerRecord;

    Layout(int argumentsPerRecord) {
      this.argumentsPerRecord = argumentsPerRecord;
    }

    boolean hasValues() {
      return this == RECORDS || this == TIMED_RECORDS;
    }
  }

  static final int MAX_VERSION_BYTES = 48;
  private static final Command[] ALL = values();

  final Role requiredRole;
  final Layout layout;
  final int minArgumentCount;
  final int maxArgumentCount;

  /** The name on the wire, such as {@code METER.PUT}. */
  final String wireName = name().replace('_', '.');

  @SuppressWarnings("ImmutableEnumChecker") // Never written.
  private final byte[] nameBytes = wireName.getBytes(US_ASCII);

  Command(Role requiredRole, Layout layout, int minArgumentCount, int maxArgumentCount) {
    this.requiredRole = requiredRole;
    this.layout = layout;
    this.minArgumentCount = minArgumentCount;
    this.maxArgumentCount = maxArgumentCount;
  }

  static Command getByOrdinal(int ordinal) {
    return ALL[ordinal];
  }

  /** Returns the command with this name in any letter case, or null. */
  static @Nullable Command find(ByteBuffer buffer, int offset, int length) {
    for (Command command : ALL) {
      if (command.nameBytes.length == length && command.matchesName(buffer, offset)) {
        return command;
      }
    }
    return null;
  }

  private boolean matchesName(ByteBuffer buffer, int offset) {
    for (int index = 0; index < nameBytes.length; index++) {
      int actual = buffer.get(offset + index);
      int expected = nameBytes[index];
      if (actual != expected && (expected == '.' || actual != expected + ('a' - 'A'))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the command runs concurrently with its neighbours in a pipeline. */
  boolean isPipelined() {
    return layout != Layout.OPTIONS && this != METER_LOCATE;
  }

  boolean isWrite() {
    return requiredRole == Role.WRITE;
  }

  /** Returns whether the command is a delete or a reset. */
  boolean writesTombstone() {
    return layout == Layout.KEY_AND_VERSION;
  }

  /** Returns whether the command writes any number of records, and has an array as its reply. */
  boolean isBatchWrite() {
    return this == METER_MPUT || this == METER_MPUTAT;
  }

  /**
   * Returns the position of the argument by which a cluster client selects a node, or 0 for none. A
   * listing declares its first argument, because redis-py refuses an unknown command without a key.
   */
  int getRoutingPosition() {
    return layout != Layout.OPTIONS || isListing() ? 1 : 0;
  }

  /** Returns whether the command is a page or a count of the keys of many replica sets. */
  boolean isListing() {
    return this == METER_SCAN
        || this == METER_SILENT
        || this == METER_SILENTCOUNT
        || this == METER_CHANGES;
  }

  /** Throws {@link IllegalArgumentException} unless this many arguments may follow the name. */
  void checkArgumentCount(long count) {
    if (count < minArgumentCount
        || count > maxArgumentCount
        || (count > minArgumentCount && count % layout.argumentsPerRecord != 0)) {
      throw new IllegalArgumentException(
          "wrong number of arguments for '%s' command%s"
              .formatted(wireName.toLowerCase(Locale.ROOT), describeArguments()));
    }
    if (count > Limits.MAX_REQUEST_RECORDS) {
      Limits.checkRequestSize(count / layout.argumentsPerRecord, 0);
    }
  }

  /** Returns the command's syntax as the end of an error message, or "". */
  String describeArguments() {
    return switch (this) {
      case METER_PUT, METER_MPUT -> "; a record is: key [generation:]sequence value";
      case METER_PUTAT, METER_MPUTAT ->
          "; a record is: key [generation:]sequence unix-seconds value";
      case METER_DELETE ->
          "; send METER.DELETE key [generation:]sequence, as from METER.VERSION key";
      case METER_RESET ->
          "; send METER.RESET key generation, with the time of the reset in Unix milliseconds, and then write generation:sequence";
      default -> "";
    };
  }

  /**
   * Returns how many of an argument's bytes count toward {@link Limits#MAX_REQUEST_BYTES}.
   *
   * @param index 0 for the first argument after the name
   * @throws IllegalArgumentException if the length is beyond the argument's limit
   */
  long checkArgumentLength(int index, long length) {
    int fieldIndex = layout.hasValues() ? index % layout.argumentsPerRecord : index;
    if (layout == Layout.OPTIONS) {
      checkMaxLength("argument", length, Limits.MAX_VALUE_BYTES);
    } else if (layout == Layout.KEYS || fieldIndex == 0) {
      Limits.checkKeyLength(length);
    } else if (fieldIndex == 1) {
      checkMaxLength(this == METER_RESET ? "generation" : "version", length, MAX_VERSION_BYTES);
      return 0;
    } else if (fieldIndex == 2 && layout == Layout.TIMED_RECORDS) {
      checkMaxLength("time", length, MAX_VERSION_BYTES);
      return 0;
    } else {
      Limits.checkValueLength(length);
    }
    return length;
  }

  static void checkMaxLength(String parameter, long length, int maxLength) {
    if (length > maxLength) {
      throw new IllegalArgumentException(
          "%s must be at most %d bytes, but is %d bytes".formatted(parameter, maxLength, length));
    }
  }
}
