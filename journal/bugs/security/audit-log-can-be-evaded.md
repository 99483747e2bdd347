# Bursts can keep entries out of the audit log

Status: open.

**Found by** an independent reviewer (a model), by reading. After 500,000 deletes or 1,000 other entries it only counts, seven principals' bursts rotate it away, and a crash loses a second.

**Cause, by reading.** The log never refuses a request that it cannot record; see [its gaps](audit-gaps.md).

**Test.** `AuditLogTest.bulkDeleteOnAStalledDiskIsCountedAndLeavesMemoryForOtherEntries` asserts the counting.
