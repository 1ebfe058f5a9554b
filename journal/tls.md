# Who issues a node's certificate

## The problem

Every connection uses TLS, a worker must join with one command, and certificates must be renewed with no
downtime on 2,000 machines. A machine may also run hundreds of nodes, so what a node imports matters.

## Options

None was built but the last. They were weighed by the steps they add for an operator.

| Option | Why not |
| --- | --- |
| One certificate for all nodes, with host checks off | `curl --cacert` can't verify it, and renewal means copying a file to every machine |
| The operator issues one for each machine | Joining takes a second command on another machine, and renewal is a chore that gets forgotten |
| The coordinator signs requests | etcd needs certificates before there is a coordinator, so control nodes need a second mechanism |
| **Every node holds the authority's key, and issues its own** | Chosen |

The price: whoever takes one machine can pose as any node, and can reach etcd. Nodes already share one
token that lets them write each other's blobs, so there was no boundary between nodes to lose. Taps and
analysts hold only the certificate and a token of their own. There is no way to replace the authority
without a restart of every node and new client files.

## Details that had a reason

- The key and the certificate are one file, replaced by a rename, and a renewal keeps the key. etcd reads
  the key and the certificate separately at each handshake, and OpenSSL loads them in two calls, so a new key
  could meet the old certificate.
- `SSLContext.load_cert_chain` on the live context changes new handshakes only. No listener restarts.
- The file starts with a checksum and a line of JSON (host, authority, dates), which PEM readers skip. A start
  that finds it fresh never imports `cryptography`: that import costs 60 ms and 10 MB. `cluster up` issues for all its
  nodes in its own process.
- Certificates start seven days in the past, so clocks that differ by hours do no harm. One issued more than a
  day in the future, by a clock since corrected, is issued again.
- TLS 1.2 stays allowed, for etcd 3.4.

## What a handshake costs

I expected the certificate's key type to decide. It didn't: with RSA-2048 and with P-256 keys alike, a
handshake took over 4 ms, because the test machine's OpenSSL settings prefer P-384 for the key exchange.
CPU time in memory, mean of 300, OpenSSL 3.0.19, on a busy machine:

| Certificate | Key exchange | Client | Server |
| --- | --- | --- | --- |
| RSA-2048 | the system's choice, P-384 | 2.4 ms | 2.3 ms |
| P-256 | the system's choice, P-384 | 2.4 ms | 2.0 ms |
| RSA-2048 | P-256 | 0.44 ms | 0.53 ms |
| P-256 | P-256, set on the server only | 1.3 ms, and one more round trip | 0.27 ms |
| **P-256** | **P-256, set on the client** | **0.54 ms** | **0.26 ms** |

So nodes offer P-256 to each other, and as servers take whatever the system allows.
