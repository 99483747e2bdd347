package io.lumen.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A token or a cluster secret. No method, message or {@code toString} reveals it. */
public final class Secret {
  private static final int MIN_LENGTH = 32;
  private static final String MAC_ALGORITHM = "HmacSHA256";

  /** Every HTTP request needs a digest, and finding the provider costs far more than hashing. */
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Secret::createSha256);

  private final byte[] bytes;

  /**
   * Wraps the text, without surrounding white space.
   *
   * @throws IllegalArgumentException if it has fewer than 32 characters
   */
  public Secret(String text) {
    bytes = text.strip().getBytes(UTF_8);
    if (bytes.length < MIN_LENGTH) {
      throw new IllegalArgumentException(
          "a token or secret must have at least %d characters, but has %d"
              .formatted(MIN_LENGTH, bytes.length));
    }
  }

  /** Returns the SHA-256 digest, by which a node finds the secret. */
  public ByteBuffer computeDigest() {
    return computeDigest(bytes);
  }

  /** As {@link #computeDigest()}, for text that a client has presented. */
  public static ByteBuffer computeDigest(byte[] candidate) {
    return ByteBuffer.wrap(SHA_256.get().digest(candidate));
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK provides SHA-256", e);
    }
  }

  /** Returns a new HMAC-SHA-256 keyed with this secret. */
  public Mac createMac() {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(bytes, MAC_ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK provides " + MAC_ALGORITHM, e);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Secret secret && MessageDigest.isEqual(secret.bytes, bytes);
  }

  /** Depends only on the length, so that it reveals nothing of the content. */
  @Override
  public int hashCode() {
    return bytes.length;
  }

  @Override
  public String toString() {
    return "Secret[redacted]";
  }
}
