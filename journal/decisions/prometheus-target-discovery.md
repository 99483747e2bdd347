# Prometheus discovers its targets from any node

Status: current.

A static target list missed every node that joined later, and no alert said so.

`/v1/prometheus/targets` serves HTTP service discovery from gossip. A file written by a command would need a timer on
Prometheus's machine, and DNS records would need another system.

- A `DOWN` member stays listed, or its failed scrape would raise no alert. Evicted nodes have an alert of their own.
- A node without a ring answers 503. Prometheus keeps its last list after an error, but would adopt a list of that node alone.
- `LumenMembersNotScraped` compares the ring's size with the scraped members, so it also works with a static list.
- If every URL fails when Prometheus starts, no `up` series exists. `LumenNoTargets` covers that.

With the first example configuration, Prometheus 2.42 got 401 from discovery: there, unlike in a scrape, `authorization` needs an explicit
`type: Bearer`. `TargetDiscoveryIT` therefore runs the manual's own example.
