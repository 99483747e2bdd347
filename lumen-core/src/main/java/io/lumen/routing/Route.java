package io.lumen.routing;

/** Where the next attempt of an {@link Operation} goes. */
sealed interface Route {

  /** This process coordinates. */
  enum Direct implements Route {
    INSTANCE
  }

  /** One home coordinates, or relays. */
  record Forwarded(int homeIndex) implements Route {}

  /** No attempt can be made at present. */
  enum None implements Route {
    INSTANCE
  }

  default boolean isDirect() {
    return this instanceof Direct;
  }

  default boolean isNone() {
    return this instanceof None;
  }

  /** Returns the bit of the home that it is forwarded to, or 0. */
  default int getHomeMask() {
    return this instanceof Forwarded forwarded ? 1 << forwarded.homeIndex() : 0;
  }
}
