package io.lumen.simulation.cluster;

class Seeds41To80Test extends SeedRangeFixture {
  Seeds41To80Test() {
    super(41);
  }
}
