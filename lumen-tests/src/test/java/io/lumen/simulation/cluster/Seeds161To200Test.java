package io.lumen.simulation.cluster;

class Seeds161To200Test extends SeedRangeFixture {
  Seeds161To200Test() {
    super(161);
  }
}
