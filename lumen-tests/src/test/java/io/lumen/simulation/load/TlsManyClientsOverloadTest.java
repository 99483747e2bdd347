package io.lumen.simulation.load;

import io.lumen.routing.RouterConfig;

/** The same cases and limits with the settings of TLS clients, which may defer their links. */
class TlsManyClientsOverloadTest extends ManyClientsOverloadTest {
  TlsManyClientsOverloadTest() {
    scenario.getCluster().setMinDeferralClientCount(RouterConfig.MANY_CLIENTS);
  }
}
