# Dead connections and changed addresses

Status: current.

## The problem

When a firewall forgot the connections between nodes, writes were `UNAVAILABLE` for 11 s: only the
link's 10 s request timeout noticed. A rolling restart with new addresses cost 16 s, because the JDK
caches names for 30 s. The goal is about 2 s for both. A process that is only paused for 2 to 5 s
must keep its connections, or every stall would end in reconnects, lost replica writes and repair.

## Detection

    unshare --net --map-root-user lumen-experiments/connections/user_timeout.py

Linux 6.18, loopback, one run. The sender writes all the time.

| Option | Receiver paused, window full | Packets dropped |
|---|---|---|
| `TCP_USER_TIMEOUT` of 1.5 s | **Closed after 1.98 s** | Closed after 1.74 s |
| Three unanswered retransmissions or probes in `TCP_INFO` (shipped) | Open after 8 s | Closed after 1.47 s |

The socket option was the obvious fix, and is wrong here: the kernel counts the time for which the
window is closed, although the receiver's kernel answers every probe. The counters in `TCP_INFO`
return to 0 with each answer. As a count they also scale with the round-trip time of the path.

The cost is one timer and one system call per second for each connection that sends, and nothing
for an idle one. Keepalive (15 s idle, then 5 probes at 2 s) frees the sockets of vanished clients.
A 1 s keepalive was not tried: 10,000 idle clients would cost 20,000 packets a second.

Not built: an application-level ping cannot tell a paused process from a dead path. A second
connection as a probe can, and would also work on JDK sockets and through a user-space proxy. Those
two cases still wait for the link's timeout. A pause of a whole virtual machine, kernel included,
looks like a dead path, and costs a reconnect.

## Names

| Option | Result |
|---|---|
| `-Dsun.net.inetaddr.ttl=1` | Shipped for Lumen's own processes. It does nothing for the client in an application's JVM. |
| Setting `networkaddress.cache.ttl` from the client | Rejected: it changes the application's policy, and only works before the first lookup. |
| Netty's DNS resolver | Shipped for applications, with the JDK's for names that it does not find. It was first rejected, because it ignores `nsswitch.conf` and adds two jars. |
| A new spelling of the name each second, in upper and lower case | Replaced, because users saw the host name in mixed case in errors. The JDK's cache is keyed by the exact string; DNS and hosts files ignore case. |

The spellings also refreshed short names more slowly, and failed with the case-sensitive `jdk.net.hosts.file`.
A node that knows its peers by name looks each up every 2 s.

## Exit codes

HotSpot's `ExitOnOutOfMemoryError` exits with 3, which is also Lumen's code for "the cluster refuses
this node". A new code for the refusal would have left every installed unit file wrong, so nodes end
with `OnOutOfMemoryError="kill -9 %p"` instead. A `--host` that does not resolve exits with 1.
