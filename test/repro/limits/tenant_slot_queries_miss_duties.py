#!/usr/bin/env python3
"""One tenant's queries for a slot's duties make a node miss every tenant's duties.

Promise: large responses yield to firing, live events and small queries.

Trigger: a node on two cores has 400,000 validators and 2 s slots. 64 connections loop on GET /v1/duties/attester/SLOT
for 12 s, with a token that is scoped to half of the 10,000 clusters. Another client reads all duties, and sends 500
single-validator queries a second. CONTROL=1 gives the 64 connections an unscoped token, whose answers are twice as large.

Cause: internal/httpapi/duties.go:66-69. With more than one cluster, the handler collects and encodes the whole set for
each request (scheduler/cluster_rows.go:29, about 10 ms), at the priority of the actor. It bypasses the page
cache and the low-priority queue bulkWork.
"""

import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from harness import IS_CONTROL, HarnessError, count_duties, print_slots, run_case

UNSCOPED_TOKEN, TENANT_TOKEN = "a" * 64, "b" * 64
CLIENT_COUNT, LOAD_SLOT_COUNT, DUTIES_PER_SLOT = int(os.environ.get("CLIENT_COUNT", 64)), 6, 2 * 12_500


def count_answers(summary):
    return sum(sum(second["statuses"].values()) for second in summary.values())


def check_isolation(world):
    world.build_loadgen()
    world.start_beacon(400_000)
    (world.directory / "unscoped.token").write_text(UNSCOPED_TOKEN)
    (world.directory / "tenant.token").write_text(TENANT_TOKEN)
    cluster_ids = ",".join(f"c{index}" for index in range(5000))
    access_path = world.directory / "access.yaml"
    access_path.write_text(
        "- {token-file: unscoped.token, role: read}\n"
        f"- {{token-file: tenant.token, role: read, clusters: [{cluster_ids}]}}\n"
    )
    node = world.create_node("node", flags=["--access-file", access_path]).start_server().wait_until_ready()
    world.load_cpus |= world.replica_cpus
    stream = world.start_load(node, "streams", 60, token=UNSCOPED_TOKEN)
    slots = range(world.get_slot() + 3, world.get_slot() + 3 + LOAD_SLOT_COUNT)
    world.sleep_until_slot(slots[0])
    seconds = LOAD_SLOT_COUNT * world.slot_seconds
    small_load = world.start_load(node, "queries", seconds, count=50, rate=500, token=UNSCOPED_TOKEN, source_network=79)
    large_load = world.start_load(
        node,
        "queries",
        seconds,
        count=CLIENT_COUNT,
        kind="slot",
        source_network=78,
        token=UNSCOPED_TOKEN if IS_CONTROL else TENANT_TOKEN,
    )
    small, large = small_load.read_summary(), large_load.read_summary()
    time.sleep(2)
    stream.send_signal(15)
    summary = stream.read_summary()
    print_slots(summary, ("attester", "aggregator"))
    if not any("resolved" in second["statuses"] for second in large.values()):
        raise HarnessError("no whole-slot query was resolved")
    total_count = LOAD_SLOT_COUNT * DUTIES_PER_SLOT
    lost_count = total_count - count_duties(summary, slots, "attester/fired", "aggregator/fired")
    slow_count = sum(second["over_50"] for second in small.values())
    return lost_count > 0 or slow_count > count_answers(small) / 20, (
        f"{lost_count} of {total_count} duties lost; {slow_count} of {count_answers(small)} small queries over 50 ms, the slowest "
        f"{max(second['max'] for second in small.values()):.0f} ms; {count_answers(large) // seconds} whole-slot answers a second"
    )


run_case(check_isolation)
