# Unauthenticated TLS handshakes can occupy a core

Status: open.

**Found by** an independent reviewer (a model), by reading. That is all that a fleet's node has.

**Cause, by reading.** Nothing limits their rate by address.

**Test.** None: it needs a measurement of CPU time, and the simulator has no TLS.
