#!/usr/bin/env python3
"""At the published peak load, a reload that removes one validator makes other validators' duties expire.

Promise: each duty fires inside its slot, also with 400,000 validators, 10,000 streams and 5,000 queries a second.

Trigger: that load on two cores with 2 s slots and a healthy beacon node. Four times, one validator is removed from the
list, and the node is reloaded 0.3 s before the aggregations are due. CONTROL=1 edits the list without a reload.

Cause: for about 0.8 s, a reload parses the whole list (internal/daemon/validator_loader.go), rebuilds the node's state in
the actor's tasks and causes five garbage collections, all at normal priority. The dispatcher yields to that work after
each 1 ms of deliveries (internal/eventlog/dispatcher.go:19 and 84-86), which accounts for about half of the loss.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from harness import IS_CONTROL, HarnessError, count_duties, fetch_body, print_slots, run_case

VALIDATOR_COUNT, STREAM_COUNT, RELOAD_COUNT, SLOTS_PER_RELOAD = 400_000, 10_000, 4, 3


def check_reloads(world):
    world.build_loadgen()
    world.start_beacon(VALIDATOR_COUNT)
    list_paths = [world.directory / f"list{index}.csv" for index in range(RELOAD_COUNT)]
    for index, path in enumerate(list_paths):
        world.write_validators(range(index + 1, VALIDATOR_COUNT), path)
    node = world.create_node("node").start_server().wait_until_ready()
    world.load_cpus |= world.replica_cpus
    streams = world.start_load(node, "streams", 60, count=STREAM_COUNT, cluster_count=STREAM_COUNT)
    time.sleep(3)
    world.start_load(node, "queries", 40, count=200, rate=5000, source_network=78)
    slots = range(world.get_slot() + 2, world.get_slot() + 2 + RELOAD_COUNT * SLOTS_PER_RELOAD)
    for slot, path in zip(slots[::SLOTS_PER_RELOAD], list_paths):
        world.sleep_until_slot(slot + 2 / 3 - 0.15)
        path.rename(world.validators_path)
        if not IS_CONTROL and fetch_body(node.url + "/v1/reload", b"")[0] != 200:
            raise HarnessError("the reload has failed")
    world.sleep_until_slot(slots[-1] + 1.5)
    streams.send_signal(15)
    summary = streams.read_summary()
    print_slots(summary, ("attester", "aggregator"))
    if summary["connections"] != STREAM_COUNT:
        raise HarnessError(f"{summary['connections']} streams have connected, expected {STREAM_COUNT}")
    lost_counts = [
        count_duties(summary, [slot], "attester/", "aggregator/")
        - count_duties(summary, [slot], "attester/fired", "aggregator/fired")
        for slot in slots
    ]
    return any(
        lost_counts
    ), f"{sum(lost_counts)} duties in {sum(map(bool, lost_counts))} of {len(slots)} slots did not arrive as fired"


run_case(check_reloads)
