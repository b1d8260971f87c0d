# Dissent and support in the vote

## Problem

Of 2,000 long seeds, 18 had a wrong firing or answer, and testers' scripts fired orphans beside one hung upstream. Most
had one shape: the vote lists reasons to discount an upstream, and a root won once the only dissent was discounted.

## Decision

Each cause is corrected where it arose, and the vote keeps its structure:

- [A contradicted root does not fire at its deadline](bugs/contradicted-root-fires-without-an-answer.md).
- [Only a reported root is support, and a steady dissent keeps its weight](bugs/discounted-dissent-elects-a-fork.md).
- [A new dissent ends older leases](bugs/lease-outlives-a-dissent.md).
- [The block by its slot tests a root](bugs/untested-root-is-believed.md).
