package io.lumen.simulation.cluster;

class Seeds1To40Test extends SeedRangeFixture {
  Seeds1To40Test() {
    super(1);
  }
}
