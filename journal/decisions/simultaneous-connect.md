# Requests that failed while a link opened

Status: current.

Each test below was first run on the code of 8fcc7be, where it fails.

## Two nodes connect to each other at once

The connection of the lower disk ID stays. The other one could complete its handshake first and carry
requests, which failed when it was closed. Closing it also marked the link as failed for one round trip.
`SimultaneousConnectTest` explores 2,000 orders of events.

| Option | Verdict |
|---|---|
| Keep both connections | Rejected: requests and acknowledgements would no longer share packets. |
| Resend the pending requests | Rejected: the link would have to keep every body. |
| The winner withholds its reply to the loser's handshake | Rejected: if the winner's own connection is black-holed, both directions wait for its timeout. |
| Move to the winner after its handshake, and close the loser once its requests are answered | Shipped. A vote is still judged by the announcements of its own connection. |

## A link that opened later in the same pass

A pass reads the clock once. A link that it opened afterwards had a negative age, which meant "not
connecting", so a scan found no candidates. The simulator's clock stands still within a task, so no seed
could find this. The age is now at least 0 (`LinkTest`).

## A port check during a pause

`BacklogFilter` took one abandoned connection as proof that clients time out, and skipped the waiting ones
behind it. Ignoring connections without data would not have covered HTTPS probes. It now needs 32 abandoned
connections that arrived within 500 ms (`BacklogFilterTest`).
