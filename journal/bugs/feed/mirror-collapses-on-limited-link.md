# After a short stop, a mirror on a limited link never catches up

Status: open.

**Found by** an independent tester (a model). A mirror needed 34 of 100 Mbit/s. After a stop of 20 s, the link stayed full, and the lag rose by a second each second.

**Cause, by reading.** `FeedFollower` keeps 128 listings in flight, and `ChangeListing` discards the replies that take over 1 or 2 s. The repeats queue behind them.

**Test.** `lumen-tests/open-bugs/mirror-collapses-on-limited-link.py`, expected to fail.
