# Where the replicated collective's time goes at peak load

## Question

With three replicas per operator, 10,000 cluster streams and 5,000 queries a second, how far is each phase from its limit through a reorg and
the failure of one replica of every operator, at 120,000 and 1,200,000 validators? One machine cannot answer that: 600 replicas and 200 gateways
saturate its 32 cores in a reorg, so it would measure itself. The cluster has the size of [the earlier table](collective-time.md), so that the two compare.
