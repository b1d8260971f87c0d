# What a failed reload does to tokens

## Problem

A reload replaced all tokens or none. So an edit that revoked one token and had a typing error elsewhere left the revoked
token valid. Revoking all tokens instead would let one typing error stop every signer.

## Options

The first and the last were run, on the 15 edits of `TestFailedReloadOnlyRevokes`. Ten of them revoke something. The
others were rejected by reasoning.

| Option | Result |
|-|-|
| Keep all tokens | None of the ten revocations takes effect. |
| Revoke all tokens | Each of the 15 edits stops the signer. |
| Apply the valid entries, and drop the others | It grants access from a file that is known to be wrong. A misspelled role stops that signer, and an unreadable file stops all. |
| Keep all tokens while any entry has an unreadable token file | It covers a misspelled path. But "remove one tenant, add another whose file is missing" reads the same, and keeps the removed tenant. |
| **Intersect, and keep a token that an invalid part still names** | All ten take effect, and nothing is granted. |

An invalid entry can lack its key `token-file`, or be no YAML. So "names" means that the words of the token's path occur in
it. After a syntax error, each entry is decoded by itself, so that the other entries' changes of clusters apply.

## Half-written files

A required key `clusters` would break every access file that follows the manual. An entry in braces cannot be a prefix
of another, so only the other form needs the key. The chart writes JSON, which both releases read during an upgrade.

That leaves two prefixes that are valid: one that ends between entries, and one that ends inside a cluster's ID in a
list without brackets. A poll therefore needs two equal reads. A reload is the operator's word that the file is complete.

## What a scope cannot hide

Tenants share one scheduler, disk and clock, so a tenant's own latency shows the others' load. Readiness and fences
decide whether its own duties fire, and `dutyd quorum` needs them. No fix is possible within one process. A tenant that
must not observe load needs its own node.

The shift of sequence numbers within 1/1,024 of a slot shows less than that latency does. [The attempt to remove it](access.md)
needed a key that survives a lost disk.
