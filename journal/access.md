# Access, polled lists and the chart

One token read every tenant's clusters and permitted reloads. Lists came only from files and by a reload, and nothing deployed dutyd on Kubernetes.
All times are from one run each on a host with a load average of 35 to 45 on 32 threads, so they show orders of magnitude only.

## Scopes

**Default.** A route's zero value needs an `admin` token without clusters. The status of a scoped token is a separate type, and the Beacon API has a
table of permitted resources and topics. So a new route, field or fork is withheld until someone adds it. Removing fields from the full status was
shorter, but each new field would have leaked.

**A scope is the cluster filter.** Delivery has no second check: a stream's filter is set at its start, and compared with its token at each reload.

| Question | Options | Choice |
|-|-|-|
| Several IDs | Commas, or a repeated parameter | Repeated. A quoted cell of a list can hold a comma. |
| Over 26 lock hashes exceed the 2 KiB of a URL | A higher limit, which 40,000 unauthenticated connections could each fill; batches; a form in a POST | The form. It is read after the token is checked. |
| A token gains a cluster | Keep the old filter; end the stream; replace the filter | Replace it. The first loses duties silently, and the second drops a valid stream. |
| One validator's duty at a gateway, which has no list | Cache the replicas' lists; send the clusters with the query | Send them. A cache would serve a moved validator to its former tenant. |
| A node's metrics | Per-cluster series; 403 | 403. Per-cluster series had just been removed for their cost. |

40,000 validators in 10,000 clusters with IDs of 66 bytes, over TLS, median of 40 requests in ms:

| Token's clusters | Node: one duty | Node: a slot | Gateway: one duty | Gateway: a slot |
|-|-|-|-|-|
| All (unscoped) | 0.17 | 0.9 | 0.6 | 4.6 |
| 1 | 0.15 | 0.3 | 0.6 | 0.5 |
| 1,000 | 0.27 | 1.4 | 1.5 | 3.0 |
| 10,000 | 0.28 | 3.2; 13 with a query per cluster | 13 | 26, and 5 of 40 `unresolved` |

10,000 tenants with one TLS stream each received 9,908 rows, none of another cluster. A reload of their 10,000 token files and the list took 0.4 to 0.5 s.
It ended no stream without a change, and exactly 1,000 after 1,000 revocations.

**Leaks that the first design missed:**

- `prepare_beacon_proposer` is unsigned, so any token could set another cluster's fee recipient. The index is now checked under each spelling that a
  server's JSON decoder could accept.
- The gate opened for any listed validator, which showed a tenant the node's other proposals. `payload_attributes` events show the same.
- A gateway's ID can be computed from slot, type and validator. Where a stream resumed after such a cursor showed whether that validator had fired.
- `POST /v1/reload` reads the token files before it can authenticate. With thousands of files, that let anyone occupy a core.
- A node's sequence numbers counted all clusters' events, so a gap showed another cluster's proposal. A keyed mapping would need a key that survives a lost disk.
  The number now follows from the firing's type and its time, in 1,024ths of the slot. Only events that are published out of their due order within one such tick still shift each other.

**A wrong guess.** A scoped request for a block first waited up to 3 s for its proposer to resolve. That can cost a block to protect a fee recipient that the block
then publishes, so such a request now passes. Lodestar's client logged no refusal in six runs with a scoped token. Two of the four before that change lost one slot's duty each, which was not traced.
The two after it lost none.

## Clusters that no validator has

A misspelled cluster gave its tenant an empty stream without a notice. An error would make a reload fail whenever a cluster leaves the list before its token is revoked.
A warning in the status would reach `/readyz` and other tenants, so it could not name the cluster. The log and the response of a reload name it instead.

## Polling

A signer's order of keys is not fixed, so the digest of a URL is that of the sorted list. The formats are those of the Keymanager API's specification and of
Web3Signer's documentation. No real signer was run.

"Partial" has no complete test. Two reads that agree exclude a swap in progress and most writers. A bound on shrinking was considered for all sources, and kept only for URLs:
a signer cannot sign with keys that it does not list, but a file shrinks when validators move, and refusing that would fire them on two nodes.
A start falls back to the stored list. Otherwise a bad list, harmless while the node runs, would stop all duties at its next restart.
At first it did so after a history loss too, where a restored list could fire validators that had moved to another node.

## `init` on Kubernetes

| Option | Why not |
|-|-|
| An init container that runs `init` if the volume is empty | That is the wiped volume. |
| A `pre-install` hook | Its marker is not in the node's pod, so the start is fenced anyway. Argo CD runs the hook at each synchronization. |
| An init container with a deadline, or a value that the next upgrade clears | It runs again inside the deadline, or after `helm rollback`. |
| A record in the API server | It needs a second image and write access, and is deleted with the namespace. |
| **An init container that only waits, and `kubectl exec`** | Chosen. It costs one manual command, and without it one epoch. |

The marker is in an `emptyDir`, so each new pod counts as a reboot. A `hostPath` would keep it, but is outside the restricted standard, and a pod that returns to an
earlier host could find an old marker that a restored store still reaches.

A real `kube-apiserver` checks the chart, instead of JSON schemas. It starts in about a second, needs no download at test time, and also checks references and the Pod Security Standard.
