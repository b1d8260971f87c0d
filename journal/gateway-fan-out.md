# A gateway's fan-out

A gateway sends each query for a validator or a cluster to its replicas, and answers when two agree. This entry has the changes
that [ended its collapse](bugs/gateway-queries-collapse.md). [A gateway's queries](gateway-queries.md) compares the design with a local copy.
