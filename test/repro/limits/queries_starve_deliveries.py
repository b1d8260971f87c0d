#!/usr/bin/env python3
"""Duty queries delay the delivery of fired duties beyond their deadline, with 12 s slots.

Promise: each duty reaches its signer inside its slot, and queries never delay the scheduler.

Trigger: a node on two cores has 400,000 validators and 10,000 streams of one cluster each. For two slots, 3,000
connections each send the next single-validator query as soon as they have an answer. TARGET=gateway sends the same load
to a gateway. CONTROL=1 limits the same connections to 5,000 queries a second.

Cause: internal/eventlog/dispatcher.go:19 and 84-86. After each 1 ms of deliveries, the dispatcher waits in
lowpriority.Queue until every runnable goroutine has run. That round takes 60 to 100 ms with 3,000 busy connections, so
deliveries get 1% to 2% of the processors, and an instant that needs 90 ms takes over 3.5 s.
"""

import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from harness import IS_CONTROL, HarnessError, count_duties, print_slots, run_case

STREAM_COUNT, QUERY_CONNECTION_COUNT, SLOT_SECONDS = 10_000, 3_000, 12


def check_deliveries(world):
    world.build_loadgen()
    world.start_beacon(400_000, slot_seconds=SLOT_SECONDS)
    if os.environ.get("TARGET") == "gateway":
        world.start_replicas()
        server = world.start_gateway()
    else:
        server = world.create_node("node").start_server().wait_until_ready()
        world.load_cpus |= world.replica_cpus
    streams = world.start_load(server, "streams", 120, count=STREAM_COUNT, cluster_count=STREAM_COUNT)
    time.sleep(4)
    first_slot = world.get_slot() + 1
    world.sleep_until_slot(first_slot)
    queries = world.start_load(
        server,
        "queries",
        2 * SLOT_SECONDS,
        count=QUERY_CONNECTION_COUNT,
        source_network=78,
        rate=5000 if IS_CONTROL else 0,
    ).read_summary()
    time.sleep(3)
    streams.send_signal(15)
    summary = streams.read_summary()
    print_slots(summary, ("slot", "attester", "aggregator"))
    if summary["connections"] != STREAM_COUNT:
        raise HarnessError(f"{summary['connections']} streams have connected, expected {STREAM_COUNT}")
    slots = (first_slot, first_slot + 1)
    fired_count = count_duties(summary, slots, "attester/fired", "aggregator/fired")
    total_count = count_duties(summary, slots, "attester/", "aggregator/")
    if total_count == 0:
        raise HarnessError("the streams have received no duty")
    rate = sum(sum(second["statuses"].values()) for second in queries.values()) // (2 * SLOT_SECONDS)
    return (
        fired_count < total_count,
        f"{total_count - fired_count} of {total_count} duties did not arrive as fired, at {rate} queries a second",
    )


run_case(check_deliveries)
