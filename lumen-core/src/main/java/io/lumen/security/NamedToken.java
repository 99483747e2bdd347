package io.lumen.security;

import io.lumen.protocol.Role;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A line of {@code named.tokens}: {@code NAME ROLE EXPIRY TOKEN}. The constructor throws {@link
 * IllegalArgumentException} for an invalid field. No message quotes one, because it may be a
 * misplaced token.
 *
 * @param expiry null if the token does not expire
 */
public record NamedToken(String name, Role role, @Nullable Instant expiry, String text) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,62}");

  /** The principals of everything but named tokens, and the RESP username of any token. */
  private static final Set<String> RESERVED_NAMES =
      Set.of("read", "write", "admin", "peer", "anonymous", "local", "default");

  private static final String NO_EXPIRY = "never";

  public NamedToken {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a token's name must be 1 to 63 letters, digits, '.', '_', '@' or '-', beginning with a letter or digit");
    }
    if (RESERVED_NAMES.contains(name.toLowerCase(Locale.ROOT))) {
      throw new IllegalArgumentException("a token's name must not be the reserved word " + name);
    }
    CredentialFiles.parseSecret(text);
  }

  static NamedToken parseLine(String line) {
    String[] fields = line.strip().split("\\s+", -1);
    if (fields.length != 4) {
      throw new IllegalArgumentException(
          "a line must have the 4 fields NAME ROLE EXPIRY TOKEN, but has " + fields.length);
    }
    return new NamedToken(fields[0], parseRole(fields[1]), parseExpiry(fields[2]), fields[3]);
  }

  /** Parses {@code read}, {@code write} or {@code admin}, in any letter case. */
  public static Role parseRole(String text) {
    return CredentialFiles.CLIENT_ROLES.stream()
        .filter(role -> role.name().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the role must be read, write or admin"));
  }

  private static @Nullable Instant parseExpiry(String text) {
    try {
      return text.equals(NO_EXPIRY) ? null : Instant.parse(text);
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "the expiry must be never, or a time such as 2030-01-31T12:00:00Z");
    }
  }

  /** Returns the line, which includes the token. */
  public String formatLine() {
    return "%s %s %s %s"
        .formatted(
            name, role.name().toLowerCase(Locale.ROOT), expiry == null ? NO_EXPIRY : expiry, text);
  }

  @Override
  public String toString() {
    return "NamedToken[name=%s, role=%s, expiry=%s]".formatted(name, role, expiry);
  }
}
