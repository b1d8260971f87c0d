# A gateway's queries: a fan-out, or a local copy

A gateway keeps copies of large sets, and each query has them confirmed by their `ETag`. `experiments/replicamodel/query_test.go` checks the rule.
