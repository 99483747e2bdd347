# INFO had no redis_version

Status: fixed.

Spring Boot's Redis health indicators require the field, and reported `DOWN`.

**Fix.** It is 7.0.0, whose `COMMAND` reply has the ten fields that Lumen sends. Lumen's own version would make clients that compare it assume a server without RESP3.

**Test.** `CommandsTest.infoHasARedisVersion`. Spring Boot itself was not run again.
