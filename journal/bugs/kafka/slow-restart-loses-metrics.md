# A slowly restarted task had no JMX bean

Status: fixed.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. The bean was missing after a restart during which the old task's commit took 8 s.

**Cause.** The new task could not register the name, and the old one then unregistered it.

**Fix.** The latest `MetricsRegistration` replaces the bean, and only the owner of a name unregisters it.

**Cost.** None.

**Tests.** `MetricsRegistrationTest`.

**Results.** The script and its control passed 3 of 3 runs each. The unit tests fail with the fix disabled.
