package io.lumen.simulation.cluster;

class Seeds81To120Test extends SeedRangeFixture {
  Seeds81To120Test() {
    super(81);
  }
}
