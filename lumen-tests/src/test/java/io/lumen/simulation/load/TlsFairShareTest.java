package io.lumen.simulation.load;

import io.lumen.routing.RouterConfig;

/** The same cases and limits with the settings of TLS clients, which may defer their links. */
class TlsFairShareTest extends FairShareTest {
  TlsFairShareTest() {
    scenario.getCluster().setMinDeferralClientCount(RouterConfig.MANY_CLIENTS);
  }
}
