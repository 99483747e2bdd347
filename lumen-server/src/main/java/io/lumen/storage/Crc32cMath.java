package io.lumen.storage;

/** Combines CRC32C values, so that several threads can checksum the parts of one commit. */
final class Crc32cMath {
  /** The Castagnoli polynomial. As in a checksum, the highest bit is the coefficient of x^0. */
  private static final int POLYNOMIAL = 0x82F63B78;

  /** Element {@code k} is x^(8 * 2^k), which appends 2^k zero bytes. */
  private static final int[] ZERO_BYTE_POWERS = new int[Integer.SIZE];

  static {
    ZERO_BYTE_POWERS[0] = Integer.MIN_VALUE >>> Byte.SIZE;
    for (int bit = 1; bit < ZERO_BYTE_POWERS.length; bit++) {
      ZERO_BYTE_POWERS[bit] =
          multiplyPolynomials(ZERO_BYTE_POWERS[bit - 1], ZERO_BYTE_POWERS[bit - 1]);
    }
  }

  private Crc32cMath() {}

  /** Returns the checksum of the concatenation of two byte sequences. */
  static int combineChecksums(int firstChecksum, int secondChecksum, int secondLength) {
    int shifted = firstChecksum;
    for (int bits = secondLength; bits != 0 && shifted != 0; bits &= bits - 1) {
      shifted = multiplyPolynomials(shifted, ZERO_BYTE_POWERS[Integer.numberOfTrailingZeros(bits)]);
    }
    return shifted ^ secondChecksum;
  }

  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    for (int bits = left, multiple = right; bits != 0; bits <<= 1) {
      product ^= multiple & (bits >> (Integer.SIZE - 1));
      multiple = (multiple >>> 1) ^ (POLYNOMIAL & -(multiple & 1));
    }
    return product;
  }
}
