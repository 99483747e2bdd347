# The browser's driver can take a port that a test has reserved

Status: fixed, if this was the cause. It was not reproduced.

**Found by** CI, on 0ec93e67. A new node of `BackupIT` could not listen on port 22543, which `FreePorts` had reserved and found free twice, about a second earlier.

**Cause.** Selenium chooses the port of `chromedriver` outside the kernel's ephemeral range, and knows no reservation. Of 2,000 ports that its `PortProber` chose, 818 were in the range of `FreePorts`.
A search of the tests found no other listener in that range without a reservation. The failure came in the suite's last minute, when the short browser tests start. That one of them held the port is an inference.

**Fix.** `Browser` reserves its port. It has no test of its own, because the collision needs a random port within one second.
