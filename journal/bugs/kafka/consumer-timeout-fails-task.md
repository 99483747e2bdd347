# A valid consumer setting failed every sink task

Status: fixed.

**Found by** an independent tester of the connectors (a model), with `consumer.override.default.api.timeout.ms=20000`. Release 0.2.0 accepts it.

**Cause.** The sink's admin client gets the consumer's settings, and refuses an API timeout below its request timeout.

**Fix.** That setting is omitted; the catalog has its own timeout.

**Test.** `ConnectRequirementsTest.adminClientOmitsTheApiTimeoutOfTheConsumer` fails with the fix disabled. The script passed 3 of 3 runs, and its control 1.
