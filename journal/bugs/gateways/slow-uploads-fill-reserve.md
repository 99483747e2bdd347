# Slow uploads fill the input reserve

Status: open in part; the [known issues](../../../docs/known-issues.md) have what remains.

**Fixed** for requests of up to about a sixth of the reserve. An independent tester of the connectors (a model) found it.

**Symptom and cause.** Beside 300 uploads at 16 kB/s, a fast batch of 1 MB got no reply in 120 s. Each slow upload kept the memory of its [failed trial](slow-uploads-block-batch.md), and together they filled the reserve.

**Fix.** Uploads whose trial ended below the minimum rate keep at most half of the reserve. The others get the error of a stalled upload, but only while one connection has held the exemption for 2 s and another request needs a trial.
Slow uploads whose [overflow](upload-burst-exhausts-heap.md) blocks small requests get it too. The latest request gets the next trial, instead of the smallest, and a trial that ends for lack of memory is repeated.

**Cost.** Some slow uploads that used to wait now fail, and must be sent again. Only reading tells a slow upload from a fast one, and what was read must be kept or dropped, so with bounded memory no remedy refuses nothing.
Trials run one at a time, so more than about two new slow uploads in each second can still delay a fast request (by reasoning).

**Tests.** `UploadBurstTest.failedTrialsLeaveTheReserveToAFastBatch` and `slowUploadsDelayNoSmallRequest` fail on the old sources.
The tester's script, its variant with a fast prefix and its control each passed three runs, on successive builds of the fix.
