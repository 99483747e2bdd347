package io.lumen.simulation.load;

/** What can make a simulated node slow. */
public enum Resource {
  DISK,
  CPU,
  LINK
}
