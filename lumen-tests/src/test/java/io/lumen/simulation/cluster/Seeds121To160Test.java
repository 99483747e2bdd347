package io.lumen.simulation.cluster;

class Seeds121To160Test extends SeedRangeFixture {
  Seeds121To160Test() {
    super(121);
  }
}
