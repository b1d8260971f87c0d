# Where the collective's time goes

## Questions

1. With 120,000 validators on 200 operators, how far is each phase from its limit, and why are the last nodes last?
2. Do three replicas per operator lose nothing through real power losses and partitions? Processes on one machine share a kernel, a page cache and a
   loopback device, so only separate machines can show that.
3. What breaks first at ten times the size?
