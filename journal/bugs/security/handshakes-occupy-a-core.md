# Unauthenticated TLS handshakes can occupy a core

Status: open.

**Found by** an independent reviewer (a model), by reading. That is all that a fleet's node has.

**Cause, by reading.** Nothing limits their rate by address.

**Why it is not fixed.** No attempt was made. A limit by address would also refuse the clients behind one proxy whose handshakes time out under load, so it needs its own overload tests.

**Test.** `lumen-tests/open-bugs/handshakes-are-not-limited.py`, expected to fail.
