package io.lumen.resp;

import java.util.List;
import java.util.Locale;

/** Explains the Redis commands that Lumen does not have. */
final class UnsupportedCommands {
  /** Writes that {@code COMMAND} lists, because some clients refuse to send unlisted commands. */
  static final List<String> WRITES =
      List.of(
          "set",
          "setex",
          "setnx",
          "psetex",
          "mset",
          "msetnx",
          "getset",
          "getdel",
          "append",
          "setrange",
          "incr",
          "incrby",
          "decr",
          "decrby",
          "del",
          "unlink",
          "expire",
          "rename",
          "hset",
          "lpush",
          "rpush",
          "sadd",
          "zadd",
          "xadd");

  private UnsupportedCommands() {}

  /** Returns whether the word begins an HTTP request or header that a web page can cause. */
  static boolean isHttp(String name) {
    return name.equalsIgnoreCase("POST") || name.toLowerCase(Locale.ROOT).startsWith("host:");
  }

  static String explain(String name) {
    if (name.equalsIgnoreCase("del") || name.equalsIgnoreCase("unlink")) {
      return "'%s' is not supported; use METER.DELETE key sequence, after which METER.PUT needs a higher sequence"
          .formatted(name);
    }
    return (WRITES.contains(name.toLowerCase(Locale.ROOT))
            ? "'%s' is not supported, because every write needs a sequence number; use"
            : "unknown command '%s'; read with METER.GET key, and write with")
        .concat(" METER.PUT key sequence value")
        .formatted(name);
  }
}
