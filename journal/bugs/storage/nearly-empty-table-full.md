# A nearly empty table counted as full

Status: fixed.

**Found by:** an independent storage tester (a model).

**Symptom.** Values shrank in 50 steps, and one meter fell silent at each. 2.3 MiB of records then took 102 MiB, and new keys were refused at a limit of 64.

**Cause.** One record kept the last page of its size class, with all bytes that were ever used in it. Compaction never replaced that page.

**Fix.** Above 3/4 of the limit, compaction starts once free chunks take 1/16 of the limit. It then also moves a class's last page into an untouched one, beginning with
the classes that have the most free chunks. Old pages are released late in a sweep, so the new pages of one sweep are bounded by 1/32 of the limit, plus one page.

**Cost.** More sweeps in a nearly full table whose value sizes change. Their CPU time was not measured.

**Test.** `TableCompactorTest.oneSilentMeterDoesNotKeepAWholePageOfItsSizeClass` fails without the fix.

**On processes.** The script was correct in 3 of 3 runs, and so was its control.
